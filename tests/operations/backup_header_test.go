package operations

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestEveryFlippedBitOfABackupHeaderIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	content, err := os.ReadFile(f.takeBackup())
	requireNoError(t, err)
	roster, err := membership.LoadRoster(f.getRosterPath(0))
	requireNoError(t, err)
	genesis, err := checkpoint.NewChain(roster)
	requireNoError(t, err)
	_, err = statesync.NewBackupReader(bytes.NewReader(content), genesis)
	requireNoError(t, err)
	const lengthOffset, lengthBytes = len("proofjoin backup\n") + 1, 4
	headerBytes := lengthOffset + lengthBytes + int(binary.BigEndian.Uint32(content[lengthOffset:]))
	for bit := range 8 * headerBytes {
		content[bit/8] ^= 1 << (bit % 8)
		if _, err := statesync.NewBackupReader(bytes.NewReader(content), genesis); err == nil {
			t.Errorf("the header was accepted with bit %d of byte %d flipped", bit%8, bit/8)
		}
		content[bit/8] ^= 1 << (bit % 8)
	}
}
