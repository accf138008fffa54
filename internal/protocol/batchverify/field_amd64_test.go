package batchverify

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// maxLimb is the largest limb that the invariant allows.
const maxLimb = 1<<51 + 1<<15 - 1

var (
	prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	bigD  = divideModP(big.NewInt(-121665), big.NewInt(121666))
)

func requireIFMA(t testing.TB) {
	if !IsSupported() {
		t.Skip("the CPU lacks AVX-512 IFMA")
	}
}

func reduceModP(value *big.Int) *big.Int   { return new(big.Int).Mod(value, prime) }
func addModP(a, b *big.Int) *big.Int       { return reduceModP(new(big.Int).Add(a, b)) }
func subtractModP(a, b *big.Int) *big.Int  { return reduceModP(new(big.Int).Sub(a, b)) }
func multiplyModP(a, b *big.Int) *big.Int  { return reduceModP(new(big.Int).Mul(a, b)) }
func divideModP(a, b *big.Int) *big.Int    { return multiplyModP(a, new(big.Int).ModInverse(b, prime)) }
func raiseModP(a, power *big.Int) *big.Int { return new(big.Int).Exp(a, power, prime) }

func decodeLittleEndian(data []byte) *big.Int {
	reversed := slices.Clone(data)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

func encodeLittleEndian(value *big.Int) (data [32]byte) {
	slices.Reverse(value.FillBytes(data[:]))
	return data
}

func joinLimbs(value limbs) *big.Int {
	result := new(big.Int)
	for _, limb := range slices.Backward(value[:]) {
		result.Lsh(result, 51).Add(result, new(big.Int).SetUint64(limb))
	}
	return result
}

func splitLimbs(value *big.Int) limbs {
	data := encodeLittleEndian(value)
	return decodeLimbs(&data)
}

// checkLimbs fails unless actual keeps the invariant and equals expected modulo p.
func checkLimbs(t *testing.T, name string, actual limbs, expected *big.Int) {
	t.Helper()
	if slices.Max(actual[:]) > maxLimb || reduceModP(joinLimbs(actual)).Cmp(expected) != 0 {
		t.Fatalf("%s has the limbs %x, expected reduced limbs of %x", name, actual, expected)
	}
}

func checkFieldOperations(t *testing.T, a, b *element) {
	t.Helper()
	var product, sum, difference element
	var squares [2]element
	multiply(&product, a, b)
	addAndSubtract(&sum, &difference, a, b)
	squarePair(&squares, &[2]element{*a, *b}, 1)
	for lane := range laneCount {
		x, y := joinLimbs(a.getLane(lane)), joinLimbs(b.getLane(lane))
		checkLimbs(t, "a * b", product.getLane(lane), multiplyModP(x, y))
		checkLimbs(t, "a + b", sum.getLane(lane), addModP(x, y))
		checkLimbs(t, "a - b", difference.getLane(lane), subtractModP(x, y))
		checkLimbs(t, "a * a", squares[0].getLane(lane), multiplyModP(x, x))
		checkLimbs(t, "b * b", squares[1].getLane(lane), multiplyModP(y, y))
		if actual, expected := a.getCanonicalLane(lane), splitLimbs(reduceModP(x)); actual != expected {
			t.Fatalf("the canonical form of %x is %x, expected %x", a.getLane(lane), actual, expected)
		}
	}
	first, second, third := *a, *b, *a
	multiply(&third, &third, b)
	addAndSubtract(&second, &first, &first, &second)
	if third != product || second != sum || first != difference {
		t.Fatalf("the results for %x and %x differ when the outputs are the inputs", *a, *b)
	}
}

func TestFieldOperationsAtExtremeLimbs(t *testing.T) {
	requireIFMA(t)
	// All pairs of values whose limbs are 0, 2^51 - 1 or the maximum, and of the values around 0 and p.
	var values []limbs
	for combination := range 243 {
		var value limbs
		for index := range value {
			value[index] = []uint64{0, limbMask, maxLimb}[combination%3]
			combination /= 3
		}
		values = append(values, value)
	}
	for _, low := range []uint64{1, 18, 19, limbMask - 19, limbMask - 18, limbMask - 17, limbMask + 1} {
		values = append(values, limbs{low}, limbs{low, limbMask, limbMask, limbMask, limbMask})
	}
	for first := range values {
		for second := 0; second < len(values); second += laneCount {
			var b element
			for lane := range laneCount {
				b.setLane(lane, &values[(first+second+lane)%len(values)])
			}
			a := broadcastLimbs(values[first])
			checkFieldOperations(t, &a, &b)
		}
	}
}

// generateElement returns limbs of which about half are near a bound.
func generateElement(random *rand.Rand) (result element) {
	for index := range result {
		for lane := range laneCount {
			offset := random.Uint64N(1 << random.IntN(16))
			result[index][lane] = []uint64{offset, maxLimb - offset, limbMask - offset, random.Uint64N(maxLimb), random.Uint64N(maxLimb)}[random.IntN(5)]
		}
	}
	return result
}

func FuzzFieldOperations(f *testing.F) {
	requireIFMA(f)
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		for range 64 {
			a, b := generateElement(random), generateElement(random)
			checkFieldOperations(t, &a, &b)
		}
	})
}

func TestRaisePair(t *testing.T) {
	requireIFMA(t)
	random := rand.New(rand.NewPCG(1, 0))
	base := [2]element{generateElement(random), generateElement(random)}
	base[1].setLane(0, &limbs{maxLimb, maxLimb, maxLimb, maxLimb, maxLimb})
	var result [2]element
	new(exponentiator).raisePair(&result, &base)
	for half := range base {
		for lane := range laneCount {
			checkLimbs(t, "the power", result[half].getLane(lane), raiseModP(joinLimbs(base[half].getLane(lane)), new(big.Int).Rsh(prime, 3)))
		}
	}
}

func TestConstants(t *testing.T) {
	checkLimbs(t, "curveD", curveD.getLane(0), bigD)
	checkLimbs(t, "twiceCurveD", twiceCurveD.getLane(0), addModP(bigD, bigD))
	checkLimbs(t, "rootOfMinusOne", rootOfMinusOne, raiseModP(big.NewInt(2), new(big.Int).Rsh(prime, 2)))
}

func TestDecodeLimbsKeepsEachBitBelow255(t *testing.T) {
	for bit := range 256 {
		value := new(big.Int).SetBit(new(big.Int), bit, 1)
		checkLimbs(t, "a power of two", splitLimbs(value), new(big.Int).SetBit(value, 255, 0))
	}
}
