//go:build !amd64

package prover

import "github.com/proofjoin/proofjoin/internal/store/slab"

// prefetchRange is a hint to the CPU that only amd64 implements.
func prefetchRange(slab.Address, int) {}

// prefetchLines is a hint to the CPU that only amd64 implements.
func prefetchLines([]slab.Address) {}
