package storage

// prefetchLines starts to load byteCount bytes at address into the CPU cache. It never faults.
func prefetchLines(address uintptr, byteCount int)
