package storage

import (
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/trie"
)

// sizeClass identifies the pages whose allocations are interchangeable: the leaf classes in
// ascending order of size, then the inner ones.
type sizeClass uint8

const (
	firstInnerClass sizeClass = 20
	// oversizedClass is that of every page that fits no other. Its pages are not recycled.
	oversizedClass sizeClass = firstInnerClass + 10
)

// classBytes holds the bytes that an allocation of each class takes. All are size classes of the Go allocator.
var classBytes = [oversizedClass]uint16{
	128, 256, 384, 512, 640, 768, 896, 1024, 1152, 1280, 1408, 1536, 1792, 2048, 2304, 2688, 3072, 3456, 4096, 4864,
	640, 896, 1152, 1408, 1536, 1792, 2048, 2304, 3072, 6144,
}

// findSizeClass returns the smallest class for a page of byteCount bytes, header included.
func findSizeClass(height uint16, byteCount int) sizeClass {
	class, end := sizeClass(0), firstInnerClass
	if height > 0 {
		class, end, byteCount = firstInnerClass, oversizedClass, byteCount-headerBytes+innerOverheadBytes
	}
	for ; class < end; class++ {
		if byteCount <= int(classBytes[class]) {
			return class
		}
	}
	return oversizedClass
}

// newPage allocates a page of byteCount bytes, which belong to class, and sets only its allocatedBytes.
func newPage(class sizeClass, height uint16, byteCount int) *page {
	if height == 0 {
		if class != oversizedClass {
			byteCount = int(classBytes[class])
		}
		p := (*page)(unsafe.Pointer(unsafe.SliceData(make([]byte, byteCount))))
		p.allocatedBytes = uint32(byteCount)
		return p
	}
	switch class - firstInnerClass {
	case 0:
		return newInnerPage[[640 - innerOverheadBytes]byte]()
	case 1:
		return newInnerPage[[896 - innerOverheadBytes]byte]()
	case 2:
		return newInnerPage[[1152 - innerOverheadBytes]byte]()
	case 3:
		return newInnerPage[[1408 - innerOverheadBytes]byte]()
	case 4:
		return newInnerPage[[1536 - innerOverheadBytes]byte]()
	case 5:
		return newInnerPage[[1792 - innerOverheadBytes]byte]()
	case 6:
		return newInnerPage[[2048 - innerOverheadBytes]byte]()
	case 7:
		return newInnerPage[[2304 - innerOverheadBytes]byte]()
	case 8:
		return newInnerPage[[3072 - innerOverheadBytes]byte]()
	case 9:
		return newInnerPage[[6144 - innerOverheadBytes]byte]()
	default:
		return newInnerPage[[maxChildCount * (trie.MaxKeyBytes + 128)]byte]()
	}
}

func newInnerPage[Body any]() *page {
	allocation := new(struct {
		children childPointers
		header   page
		body     Body
	})
	allocation.header.allocatedBytes = uint32(unsafe.Sizeof(*allocation)) + allocatorHeaderBytes
	return &allocation.header
}
