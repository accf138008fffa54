package store

// prefetchLines starts to load byteCount bytes at address into the CPU cache. It never faults.
func prefetchLines(address uintptr, byteCount int)

// prefetchHashes is prefetchLines for the 32 bytes at each address.
//
//go:noescape
func prefetchHashes(addresses []uintptr)
