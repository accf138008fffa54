package batchverify

import (
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// referencePoint is an affine point, with the curve's formulas in math/big.
type referencePoint struct{ x, y *big.Int }

// decodeReferencePoint follows ZIP-215.
func decodeReferencePoint(encoding [32]byte) (point referencePoint, isOnCurve bool) {
	value := decodeLittleEndian(encoding[:])
	sign := value.Bit(255)
	y := reduceModP(value.SetBit(value, 255, 0))
	square := multiplyModP(y, y)
	x := new(big.Int).ModSqrt(divideModP(subtractModP(square, big.NewInt(1)), addModP(multiplyModP(bigD, square), big.NewInt(1))), prime)
	if x != nil && x.Bit(0) != sign {
		x = subtractModP(prime, x)
	}
	return referencePoint{x, y}, x != nil
}

func (p referencePoint) add(q referencePoint) referencePoint {
	xx, yy := multiplyModP(p.x, q.x), multiplyModP(p.y, q.y)
	product := multiplyModP(bigD, multiplyModP(xx, yy))
	return referencePoint{
		divideModP(addModP(multiplyModP(p.x, q.y), multiplyModP(p.y, q.x)), addModP(big.NewInt(1), product)),
		divideModP(addModP(yy, xx), subtractModP(big.NewInt(1), product)),
	}
}

func (p referencePoint) negate() referencePoint { return referencePoint{subtractModP(prime, p.x), p.y} }

func (p referencePoint) computeAddend() addend {
	product := multiplyModP(addModP(bigD, bigD), multiplyModP(p.x, p.y))
	return addend{splitLimbs(addModP(p.y, p.x)), splitLimbs(subtractModP(p.y, p.x)), splitLimbs(product), splitLimbs(subtractModP(prime, product))}
}

// computeVector returns p in each lane, with the given z coordinates, none of which is zero.
func (p referencePoint) computeVector(z element) pointVector {
	vector := pointVector{z: z}
	for lane := range laneCount {
		factor := joinLimbs(z.getLane(lane))
		vector.x.setLane(lane, new(splitLimbs(multiplyModP(p.x, factor))))
		vector.y.setLane(lane, new(splitLimbs(multiplyModP(p.y, factor))))
		vector.t.setLane(lane, new(splitLimbs(multiplyModP(multiplyModP(p.x, p.y), factor))))
	}
	return vector
}

func checkPoint(t *testing.T, actual *pointVector, lane int, expected referencePoint) {
	t.Helper()
	z := reduceModP(joinLimbs(actual.z.getLane(lane)))
	if z.Sign() == 0 {
		t.Fatalf("z is zero in lane %d", lane)
	}
	checkLimbs(t, "x", actual.x.getLane(lane), multiplyModP(expected.x, z))
	checkLimbs(t, "y", actual.y.getLane(lane), multiplyModP(expected.y, z))
	checkLimbs(t, "t", actual.t.getLane(lane), multiplyModP(multiplyModP(expected.x, expected.y), z))
}

func encodePoint(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

func convertPoint(point *curve.EdwardsPoint) referencePoint {
	converted, _ := decodeReferencePoint(encodePoint(point))
	return converted
}

func generateBytes(random *rand.Rand, count int) []byte {
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func reduceScalar(data []byte) *scalar.Scalar {
	value := scalar.New()
	mustSucceed(value.SetBytesModOrderWide(append(slices.Clone(data), make([]byte, 64-len(data))...)))
	return value
}

// computePoint returns [logarithm]B plus the point of small order with torsionIndex, of which 0 is the identity.
func computePoint(logarithm *scalar.Scalar, torsionIndex int) *curve.EdwardsPoint {
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, logarithm)
	return point.Add(point, curve.EIGHT_TORSION[torsionIndex])
}

// listEdgeEncodings returns both sign bits with each y that is below 19, at least p - 19, or of a point of small order.
// These include all non-canonical encodings.
func listEdgeEncodings() (encodings [][32]byte) {
	for offset := range int64(19) {
		encodings = append(encodings, encodeLittleEndian(big.NewInt(offset)),
			encodeLittleEndian(new(big.Int).Add(prime, big.NewInt(offset))), encodeLittleEndian(new(big.Int).Sub(prime, big.NewInt(offset+1))))
	}
	for _, point := range curve.EIGHT_TORSION {
		if encoding := encodePoint(point); encoding[31]>>7 == 0 && !slices.Contains(encodings, encoding) {
			encodings = append(encodings, encoding)
		}
	}
	for _, encoding := range encodings {
		encoding[31] |= 0x80
		encodings = append(encodings, encoding)
	}
	return encodings
}

func TestAdditionHasNoException(t *testing.T) {
	requireIFMA(t)
	random := rand.New(rand.NewPCG(2, 0))
	logarithm := reduceScalar(generateBytes(random, 64))
	var points []referencePoint
	for torsionIndex := range 8 {
		mixed := convertPoint(computePoint(logarithm, torsionIndex))
		points = append(points, convertPoint(curve.EIGHT_TORSION[torsionIndex]), mixed, mixed.negate())
	}
	var s adder
	for _, p := range points {
		for _, q := range points {
			affineSum := p.computeVector(generateElement(random))
			extendedSum, doubled := affineSum, affineSum
			negatedLanes := random.Uint64N(1 << laneCount)
			var vector addendVector
			broadcastAddend(&vector, new(q.computeAddend()), negatedLanes)
			s.addAffine(&affineSum, &vector)
			s.addExtended(&extendedSum, new(q.computeVector(broadcastLimbs(limbs{maxLimb, maxLimb, maxLimb, maxLimb, maxLimb}))))
			s.doublePoint(&doubled, 1)
			sums, double := []referencePoint{p.add(q), p.add(q.negate())}, p.add(p)
			for lane := range laneCount {
				checkPoint(t, &affineSum, lane, sums[negatedLanes>>lane&1])
				checkPoint(t, &extendedSum, lane, sums[0])
				checkPoint(t, &doubled, lane, double)
			}
		}
	}
}

func TestHasSmallOrder(t *testing.T) {
	requireIFMA(t)
	var s adder
	for torsionIndex := range 8 {
		for logarithm := range byte(2) {
			point := convertPoint(computePoint(reduceScalar([]byte{logarithm}), torsionIndex)).computeVector(curveD)
			if actual := s.hasSmallOrder(&point); actual != (logarithm == 0) {
				t.Errorf("hasSmallOrder returned %t for [%d]B plus torsion point %d", actual, logarithm, torsionIndex)
			}
		}
	}
	if s.hasSmallOrder(&pointVector{}) {
		t.Error("hasSmallOrder accepted all-zero coordinates")
	}
}

// checkDecompression compares the decoding of encoding at index with those of math/big and curve25519-voi.
func checkDecompression(t *testing.T, encoding [32]byte, index int) {
	t.Helper()
	expected, isOnCurve := decodeReferencePoint(encoding)
	voiPoint, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
	var encodings [decompressionCount][32]byte
	for other := range encodings {
		encodings[other] = *curve.ED25519_BASEPOINT_COMPRESSED
	}
	encodings[index] = encoding
	var points [decompressionCount]addend
	if actual := new(decompressor).decompressPoints(&points, &encodings); actual != isOnCurve || actual != (err == nil) {
		t.Fatalf("decompressPoints returned %t for %x at index %d, math/big %t, and curve25519-voi the error %v", actual, encoding, index, isOnCurve, err)
	}
	if !isOnCurve {
		return
	}
	expectedAddend := expected.computeAddend()
	if convertPoint(voiPoint).computeAddend() != expectedAddend {
		t.Fatalf("math/big and curve25519-voi decode %x to different points", encoding)
	}
	checkLimbs(t, "y + x", points[index].sum, joinLimbs(expectedAddend.sum))
	checkLimbs(t, "y - x", points[index].difference, joinLimbs(expectedAddend.difference))
	checkLimbs(t, "2dxy", points[index].product, joinLimbs(expectedAddend.product))
	checkLimbs(t, "-2dxy", points[index].negatedProduct, joinLimbs(expectedAddend.negatedProduct))
}

func TestDecompressionOfEdgeEncodingsInEachLane(t *testing.T) {
	requireIFMA(t)
	for _, encoding := range listEdgeEncodings() {
		for index := range decompressionCount {
			checkDecompression(t, encoding, index)
		}
	}
}

// The limbs of a small x can hold x + p, which has the other parity. Random points almost never do.
func TestDecompressionOfPointsWithSmallX(t *testing.T) {
	requireIFMA(t)
	for x := range int64(200) {
		square := big.NewInt(x * x)
		y := new(big.Int).ModSqrt(divideModP(addModP(big.NewInt(1), square), subtractModP(big.NewInt(1), multiplyModP(bigD, square))), prime)
		if y == nil {
			continue
		}
		for sign := range uint(2) {
			checkDecompression(t, encodeLittleEndian(y.SetBit(y, 255, sign)), int(x%decompressionCount))
		}
	}
}

func FuzzDecompression(f *testing.F) {
	requireIFMA(f)
	random := rand.New(rand.NewPCG(3, 0))
	for index := range byte(4 * decompressionCount) {
		f.Add(generateBytes(random, 32), index)
	}
	f.Fuzz(func(t *testing.T, data []byte, index byte) {
		var encoding [32]byte
		copy(encoding[:], data)
		checkDecompression(t, encoding, int(index%decompressionCount))
	})
}

// The scalars have each byte value in all windows, so every bucket of every lane is used with both signs.
func TestSumMultiplesEqualsVoi(t *testing.T) {
	requireIFMA(t)
	random := rand.New(rand.NewPCG(4, 0))
	var scalars []*scalar.Scalar
	var points []*curve.EdwardsPoint
	var addends []addend
	for _, byteCount := range []int{coefficientBytes, scalar.ScalarSize} {
		for value := range 256 {
			var data [scalar.ScalarSize]byte
			copy(data[:], slices.Repeat([]byte{byte(value)}, byteCount))
			data[byteCount-1] &= 0x3f
			factor, point := scalar.New(), computePoint(reduceScalar(generateBytes(random, 64)), value%8)
			mustSucceed(factor.SetBits(data[:]))
			scalars = append(scalars, factor)
			points = append(points, point)
			addends = append(addends, convertPoint(point).computeAddend())
		}
	}
	expected := convertPoint(curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points))
	w := new(workspace)
	for _, windowBits := range []int{narrowWindowBits, wideWindowBits} {
		digits := make([]signedDigits, len(scalars))
		for index := range digits {
			digits[index].setDigits(scalars[index], windowBits)
		}
		w.sumMultiples(addends, digits, 256, windowBits)
		checkPoint(t, &w.sum, 0, expected)
	}
}

func TestTypesHaveTheSizesThatTheAssemblyAccesses(t *testing.T) {
	for dataType, expected := range map[reflect.Type]uintptr{
		reflect.TypeFor[element](): 320, reflect.TypeFor[pointVector](): 1280, reflect.TypeFor[bucket](): 192,
		reflect.TypeFor[addend](): 160, reflect.TypeFor[addendVector](): 960,
	} {
		if dataType.Size() != expected {
			t.Errorf("%s has %d bytes, expected %d", dataType, dataType.Size(), expected)
		}
	}
}
