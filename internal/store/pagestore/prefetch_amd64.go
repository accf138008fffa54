package pagestore

// prefetchLines starts to load byteCount bytes at address into the CPU cache. It never faults.
func prefetchLines(address uintptr, byteCount int)

// prefetchHashes is prefetchToLevel2 for the 32 bytes at each address.
//
//go:noescape
func prefetchHashes(addresses []uintptr)

// prefetchToLevel2 is prefetchLines into the second-level cache, which admits more misses at once.
func prefetchToLevel2(address uintptr, byteCount int)
