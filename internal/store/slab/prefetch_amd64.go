package slab

// PrefetchRange starts to load byteCount bytes at start into the second-level cache, which admits more misses at once than
// the first. It never faults.
func PrefetchRange(start Address, byteCount int)

// PrefetchLines is PrefetchRange for the cache line of each address.
//
//go:noescape
func PrefetchLines(addresses []Address)

// prefetchLine starts to load the line of address into the first-level cache.
func prefetchLine(address Address)
