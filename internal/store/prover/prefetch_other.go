//go:build !amd64

package prover

// prefetchAddresses is a hint to the CPU that only amd64 implements.
func prefetchAddresses(*uintptr, uint) {}

func prefetchRange(uintptr, int) {}
