// Package slab provides the memory of the trees. It cuts it from slabs that the garbage collector
// does not manage, so each block must be freed exactly once. See journal/page-memory.md.
package slab

import "unsafe"

// Address is a pointer into a slab that the garbage collector does not follow. Heap objects
// never move, so it may point to one that something else keeps alive.
type Address uintptr

// GetAddress returns the address of pointer.
func GetAddress[T any](pointer *T) Address { return Address(unsafe.Pointer(pointer)) }

// GetPointer returns a as a pointer.
func (a Address) GetPointer() unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&a)) }

// Round returns the size of the block that holds byteCount bytes.
func Round(byteCount int) int { return (byteCount + lineBytes - 1) &^ (lineBytes - 1) }
