package bench

import (
	"context"
	"crypto/ed25519"
	"runtime"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

// maxCachedKeys bounds the cache of user keys, at 160 MiB.
const maxCachedKeys = 1 << 21

// keyCache holds the signing keys of a dataset's users. Deriving a key costs as much as signing a write.
type keyCache struct {
	dataset  *workload.Dataset
	adminKey *proofjoin.Key
	// slots is direct-mapped by user.
	slots []keySlot
}

// keySlot has no pointer, so the garbage collector does not scan the cache.
type keySlot struct {
	mutex      sync.Mutex
	isSet      bool
	user       int32
	privateKey [ed25519.PrivateKeySize]byte
}

func newKeyCache(dataset *workload.Dataset, adminKey *proofjoin.Key) *keyCache {
	return &keyCache{dataset, adminKey, make([]keySlot, min(dataset.UserCount, maxCachedKeys))}
}

// preload derives the keys of the userCount most active users on all cores, until ctx is done.
func (c *keyCache) preload(ctx context.Context, userCount int) {
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			for rank := worker; rank < min(userCount, len(c.slots)) && ctx.Err() == nil; rank += workerCount {
				c.getUserKey(c.dataset.UserAtRank(rank))
			}
		})
	}
	workers.Wait()
}

// getKey returns the key that signs write.
func (c *keyCache) getKey(write workload.Write) *proofjoin.Key {
	if write.Kind == workload.Moderate {
		return c.adminKey
	}
	return &proofjoin.Key{Account: workload.UserID(write.User), PrivateKey: c.getUserKey(write.User)}
}

func (c *keyCache) getUserKey(user int) ed25519.PrivateKey {
	slot := &c.slots[user%len(c.slots)]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if !slot.isSet || int(slot.user) != user {
		slot.isSet, slot.user = true, int32(user)
		copy(slot.privateKey[:], workload.DeriveUserKey(c.adminKey.PrivateKey, user))
	}
	return slices.Clone(slot.privateKey[:])
}
