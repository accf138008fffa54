package batchverify

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the CPU has AVX-512 IFMA. Package cpu follows GODEBUG=cpu.avx512ifma=off, although the runtime
// warns that it does not know that name.
func IsSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA }

// coefficientBytes is the size of a coefficient. Its top two bits are zero, as setDigits requires.
const coefficientBytes = 16

// verifier is the memory for one batch. Each batch overwrites all that it reads.
type verifier struct {
	// workspace is a separate allocation of more than 32 KiB, which starts at a page boundary. Only speed depends on that.
	*workspace
	// encodings and points have the R of each signature, then the A of each, then B once or more.
	encodings   [][32]byte
	points      []addend
	digits      []signedDigits
	randomBytes []byte
	hashInput   []byte
}

var verifiers = sync.Pool{New: func() any { return &verifier{workspace: new(workspace)} }}

func verifyBatch(signatures []Signature) bool {
	if slices.ContainsFunc(signatures, hasNonCanonicalS) {
		return false
	}
	v := verifiers.Get().(*verifier)
	defer verifiers.Put(v)
	if !v.setPoints(signatures) {
		return false
	}
	windowBits := selectWindowBits(len(signatures))
	v.setScalars(signatures, windowBits)
	v.sumMultiples(v.points[:len(v.digits)], v.digits, len(signatures), windowBits)
	return v.hasSmallOrder(&v.sum)
}

func hasNonCanonicalS(signature Signature) bool {
	return !scalar.ScMinimalVartime(signature.Bytes[32:])
}

func resizeSlice[T any](slice []T, length int) []T { return slices.Grow(slice[:0], length)[:length] }

// setPoints sets v.points, and reports whether each R and each A is on the curve.
func (v *verifier) setPoints(signatures []Signature) bool {
	count := len(signatures)
	paddedCount := (2*count/decompressionCount + 1) * decompressionCount
	v.encodings = resizeSlice(v.encodings, paddedCount)
	v.points = resizeSlice(v.points, paddedCount)
	for index, signature := range signatures {
		v.encodings[index] = [32]byte(signature.Bytes[:32])
		v.encodings[count+index] = *signature.PublicKey
	}
	for index := 2 * count; index < paddedCount; index++ {
		v.encodings[index] = *curve.ED25519_BASEPOINT_COMPRESSED
	}
	for start := 0; start < paddedCount; start += decompressionCount {
		if !v.decompressPoints((*[decompressionCount]addend)(v.points[start:]), (*[decompressionCount][32]byte)(v.encodings[start:])) {
			return false
		}
	}
	return true
}

// setScalars draws the coefficients, and sets v.digits to the scalars of each R, each A and B.
func (v *verifier) setScalars(signatures []Signature, windowBits int) {
	count := len(signatures)
	v.digits = resizeSlice(v.digits, 2*count+1)
	v.randomBytes = resizeSlice(v.randomBytes, coefficientBytes*count)
	rand.Read(v.randomBytes) // It never returns an error: it ends the process instead.
	var z, k, s, baseScalar scalar.Scalar
	for index, signature := range signatures {
		var coefficient [scalar.ScalarSize]byte
		copy(coefficient[:coefficientBytes], v.randomBytes[coefficientBytes*index:])
		coefficient[coefficientBytes-1] >>= 2
		v.hashInput = append(append(append(v.hashInput[:0], signature.Bytes[:32]...), signature.PublicKey[:]...), signature.Message...)
		digest := sha512.Sum512(v.hashInput)
		// These fail only for a wrong length. SetBits drops bit 255, which is zero in z and in an S below L.
		mustSucceed(z.SetBits(coefficient[:]))
		mustSucceed(s.SetBits(signature.Bytes[32:]))
		mustSucceed(k.SetBytesModOrderWide(digest[:]))
		v.digits[index].setDigits(&z, windowBits)
		v.digits[count+index].setDigits(k.Mul(&k, &z), windowBits)
		baseScalar.Sub(&baseScalar, s.Mul(&s, &z))
	}
	v.digits[2*count].setDigits(&baseScalar, windowBits)
}

func mustSucceed(_ *scalar.Scalar, err error) {
	if err != nil {
		panic(err)
	}
}
