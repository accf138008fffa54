package replica

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestClosedStoreKeepsNoCache(t *testing.T) {
	opened, err := store.Open("", store.Options{FS: vfs.NewMem(), CacheBytes: 16 << 20})
	if err != nil {
		t.Fatal(err)
	}
	batch, key := opened.NewBatch(), binary.BigEndian.AppendUint32(nil, 1)
	batch.Tree("tree", trie.Plain).Put(key, trie.NewValue(bytes.Repeat([]byte{1}, 1000)))
	snapshot, err := batch.Commit()
	if err != nil {
		t.Fatal(err)
	}
	value, isFound, err := snapshot.Tree("tree").Get(key)
	if !isFound {
		t.Fatalf("the entry is missing (%v), expected it", err)
	}
	isResident := func() bool {
		var residency [1]byte
		address := uintptr(unsafe.Pointer(&value[0])) &^ uintptr(os.Getpagesize()-1)
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, 1, uintptr(unsafe.Pointer(&residency))); errno != 0 {
			t.Fatal(errno)
		}
		return residency[0]&1 != 0
	}
	wasResident := isResident()
	if err := (&openedStore{Store: opened}).Close(); err != nil || !wasResident || isResident() {
		t.Errorf("the entry's residency is %t before and %t after Close, which returned %v, expected true and false", wasResident, isResident(), err)
	}
	if _, err := snapshot.Pin(); err == nil {
		t.Error("a snapshot was pinned after Close, expected an error")
	}
}
