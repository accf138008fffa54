package storage

import (
	"sync"
	"unsafe"
)

// freeLists holds the pages that no reader can reach, by size class.
type freeLists struct {
	mutex sync.Mutex
	pages [oversizedClass][]*page
}

// countBytes requires the mutex.
func (l *freeLists) countBytes() (total int64) {
	for class, pages := range l.pages {
		total += int64(len(pages)) * int64(classBytes[class])
	}
	return total
}

// stockLength is the number of pages of one class that an allocator takes from the lists at once.
const stockLength = 16

// pageAllocator provides one goroutine with pages, from the free lists where it can. A nil allocator
// always allocates.
type pageAllocator struct {
	lists  *freeLists
	stocks [oversizedClass]struct {
		count int
		pages [stockLength]*page
	}
}

// allocatePage returns a page of byteCount bytes, header included, without items and children. Its
// other bytes are undefined.
func (a *pageAllocator) allocatePage(height uint16, byteCount int) *page {
	class := findSizeClass(height, byteCount)
	p := a.takePage(class)
	if p == nil {
		p = newPage(class, height, byteCount)
		p.height, p.class = height, class
		return p
	}
	if *p = (page{allocatedBytes: uint32(classBytes[class]), height: height, class: class}); height > 0 {
		*(*[maxChildCount]*page)(unsafe.Pointer(p.getChildren())) = [maxChildCount]*page{}
	}
	return p
}

// takePage returns a free page of class, or nil. It prefetches the next one, which is not in any CPU cache.
func (a *pageAllocator) takePage(class sizeClass) *page {
	if a == nil || class == oversizedClass {
		return nil
	}
	stock := &a.stocks[class]
	if stock.count <= 1 {
		a.lists.mutex.Lock()
		free := a.lists.pages[class]
		start := max(0, len(free)-(stockLength-1))
		// The page that is already prefetched stays at the top.
		stock.pages[len(free)-start] = stock.pages[0]
		stock.count += copy(stock.pages[:], free[start:])
		clear(free[start:])
		a.lists.pages[class] = free[:start]
		a.lists.mutex.Unlock()
	}
	if stock.count == 0 {
		return nil
	}
	if stock.count--; stock.count > 0 {
		start := 0
		if class >= firstInnerClass {
			start = -childPointerBytes
		}
		stock.pages[stock.count-1].prefetch(start, start+int(classBytes[class]))
	}
	return stock.pages[stock.count]
}

// returnPages puts the unused pages back on the lists.
func (a *pageAllocator) returnPages() {
	a.lists.mutex.Lock()
	defer a.lists.mutex.Unlock()
	for class := range a.stocks {
		stock := &a.stocks[class]
		a.lists.pages[class], stock.count = append(a.lists.pages[class], stock.pages[:stock.count]...), 0
	}
}
