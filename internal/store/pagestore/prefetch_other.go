//go:build !amd64

package pagestore

// prefetchLines is a hint to the CPU that only amd64 implements.
func prefetchLines(uintptr, int) {}

func prefetchHashes([]uintptr) {}

func prefetchToLevel2(uintptr, int) {}
