package main

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// shardCount is the number of storage tries of each index, and so of its concurrent disk reads.
const shardCount = 64

// blocksPerCommit blocks share their decoded nodes and one write of each changed node. See journal/path-database-peer.md.
const blocksPerCommit = 4

// headKey stores the last root, which a node would take from its last block.
var headKey = []byte("peers-head")

// pathSystem is go-ethereum's path database on its own Pebble configuration. Where there is a choice, it does less work than proofjoin:
//
//   - It stores only the two indexes that a like changes, with the counts apart from the posts. It keeps no flat state and no history.
//   - Each index is split into storage tries, which are read, updated and hashed concurrently, as those of contracts are.
//   - Keys are not hashed, so the counts of recent posts share their nodes.
//   - It hashes every block, but commits only every blocksPerCommit, and never syncs. A node's 128 layers would exceed the memory.
//
// It reads through the kernel's page cache, which proofjoin does not use. So that both have the same memory, its files are dropped
// from that once a second.
type pathSystem struct{}

type pathWriter struct {
	disk     ethdb.Database
	database *triedb.Database
	// root is that of the last commit. shardRoots and shards have the changes since, and are nil without any.
	root       common.Hash
	shardRoots *trie.Trie
	shards     map[common.Hash]*trie.Trie
	blockCount uint64
	stopDrops  context.CancelFunc
	drops      errgroup.Group
}

// shardChange has the increments of the values of one storage trie, by key. A like is a key with the value 1.
type shardChange map[string]uint64

// getShard returns the owner of the storage trie that has the keys of index in the given group.
func getShard(index indexID, group uint64) common.Hash {
	return common.Hash{byte(group % shardCount), byte(index)}
}

// getCountShard keeps the counts of 256 consecutive posts together.
func getCountShard(postID uint64) common.Hash { return getShard(countByIDIndex, postID>>8) }

// blockChange has the changes of a block by the owner of their storage trie.
type blockChange map[common.Hash]shardChange

func (c blockChange) addIncrement(shard common.Hash, key []byte, increment uint64) {
	if c[shard] == nil {
		c[shard] = shardChange{}
	}
	c[shard][string(key)] += increment
}

// addLike omits the topic from the like's key, which only shortens a proof.
func (c blockChange) addLike(l like) {
	c.addIncrement(getShard(likeIndex, uint64(l.userID)), binary.BigEndian.AppendUint64(encodeUserKey(l.userID), l.postID), 1)
}

func (p pathSystem) loadDataset(directory string, data *dataset, _ int64) error {
	w, err := openPathWriter(directory, 4<<30)
	if err != nil {
		return err
	}
	change := blockChange{}
	for storedLike := range data.likes {
		change.addLike(storedLike)
	}
	for postID := uint64(1); postID < uint64(len(data.posts)); postID++ {
		change.addIncrement(getCountShard(postID), encodePostKey(postID), data.likeCounts[postID])
	}
	// A flush is one Pebble batch, which is limited to 4 GiB.
	for shards := range slices.Chunk(slices.Collect(maps.Keys(change)), 8) {
		part := blockChange{}
		for _, shard := range shards {
			part[shard] = change[shard]
		}
		if err := errors.Join(w.applyChange(part), w.commitChanges()); err != nil {
			return errors.Join(err, w.Close())
		}
	}
	return errors.Join(w.disk.Compact(nil, nil), w.Close())
}

// The shares of the memory, in percent. The Go heap has the open tries, and the nodes of a commit. Pebble's share includes its memtables.
const pebblePercent, cleanNodePercent, heapPercent = 55, 10, 35

func openPathWriter(directory string, memoryBytes int64) (*pathWriter, error) {
	const maxOpenFileCount = 4096
	store, err := pebble.New(directory, int(memoryBytes*pebblePercent/100>>20), maxOpenFileCount, "", false)
	if err != nil {
		return nil, err
	}
	w := &pathWriter{disk: rawdb.NewDatabase(store), root: types.EmptyRootHash, stopDrops: func() {}}
	if head, err := store.Get(headKey); err == nil {
		w.root = common.Hash(head)
	}
	w.database = triedb.NewDatabase(w.disk, &triedb.Config{PathDB: &pathdb.Config{
		TrieCleanSize:   int(memoryBytes * cleanNodePercent / 100),
		TrienodeHistory: -1, NoAsyncGeneration: true,
	}})
	return w, nil
}

func (pathSystem) openWriter(directory string, memoryBytes int64, blockCount int) (diskWriter, error) {
	debug.SetMemoryLimit(memoryBytes * heapPercent / 100)
	w, err := openPathWriter(directory, memoryBytes)
	if err != nil {
		return nil, err
	}
	w.blockCount = uint64(blockCount)
	ctx, cancel := context.WithCancel(context.Background())
	w.stopDrops = cancel
	w.drops.Go(func() (err error) {
		for ; ctx.Err() == nil && err == nil; time.Sleep(time.Second) {
			err = dropCachedPages(directory)
		}
		return err
	})
	return w, nil
}

// dropCachedPages removes the clean pages of Pebble's tables in directory from the kernel's page cache.
func dropCachedPages(directory string) error {
	paths, err := filepath.Glob(filepath.Join(directory, "*.sst"))
	for _, path := range paths {
		file, openErr := os.Open(path)
		if openErr == nil {
			err = errors.Join(err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		} else if !errors.Is(openErr, fs.ErrNotExist) { // A compaction may have removed it.
			err = errors.Join(err, openErr)
		}
	}
	return err
}

func (w *pathWriter) PrepareBlock(likes []like) (func() error, error) {
	change := blockChange{}
	for _, newLike := range likes {
		change.addLike(newLike)
		change.addIncrement(getCountShard(newLike.postID), encodePostKey(newLike.postID), 1)
	}
	return func() error {
		err := w.applyChange(change)
		if w.blockCount++; err != nil || w.blockCount%blocksPerCommit != 0 {
			return err
		}
		return w.commitChanges()
	}, nil
}

// openShard returns the storage trie whose root is the value of shard in the state trie.
func (w *pathWriter) openShard(shard common.Hash) (storage *trie.Trie, err error) {
	if w.shardRoots == nil {
		if w.shardRoots, err = trie.New(trie.StateTrieID(w.root), w.database); err != nil {
			return nil, err
		}
		w.shards = map[common.Hash]*trie.Trie{}
	}
	if w.shards[shard] == nil {
		root, err := w.shardRoots.Get(shard[:])
		if err != nil {
			return nil, err
		}
		if w.shards[shard], err = trie.New(trie.StorageTrieID(w.root, shard, common.BytesToHash(root)), w.database); err != nil {
			return nil, err
		}
	}
	return w.shards[shard], nil
}

// applyChange updates the storage tries concurrently, and computes the state root.
func (w *pathWriter) applyChange(change blockChange) error {
	for shard := range change {
		if _, err := w.openShard(shard); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for shard, increments := range change {
		group.Go(func() error { return updateShard(w.shards[shard], increments) })
	}
	err := group.Wait()
	for shard := range change {
		err = errors.Join(err, w.shardRoots.Update(shard[:], w.shards[shard].Hash().Bytes()))
	}
	w.shardRoots.Hash()
	return err
}

// updateShard adds each increment to the varint at its key, which is 0 if the key is absent, and hashes storage.
func updateShard(storage *trie.Trie, increments shardChange) error {
	for key, increment := range increments {
		value, err := storage.Get([]byte(key))
		count, _ := binary.Uvarint(value)
		if err := errors.Join(err, storage.Update([]byte(key), binary.AppendUvarint(nil, count+increment))); err != nil {
			return err
		}
	}
	storage.Hash()
	return nil
}

// commitChanges passes the changed nodes to the database, which writes them to Pebble in the background.
func (w *pathWriter) commitChanges() error {
	if w.shardRoots == nil || w.shardRoots.Hash() == w.root {
		return nil
	}
	tries := append(slices.Collect(maps.Values(w.shards)), w.shardRoots)
	parent, nodeSets := w.root, make([]*trienode.NodeSet, len(tries))
	w.root, w.shardRoots, w.shards = w.shardRoots.Hash(), nil, nil
	var commits sync.WaitGroup
	for index, changed := range tries {
		commits.Go(func() { _, nodeSets[index] = changed.Commit(false) })
	}
	commits.Wait()
	merged := trienode.NewMergedNodeSet()
	for _, nodes := range nodeSets {
		if nodes != nil {
			merged.Sets[nodes.Owner] = nodes
		}
	}
	if err := w.database.Update(w.root, parent, w.blockCount, merged, triedb.NewStateSet()); err != nil {
		return err
	}
	return w.database.Commit(w.root, false)
}

func (w *pathWriter) GetLikeCount(postID uint64) (uint64, error) {
	storage, err := w.openShard(getCountShard(postID))
	if err != nil {
		return 0, err
	}
	value, err := storage.Get(encodePostKey(postID))
	count, _ := binary.Uvarint(value)
	return count, err
}

func (w *pathWriter) Close() error {
	w.stopDrops()
	err := errors.Join(w.drops.Wait(), w.commitChanges())
	return errors.Join(err, w.database.Close(), w.disk.Put(headKey, w.root[:]), w.disk.Close())
}
