package replica

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/consensus"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/trie"
	"github.com/proofjoin/proofjoin/internal/write"
)

func addWrites(p *pool, now time.Time, text string) {
	p.add(now, &state.Block{Writes: bytes.Split([]byte(text), nil)})
}

func requireBlock(t *testing.T, p *pool, now time.Time, expected string) {
	t.Helper()
	if actual := string(bytes.Join(p.takeBlock(now, consensus.MaxPayloadBytes).Writes, nil)); actual != expected {
		t.Fatalf("block has the writes %q, expected %q", actual, expected)
	}
}

func TestPoolKeepsOrderAndIgnoresRecentDuplicates(t *testing.T) {
	p, now := newPool(), time.Now()
	addWrites(p, now, "abac")
	requireBlock(t, p, now, "abc")
	addWrites(p, now, "bd")
	p.addDeferred(time.Now(), [][]byte{[]byte("c")})
	requireBlock(t, p, now, "cd")
	requireBlock(t, p, now.Add(2*duplicateWindow), "")
	addWrites(p, now.Add(2*duplicateWindow), "b")
	requireBlock(t, p, now.Add(2*duplicateWindow), "b")
	p.clear()
	addWrites(p, now.Add(2*duplicateWindow), "b")
	requireBlock(t, p, now.Add(2*duplicateWindow), "b")
}

func TestPoolDropsAWriteThatHasWaitedTooLong(t *testing.T) {
	p, now := newPool(), time.Now()
	addWrites(p, now, "ab")
	addWrites(p, now.Add(maxPoolDelay), "c")
	now = now.Add(maxPoolDelay + time.Millisecond)
	requireBlock(t, p, now, "c")
	addWrites(p, now, "a")
	requireBlock(t, p, now, "a")
}

func TestPoolAndItsBlocksAreBounded(t *testing.T) {
	for _, writeBytes := range []int{8, 470, write.MaxBytes} {
		p := newPool()
		offeredCount := 2 * min(maxPoolWriteCount, maxPoolBytes/writeBytes)
		for number := range offeredCount {
			data := make([]byte, writeBytes)
			binary.BigEndian.PutUint64(data, uint64(number))
			p.add(time.Now(), &state.Block{Writes: [][]byte{data}, NonceRoots: make([]trie.Hash, 1)})
		}
		takenCount := 0
		for {
			payload := p.takeBlock(time.Now(), consensus.MaxPayloadBytes).Append(nil)
			block, err := state.ParseBlock(payload)
			if err != nil || len(payload) > consensus.MaxPayloadBytes {
				t.Fatalf("block of %d-byte writes has %d bytes (%v), expected at most %d", writeBytes, len(payload), err, consensus.MaxPayloadBytes)
			}
			if takenCount += len(block.Writes); len(block.Writes) == 0 {
				break
			}
		}
		if takenCount != offeredCount/2 || p.byteCount != 0 {
			t.Errorf("pool yielded %d writes of %d bytes and counts %d bytes, expected %d and 0", takenCount, writeBytes, p.byteCount, offeredCount/2)
		}
	}
}

func TestNonceRootWaitsForATimestampReadAfterItsArrival(t *testing.T) {
	p := newPool()
	p.add(time.Now(), &state.Block{NonceRoots: []trie.Hash{{1}}})
	for call, expectedCount := range []int{0, 1, 0} {
		if count := len(p.takeBlock(time.Now(), maxBlockWriteBytes).NonceRoots); count != expectedCount {
			t.Errorf("call %d took %d nonce roots, expected %d", call, count, expectedCount)
		}
	}
}
