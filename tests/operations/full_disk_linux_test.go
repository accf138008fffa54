package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestReplicaRecoversFromAFullDisk(t *testing.T) {
	t.Parallel()
	const diskBytes = 128 << 20
	created := clustertest.Init(t, withFrequentCheckpoints())
	full, genesis := created.Replicas[1], filepath.Join(t.TempDir(), "genesis")
	requireNoError(t, errors.Join(os.Rename(full.DataDirectory(), genesis), os.Mkdir(full.DataDirectory(), 0o700)))
	if err := syscall.Mount("tmpfs", full.DataDirectory(), "tmpfs", 0, "size=128m"); err != nil {
		t.Skipf("mounting a small file system needs privileges: %v", err)
	}
	t.Cleanup(func() {
		full.Kill()
		requireNoError(t, syscall.Unmount(full.DataDirectory(), 0))
	})
	requireNoError(t, os.CopyFS(full.DataDirectory(), os.DirFS(genesis)))
	clustertest.StartAll(t, created)
	f := newFixture(t, created, proofjoin.Options{})
	stopLoad := f.startLoad()
	f.mustWriteProfiles(1000)

	fillerPath := filepath.Join(full.DataDirectory(), "filler")
	if err := os.WriteFile(fillerPath, make([]byte, diskBytes), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk returned %v, expected ENOSPC", err)
	}
	for range 5 {
		f.mustWriteProfiles(1000)
	}
	f.waitForStatus(1, "reports the full disk", func(status api.Status) bool { return strings.Contains(status.Reason, "no space left") })
	// Role is "joining" while consensus does not run.
	f.waitForStatus(1, "serves its last root without consensus", func(status api.Status) bool {
		return status.Role == "joining" && status.CertifiedHeight > 0
	})

	requireNoError(t, os.Remove(fillerPath))
	f.mustWriteProfiles(1)
	f.waitForStatus(1, "has a new checkpoint", func(status api.Status) bool { return status.CheckpointHeight >= f.session.Height() })
	f.waitUntilVoting(1)
	requireNoError(t, f.Replicas[2].Stop())
	f.mustWriteProfiles(10)
	stopLoad()
	f.requireAcknowledged(1)
}
