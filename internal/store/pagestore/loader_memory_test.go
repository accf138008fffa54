package pagestore

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestLoadedTreesKeepNoWriteBuffers(t *testing.T) {
	const treeCount, maxBytesPerTree = 200, 256 << 10
	loader, err := NewLoader(t.TempDir(), Options{})
	requireNoError(t, err)
	defer loader.Close()
	before := measureLiveHeap()
	for index := range treeCount {
		requireNoError(t, loader.LoadTree(fmt.Sprint("tree", index), trie.Plain, func(add func([]byte, trie.Value) error) error {
			return add([]byte("key"), trie.NewValue([]byte("value")))
		}))
	}
	_, err = loader.Finish(nil)
	requireNoError(t, err)
	if growth := measureLiveHeap() - before; growth > treeCount*maxBytesPerTree {
		t.Errorf("the heap grew by %d bytes, expected at most %d", growth, treeCount*maxBytesPerTree)
	}
}

func TestLoadedTreesKeepNoBuilderMemory(t *testing.T) {
	const treeCount, entryCount, valueBytes, maxBytesPerTree = 64, 12, 60_000, 64 << 10
	loader, err := NewLoader(t.TempDir(), Options{})
	requireNoError(t, err)
	defer loader.Close()
	value, before := trie.NewValue(make([]byte, valueBytes)), measureLiveHeap()
	for index := range treeCount {
		requireNoError(t, loader.LoadTree(fmt.Sprint("tree", index), trie.Plain, func(add func([]byte, trie.Value) error) error {
			for key := range byte(entryCount) {
				requireNoError(t, add([]byte{key}, value))
			}
			return nil
		}))
	}
	if growth := measureLiveHeap() - before; growth > treeCount*maxBytesPerTree {
		t.Errorf("the heap grew by %d bytes, expected at most %d", growth, treeCount*maxBytesPerTree)
	}
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}
