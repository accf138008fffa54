package state_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodestore"
)

// addMalformedCopies returns writes and a copy of each, in whose keys a random range is replaced.
func addMalformedCopies(writes []*write.Signed, random *rand.Rand) []*write.Signed {
	result := slices.Clone(writes)
	for _, signed := range writes {
		if signed == nil {
			continue
		}
		operations := slices.Clone(signed.Operations)
		for index := range operations {
			key := operations[index].Key
			offset := random.IntN(len(key) + 1)
			inserted := slices.Repeat([]byte{byte(random.IntN(4) - 1)}, []int{0, 1, 2, 10_000}[random.IntN(4)])
			operations[index].Key = slices.Concat(key[:offset], inserted, key[offset+random.IntN(len(key)-offset+1):])
		}
		result = append(result, &write.Signed{Write: write.Write{Account: signed.Account[random.IntN(len(signed.Account)+1):], Operations: operations}})
	}
	return result
}

// A resident store makes no early load, so this repeats TestOverlappedBlocksGiveTheRootsOfSequentialOnes with a cache that evicts.
func TestEarlyLoadsBesideEvictionsGiveTheRootsOfAResidentStore(t *testing.T) {
	for seed := range *seedCount / 10 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			options := state.Options{
				MaxBlockWork:     []int{0, 1000}[seed%2],
				ChangeMembership: func(stored, request []byte, _ bool) ([]byte, error) { return slices.Concat(stored, request), nil },
			}
			blocks := recordHistory(t, seed, options)
			f, _, _ := newHistory(t, seed, options)
			disk := vfs.NewMem()
			f.saveCopy(t, disk)
			limits := node.Limits{Leaf: node.SizeLimit{EntryCount: 16, ByteCount: 2000}, Fragment: node.SizeLimit{EntryCount: 4, ByteCount: 1000}}
			var err error
			if f.store, err = store.Open("", store.Options{
				FS: disk, CacheBytes: []int64{12 << 10, 24 << 10, 48 << 10}[seed%3], SegmentBytes: 16 << 10,
				EngineLimits: nodestore.Limits{Limits: limits, MaxLeafBytes: 8000, PartitionStubCount: 8, MergedDeltaBytes: 256},
			}); err != nil {
				t.Fatal(err)
			}
			defer f.store.Close()
			f.restartMachine(options)
			defer f.machine.Close()

			ctx, cancel := context.WithCancel(t.Context())
			var background errgroup.Group
			defer func() {
				cancel()
				if err := background.Wait(); err != nil {
					t.Error(err)
				}
			}()
			background.Go(func() error {
				for random := rand.New(rand.NewPCG(uint64(seed), 5)); ctx.Err() == nil; time.Sleep(time.Millisecond) {
					f.machine.PrefetchNamedDocuments(addMalformedCopies(blocks[random.IntN(len(blocks))].input.Writes, random), state.SharedAllowance)
				}
				return nil
			})
			background.Go(func() error {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					if err := f.store.Checkpoint(f.store.Latest(), nil); err != nil && !errors.Is(err, store.ErrExpired) {
						return err
					}
				}
				return nil
			})
			f.replayOverlapped(blocks, true)
			const minLoadCount = 20 // A cache without evictions loads about 2 leaves.
			if loadCount := f.store.GetStatistics().PageLoadCount; loadCount < minLoadCount {
				t.Errorf("the store loaded %d leaves, expected at least %d", loadCount, minLoadCount)
			}
		})
	}
}
