package batchverify

import "encoding/binary"

//go:generate go run ./generator kernel_amd64.s

const (
	laneCount = 8
	limbMask  = 1<<51 - 1
)

// limbs is an integer modulo p = 2^255 - 19, as the sum of limbs[i] * 2^(51i).
//
// The invariant is that every limb in this package is below 2^51 + 2^15. Limbs come only from the constants below, from
// decodeLimbs, and from the three arithmetic functions, for which generator/field.go proves that they keep the invariant
// and never overflow. So they can be composed in any order. An output of theirs may be one of their inputs.
type limbs [5]uint64

// element is one limbs value for each lane, with one vector for each limb.
type element [5][laneCount]uint64

var (
	zero element
	one  = broadcastLimbs(limbs{1})
	// curveD is d = -121665/121666, of the curve -x^2 + y^2 = 1 + dx^2y^2.
	curveD         = broadcastLimbs(limbs{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	twiceCurveD    = broadcastLimbs(limbs{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})
	rootOfMinusOne = limbs{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d}
)

//go:noescape
func multiply(product, a, b *element)

// squarePair raises both elements of source to the power 2^count, for a count of at least 1.
//
//go:noescape
func squarePair(result, source *[2]element, count int)

//go:noescape
func addAndSubtract(sum, difference, a, b *element)

func (e *element) setLane(lane int, value *limbs) {
	for index, limb := range value {
		e[index][lane] = limb
	}
}

func (e *element) getLane(lane int) limbs {
	return limbs{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

func broadcastLimbs(value limbs) (result element) {
	for lane := range laneCount {
		result.setLane(lane, &value)
	}
	return result
}

// getCanonicalLane returns the representative below p of one lane, with limbs below 2^51.
//
// By the invariant, the value v is below 2^255 + 2^220 < 2p. So q = floor((v + 19) / 2^255) is 1 if v >= p, and otherwise 0.
// The result v - qp is v + 19q without bit 255.
func (e *element) getCanonicalLane(lane int) (result limbs) {
	carry := uint64(19)
	for index := range result {
		carry = (e[index][lane] + carry) >> 51
	}
	carry *= 19
	for index := range result {
		carry += e[index][lane]
		result[index] = carry & limbMask
		carry >>= 51
	}
	return result
}

func (e *element) isZeroLane(lane int) bool { return e.getCanonicalLane(lane) == limbs{} }

// decodeLimbs returns the low 255 bits of the little-endian data, which may be p or more.
func decodeLimbs(data *[32]byte) limbs {
	order := binary.LittleEndian
	return limbs{
		order.Uint64(data[0:]) & limbMask,
		order.Uint64(data[6:]) >> 3 & limbMask,
		order.Uint64(data[12:]) >> 6 & limbMask,
		order.Uint64(data[19:]) >> 1 & limbMask,
		order.Uint64(data[24:]) >> 12 & limbMask,
	}
}

// exponentiator has the temporary values of raisePair.
type exponentiator struct{ ones5, ones10, ones50, first, second [2]element }

// squareAndMultiply sets result to source^(2^count) * factor. Its result may be source, but not factor.
func squareAndMultiply(result, source *[2]element, count int, factor *[2]element) {
	squarePair(result, source, count)
	multiply(&result[0], &result[0], &factor[0])
	multiply(&result[1], &result[1], &factor[1])
}

// raisePair sets result, which is not base, to base^((p-5)/8) = base^(2^252 - 3). Each comment is the exponent so far.
func (e *exponentiator) raisePair(result, base *[2]element) {
	squareAndMultiply(&e.first, base, 1, base)             // 2^2 - 1
	squareAndMultiply(&e.second, &e.first, 2, &e.first)    // 2^4 - 1
	squareAndMultiply(&e.ones5, &e.second, 1, base)        // 2^5 - 1
	squareAndMultiply(&e.ones10, &e.ones5, 5, &e.ones5)    // 2^10 - 1
	squareAndMultiply(&e.first, &e.ones10, 10, &e.ones10)  // 2^20 - 1
	squareAndMultiply(&e.second, &e.first, 20, &e.first)   // 2^40 - 1
	squareAndMultiply(&e.ones50, &e.second, 10, &e.ones10) // 2^50 - 1
	squareAndMultiply(&e.first, &e.ones50, 50, &e.ones50)  // 2^100 - 1
	squareAndMultiply(&e.second, &e.first, 100, &e.first)  // 2^200 - 1
	squareAndMultiply(&e.first, &e.second, 50, &e.ones50)  // 2^250 - 1
	squareAndMultiply(result, &e.first, 2, base)           // 2^252 - 3
}
