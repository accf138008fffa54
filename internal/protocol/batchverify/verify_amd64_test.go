package batchverify

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var (
	groupOrder = decodeLittleEndian([]byte("\xed\xd3\xf5\x5c\x1a\x63\x12\x58\xd6\x9c\xf7\xa2\xde\xf9\xde\x14\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x10"))
	// faultBatchSizes put R and A into each lane of both vectors, with each window size.
	faultBatchSizes = []int{decompressionCount + 1, minWideSignatureCount}
)

// getValidSignatures returns signatures of crypto/ed25519 with distinct keys, which the caller must not modify.
var getValidSignatures = sync.OnceValue(func() (signatures []Signature) {
	random := rand.New(rand.NewPCG(5, 0))
	for range 1025 {
		key, message := ed25519.NewKeyFromSeed(generateBytes(random, 32)), generateBytes(random, 1+random.IntN(200))
		signatures = append(signatures, Signature{(*[32]byte)(key[32:]), (*[64]byte)(ed25519.Sign(key, message)), message})
	}
	return signatures
})

func (s Signature) clone() Signature {
	return Signature{new(*s.PublicKey), new(*s.Bytes), slices.Clone(s.Message)}
}

func (s Signature) isValidForVoi() bool {
	return voi.VerifyWithOptions(s.PublicKey[:], s.Message, s.Bytes[:], &voi.Options{Verify: voi.VerifyOptionsZIP_215})
}

const partCount = 4

// getPart returns R, S, the key or the message.
func (s Signature) getPart(part int) []byte {
	return [partCount][]byte{s.Bytes[:32], s.Bytes[32:], s.PublicKey[:], s.Message}[part]
}

func (s Signature) flipBit(part, bit int) Signature {
	s = s.clone()
	data := s.getPart(part)
	data[bit/8%len(data)] ^= 1 << (bit % 8)
	return s
}

func (s Signature) replaceS(value *big.Int) Signature {
	s = s.clone()
	*(*[32]byte)(s.Bytes[32:]) = encodeLittleEndian(value)
	return s
}

// addToS adds offset modulo L, which makes the error of the verification equation [-8 offset]B.
func (s Signature) addToS(offset int64) Signature {
	value := decodeLittleEndian(s.Bytes[32:])
	return s.replaceS(value.Add(value, big.NewInt(offset)).Mod(value, groupOrder))
}

// signWithEncodings returns a signature that is valid if r and key decode to [nonce]B and [secret]B, plus points of small order.
func signWithEncodings(r, key [32]byte, nonce, secret *scalar.Scalar, message []byte) Signature {
	digest := sha512.Sum512(slices.Concat(r[:], key[:], message))
	s := reduceScalar(digest[:])
	var data [64]byte
	copy(data[:], r[:])
	mustSucceed(s, s.Mul(s, secret).Add(s, nonce).ToBytes(data[32:]))
	return Signature{&key, &data, message}
}

func signWithTorsion(random *rand.Rand, rTorsionIndex, keyTorsionIndex int) Signature {
	nonce, secret := reduceScalar(generateBytes(random, 64)), reduceScalar(generateBytes(random, 64))
	return signWithEncodings(encodePoint(computePoint(nonce, rTorsionIndex)), encodePoint(computePoint(secret, keyTorsionIndex)), nonce, secret, []byte("message"))
}

// checkReplacements verifies size valid signatures, of which some are replaced. Both libraries must return expected.
func checkReplacements(t *testing.T, size int, replacements map[int]Signature, expected bool) {
	t.Helper()
	batch, isValidForVoi, description := slices.Clone(getValidSignatures()[:size]), true, ""
	for index, signature := range replacements {
		batch[index] = signature
		isValidForVoi = isValidForVoi && signature.isValidForVoi()
		description += fmt.Sprintf("\nindex %d: key %x, signature %x, message %x", index, *signature.PublicKey, *signature.Bytes, signature.Message)
	}
	if actual := AreAllValid(batch); actual != expected || isValidForVoi != expected {
		t.Fatalf("AreAllValid returned %t and curve25519-voi %t for %d signatures, expected %t%s", actual, isValidForVoi, size, expected, description)
	}
}

// Each size has a fault at an index that varies with it. The sizes run concurrently, so they also share the pool of verifiers.
func TestEachBatchSize(t *testing.T) {
	requireIFMA(t)
	checkReplacements(t, 0, nil, true)
	const groupCount = 8
	for group := range groupCount {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(6, uint64(group)))
			for size := 1 + group; size <= len(getValidSignatures()); size += groupCount {
				checkReplacements(t, size, nil, true)
				index := []int{0, size - 1, random.IntN(size)}[size%3]
				checkReplacements(t, size, map[int]Signature{index: getValidSignatures()[index].addToS(1)}, false)
			}
		})
	}
}

func TestFaultInEachPartAtEachIndex(t *testing.T) {
	requireIFMA(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(7, 0))
	for _, size := range append([]int{1, 2, 7, 8, 9, 16, minWideSignatureCount - 1}, faultBatchSizes...) {
		for index, signature := range getValidSignatures()[:size] {
			for part := range partCount {
				// A flipped sign bit leaves a point on the curve, so only the equation can reject it.
				for _, bit := range []int{random.IntN(252), 255} {
					checkReplacements(t, size, map[int]Signature{index: signature.flipBit(part, bit)}, false)
				}
			}
		}
	}
}

func TestFaultInEachBit(t *testing.T) {
	requireIFMA(t)
	t.Parallel()
	for _, size := range faultBatchSizes {
		for part := range partCount {
			for bit := range 256 {
				checkReplacements(t, size, map[int]Signature{bit % size: getValidSignatures()[bit%size].flipBit(part, bit)}, false)
			}
		}
	}
}

// The errors of these pairs cancel if the two coefficients are equal, opposite, or in the ratio of the indexes.
func TestPairsOfFaultsDoNotCancel(t *testing.T) {
	requireIFMA(t)
	t.Parallel()
	valid := getValidSignatures()
	for _, size := range faultBatchSizes {
		for first := range size {
			for second := first + 1; second < size; second += 1 + size/2*min(1, first/2) {
				for _, offsets := range [][2]int64{{1, -1}, {1, 1}, {int64(second + 1), -int64(first + 1)}} {
					checkReplacements(t, size, map[int]Signature{first: valid[first].addToS(offsets[0]), second: valid[second].addToS(offsets[1])}, false)
				}
			}
		}
	}
}

// In 64 draws, a given bit of a coefficient stays constant with a probability of 2^-63.
func TestCoefficientsHave126FreshBits(t *testing.T) {
	signatures, seen := getValidSignatures()[:20], map[string]bool{}
	for _, windowBits := range []int{narrowWindowBits, wideWindowBits} {
		var v verifier
		ones, zeros := make([]big.Int, len(signatures)), make([]big.Int, len(signatures))
		allBits := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 126), big.NewInt(1))
		for range 64 {
			v.setScalars(signatures, windowBits)
			for index := range signatures {
				z := new(big.Int)
				for _, digit := range slices.Backward(v.digits[index][:scalarBits/windowBits]) {
					z.Lsh(z, uint(windowBits)).Add(z, big.NewInt(int64(digit)))
				}
				if seen[z.String()] {
					t.Fatalf("coefficient %x was drawn twice", z)
				}
				seen[z.String()] = true
				ones[index].Or(&ones[index], z)
				zeros[index].Or(&zeros[index], z.Xor(z, allBits))
			}
		}
		for index := range signatures {
			if ones[index].Cmp(allBits) != 0 || zeros[index].Cmp(allBits) != 0 {
				t.Errorf("coefficient %d had ones in bits %x and zeros in bits %x, expected %x", index, &ones[index], &zeros[index], allBits)
			}
		}
	}
}

func listSmallOrderEncodings() [][32]byte {
	return slices.DeleteFunc(listEdgeEncodings(), func(encoding [32]byte) bool {
		point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
		return err != nil || !point.IsSmallOrder()
	})
}

// The pairs with S = 0 are the 196 cases of ZIP-215.
func TestSmallOrderPointsInEachEncoding(t *testing.T) {
	requireIFMA(t)
	t.Parallel()
	encodings, random := listSmallOrderEncodings(), rand.New(rand.NewPCG(8, 0))
	if len(encodings) != 14 {
		t.Fatalf("%d encodings have small order, expected 14", len(encodings))
	}
	var signatures []Signature
	for _, small := range encodings {
		for _, key := range encodings {
			signatures = append(signatures, signWithEncodings(small, key, scalar.New(), scalar.New(), []byte("Zcash")))
		}
		// With a key of large order, the hash matters, and must cover R as it is encoded.
		logarithm := reduceScalar(generateBytes(random, 64))
		large := encodePoint(computePoint(logarithm, random.IntN(8)))
		signatures = append(signatures, signWithEncodings(small, large, scalar.New(), logarithm, nil), signWithEncodings(large, small, logarithm, scalar.New(), nil))
	}
	checkEdgeSignatures(t, signatures)
}

func TestMixedOrderPoints(t *testing.T) {
	requireIFMA(t)
	random := rand.New(rand.NewPCG(9, 0))
	var signatures []Signature
	for combination := range 64 {
		signatures = append(signatures, signWithTorsion(random, combination/8, combination%8))
	}
	checkEdgeSignatures(t, signatures)
}

// checkEdgeSignatures expects valid signatures alone, among others and all together, and a rejection of each with a wrong S.
func checkEdgeSignatures(t *testing.T, signatures []Signature) {
	t.Helper()
	all := map[int]Signature{}
	for index, signature := range signatures {
		all[index] = signature
		for _, size := range append([]int{1}, faultBatchSizes...) {
			checkReplacements(t, size, map[int]Signature{index % size: signature}, true)
			checkReplacements(t, size, map[int]Signature{index % size: signature.addToS(1)}, false)
		}
	}
	checkReplacements(t, len(all), all, true)
}

// The equation holds for S + L, so only the range check can reject it.
func TestSMustBeBelowTheGroupOrder(t *testing.T) {
	requireIFMA(t)
	const size = decompressionCount + 1
	for _, value := range []*big.Int{big.NewInt(0), big.NewInt(1), new(big.Int).Lsh(big.NewInt(1), 252), new(big.Int).Sub(groupOrder, big.NewInt(1))} {
		nonce := reduceScalar(new(encodeLittleEndian(value))[:])
		signature := signWithEncodings(encodePoint(computePoint(nonce, 0)), [32]byte{1}, nonce, scalar.New(), nil) // Its S is the nonce.
		for index := range size {
			checkReplacements(t, size, map[int]Signature{index: signature}, true)
			for s := new(big.Int).Add(value, groupOrder); s.BitLen() <= 256; s.Add(s, groupOrder) {
				checkReplacements(t, size, map[int]Signature{index: signature.replaceS(s)}, false)
			}
			checkReplacements(t, size, map[int]Signature{index: signature.replaceS(new(big.Int).SetBit(value, 255, 1))}, false)
		}
	}
}

// Copies of one signature put equal points into a bucket, which a formula with exceptions would get wrong.
func TestRepeatedSignature(t *testing.T) {
	requireIFMA(t)
	for _, size := range faultBatchSizes {
		copies := map[int]Signature{}
		for index := range size {
			copies[index] = getValidSignatures()[0]
		}
		checkReplacements(t, size, copies, true)
		copies[0] = copies[0].addToS(1)
		copies[1] = copies[1].addToS(-1)
		checkReplacements(t, size, copies, false)
	}
}

// FuzzAreAllValid applies edits of 4 bytes each to a valid batch: the kind, the index and two parameters.
func FuzzAreAllValid(f *testing.F) {
	requireIFMA(f)
	const kindCount = 8
	edgeEncodings, smallEncodings := listEdgeEncodings(), listSmallOrderEncodings()
	for kind := range byte(kindCount) {
		f.Add(uint64(kind), 25*kind, []byte{kind, 3, 1, 2})
	}
	f.Fuzz(func(t *testing.T, seed uint64, lastIndex byte, edits []byte) {
		random, size := rand.New(rand.NewPCG(seed, 0)), int(lastIndex)+1
		batch, editedIndexes := slices.Clone(getValidSignatures()[random.IntN(768):][:size]), []int{}
		for ; len(edits) >= 4; edits = edits[4:] {
			index, first, second := int(edits[1])%size, int(edits[2]), int(edits[3])
			editedIndexes = append(editedIndexes, index)
			switch edits[0] % kindCount {
			case 0:
				batch[index] = batch[index].flipBit(first%partCount, second)
			case 1:
				batch[index] = batch[index].addToS(int64(second))
				batch[first%size] = batch[first%size].addToS(-int64(second))
				editedIndexes = append(editedIndexes, first%size)
			case 2:
				batch[index] = signWithTorsion(random, first%8, second%8)
			case 3:
				batch[index] = signWithEncodings(smallEncodings[first%14], smallEncodings[second%14], scalar.New(), scalar.New(), edits)
			case 4:
				batch[index] = batch[index].clone()
				copy(batch[index].getPart(first%partCount), edgeEncodings[second%len(edgeEncodings)][:])
			case 5:
				batch[index] = batch[first%size]
			case 6:
				batch[index] = batch[index].clone()
				copy(batch[index].getPart(second%partCount), batch[first%size].getPart(second%partCount))
			case 7:
				batch[index] = batch[index].clone()
				copy(batch[index].getPart(first%partCount), edits[3:])
			}
		}
		expected := !slices.ContainsFunc(editedIndexes, func(index int) bool { return !batch[index].isValidForVoi() })
		if actual := AreAllValid(batch); actual != expected {
			t.Fatalf("AreAllValid returned %t, and curve25519-voi %t", actual, expected)
		}
	})
}
