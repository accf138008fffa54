package prover

import "github.com/proofjoin/proofjoin/internal/store/slab"

// prefetchRange starts to load byteCount bytes at start into the second-level cache, which admits more misses at once than
// the first. It never faults.
func prefetchRange(start slab.Address, byteCount int)

// prefetchLines is prefetchRange for the cache line of each address.
//
//go:noescape
func prefetchLines(addresses []slab.Address)
