package nodestore

import (
	"errors"
	"path"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// openUnreadableStore returns a store of 1,000 numbers whose first segment, which has over 32 leaves, returns EIO. isPeerUp enables its peer.
func openUnreadableStore(t *testing.T, isPeerUp *atomic.Bool) *Store {
	expected, options := newNumberModel(1000), newSmallOptions()
	peer := loadStore(t, newSmallOptions(), expected)
	requireNoError(t, loadStore(t, options, expected).Close())
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && path.Base(op.Path) == "000000.segment" {
			return syscall.EIO
		}
		return nil
	}))
	return openStore(t, withPeers(options, func(request []byte) ([]byte, error) {
		if !isPeerUp.Load() {
			return nil, errors.New("peer is down")
		}
		return peer.ReadSubtree(request)
	}))
}

func TestUnreadableLeavesShareOneRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isPeerUp atomic.Bool
		store, start := openUnreadableStore(t, &isPeerUp), time.Now()
		for number := 0; number < 200; number += 10 {
			_, _, err := store.Latest().CopyValue("counted", getNumberKey(number))
			requireErrorIs(t, err, engine.ErrUnrepaired)
		}
		if duration := time.Since(start); duration > diskread.RetryDuration {
			t.Errorf("20 reads took %v, expected at most %v", duration, diskread.RetryDuration)
		}
		isPeerUp.Store(true)
		waitUntilRepaired(t, store)
	})
}

func TestOutageIsRetriedWhileOtherDamageIsUnrepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, outageStart := newSmallOptions(), time.Now().Add(time.Minute)
		requireNoError(t, loadStore(t, options, newNumberModel(3000)).Close())
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			elapsed := time.Since(outageStart)
			if op.Kind == errorfs.OpFileReadAt && (path.Base(op.Path) == "000000.segment" || elapsed >= 0 && elapsed < time.Second) {
				return syscall.EIO
			}
			return nil
		}))
		store := openStore(t, options)
		_, _, err := store.Latest().CopyValue("counted", getNumberKey(0))
		requireErrorIs(t, err, engine.ErrUnrepaired)
		time.Sleep(time.Until(outageStart))
		_, _, err = store.Latest().CopyValue("counted", getNumberKey(2999))
		requireNoError(t, err)
	})
}

func TestWaitingRepairDelaysNoExpiryCheckpointOrClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openUnreadableStore(t, new(atomic.Bool))
		store.repairer.reportDamage(0, syscall.EIO)
		go func() { _ = store.Scrub(store.background, 1<<50) }()
		synctest.Wait()
		first, start := store.Latest(), time.Now()
		batch := store.NewBatch()
		batch.Tree("plain", trie.Plain).Put([]byte("key"), trie.NewValue([]byte("value")))
		_, err := batch.Commit()
		if requireNoError(t, err); !first.readers.Expire() {
			t.Fatal("the repair pins a snapshot while it waits, expected no pin")
		}
		requireNoError(t, errors.Join(store.Checkpoint(store.Latest(), nil), store.Close()))
		if duration := time.Since(start); duration != 0 {
			t.Errorf("a commit, a checkpoint and Close waited %v, expected 0", duration)
		}
	})
}

func TestPreloadSkipsADamagedLeaf(t *testing.T) {
	store := loadStore(t, newSmallOptions(), newNumberModel(1000))
	damageLeaf(t, store, getNumberKey(1))
	requireNoError(t, store.Preload(t.Context()))
	loadCount := store.GetStatistics().PageLoadCount
	_, _, err := store.Latest().CopyValue("counted", getNumberKey(999))
	requireNoError(t, err)
	if statistics := store.GetStatistics(); store.IsResident() || statistics.DamageCount != 1 || statistics.PageLoadCount != loadCount {
		t.Errorf("IsResident is %t with %d damaged segments, and an intact leaf took %d loads; expected false, 1 and 0",
			store.IsResident(), statistics.DamageCount, statistics.PageLoadCount-loadCount)
	}
}
