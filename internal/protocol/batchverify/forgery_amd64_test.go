package batchverify

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A flipped bit also changes the hash, so a defective verifier would still reject it. Each signature in this file is invalid,
// but satisfies the equation that one particular defect would check.

func checkForgery(t *testing.T, forgery Signature) {
	t.Helper()
	// Alone too, because a defect may reject the valid signatures of a larger batch.
	checkReplacements(t, 1, map[int]Signature{0: forgery}, false)
	for _, size := range faultBatchSizes {
		for _, index := range []int{0, laneCount, size - 1} {
			checkReplacements(t, size, map[int]Signature{index: forgery}, false)
		}
	}
}

func TestSignatureForANegatedPointIsRejected(t *testing.T) {
	requireIFMA(t)
	random := rand.New(rand.NewPCG(10, 0))
	for torsionIndex := range 8 {
		nonce, secret := reduceScalar(generateBytes(random, 64)), reduceScalar(generateBytes(random, 64))
		r, key := encodePoint(computePoint(nonce, torsionIndex)), encodePoint(computePoint(secret, torsionIndex))
		checkForgery(t, signWithEncodings(r, key, scalar.New().Neg(nonce), secret, nil))
		checkForgery(t, signWithEncodings(r, key, nonce, scalar.New().Neg(secret), nil))
		checkForgery(t, signWithEncodings(r, key, scalar.New().Neg(nonce), scalar.New().Neg(secret), nil))
	}
}

func TestSignatureOfAnotherEncodingOfRIsRejected(t *testing.T) {
	requireIFMA(t)
	secret, encodings := reduceScalar([]byte("secret")), listSmallOrderEncodings()
	for _, hashed := range encodings {
		for _, sent := range encodings {
			forgery := signWithEncodings(hashed, encodePoint(computePoint(secret, 0)), scalar.New(), secret, nil)
			copy(forgery.Bytes[:], sent[:])
			checkReplacements(t, laneCount, map[int]Signature{3: forgery}, sent == hashed)
		}
	}
}

// The forgery is valid if its undecodable point is skipped, or keeps the value that a pooled verifier had at its index.
func TestEncodingOffTheCurveIsNotTakenForTheIdentity(t *testing.T) {
	requireIFMA(t)
	identityEncoding := [32]byte{1}
	for _, encoding := range listEdgeEncodings() {
		if _, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding)); err == nil {
			continue
		}
		for index := range decompressionCount + 1 {
			for _, pair := range [][2][32]byte{{identityEncoding, identityEncoding}, {encoding, identityEncoding}, {identityEncoding, encoding}} {
				signature := signWithEncodings(pair[0], pair[1], scalar.New(), scalar.New(), nil)
				checkReplacements(t, decompressionCount+1, map[int]Signature{index: signature}, !slices.Contains(pair[:], encoding))
			}
		}
	}
}
