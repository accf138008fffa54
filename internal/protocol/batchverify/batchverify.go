// Package batchverify verifies batches of Ed25519 signatures with AVX-512 IFMA, by the rules of ZIP-215. It can only confirm
// that a whole batch is valid. The caller has another library decide every other batch, and both must accept the same
// signatures, or replicas on different CPUs would compute different states.
//
// With the base point B of prime order L, a signature (R, S) of message M is valid for key A if
//
//  1. S < L;
//  2. R and A decode to curve points, of any order. An encoding may have y >= p, or x = 0 with the sign bit set;
//  3. E = [8](R + [k]A - [S]B) is the identity, where k is the SHA-512 of R and A as they are encoded, and of M.
//
// Rules 1 and 2 are checked for each signature. For rule 3, each signature gets a coefficient z below 2^126 from
// crypto/rand, drawn anew for each call, and the sum of all [z]E must be the identity:
//
//	[8](sum of [z]R + sum of [zk mod L]A + [-sum of zS mod L]B)
//
// The group has order 8L, so reducing a scalar modulo L changes a term by a point that the factor 8 removes. A valid batch
// is therefore always accepted. An E other than the identity has order L, so whatever the other coefficients are, at most
// one value of its z cancels it. An invalid batch is therefore accepted with a probability of at most 2^-126.
//
// The running time depends on the inputs, which are public, and on the coefficients, which are useless after the call.
// Other architectures than amd64 compile none of the implementation.
package batchverify

// Signature is one element of a batch.
type Signature struct {
	PublicKey *[32]byte
	// Bytes is R followed by S.
	Bytes   *[64]byte
	Message []byte
}

// AreAllValid returns true if all signatures are valid. It returns false if one is not, or if IsSupported returns false.
// It is safe for concurrent use.
func AreAllValid(signatures []Signature) bool { return IsSupported() && verifyBatch(signatures) }
