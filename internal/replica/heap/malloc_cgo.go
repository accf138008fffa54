//go:build linux && cgo

package heap

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
// It runs before the Go runtime starts threads, each of which would create an arena.
__attribute__((constructor)) static void limit_arenas(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"

// Pebble allocates its block cache with malloc, from whichever thread runs a read. glibc gives each
// thread an arena and reuses freed memory only within it, so every arena would grow towards the size
// of the cache. This file limits the process to one arena. See journal/disk-reads.md.
