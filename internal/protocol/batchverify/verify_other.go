//go:build !amd64

package batchverify

// IsSupported reports whether the CPU has AVX-512 IFMA.
func IsSupported() bool { return false }

func verifyBatch([]Signature) bool { return false }
