package prover

// prefetchAddresses starts to load the cache line at each of count addresses. It never faults.
//
//go:noescape
func prefetchAddresses(addresses *uintptr, count uint)

// prefetchRange starts to load byteCount bytes at address. It never faults.
func prefetchRange(address uintptr, byteCount int)
