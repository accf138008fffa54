//go:build !amd64

package slab

// PrefetchRange is a hint to the CPU that only amd64 implements.
func PrefetchRange(Address, int) {}

// PrefetchLines is a hint to the CPU that only amd64 implements.
func PrefetchLines([]Address) {}

func prefetchLine(Address) {}
