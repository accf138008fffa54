package batchverify

import "github.com/oasisprotocol/curve25519-voi/curve/scalar"

// This file is Pippenger's bucket method, with one window of the scalars in each lane. All lanes add the same point, each to
// one of its own buckets, so two lanes never write to one bucket.

const (
	scalarBits                       = 8 * scalar.ScalarSize
	narrowWindowBits, wideWindowBits = 4, 8
	// minWideSignatureCount is where the wide window's 6n + 1,024 additions are fewer than the narrow one's 12n + 128.
	minWideSignatureCount = 150
)

func selectWindowBits(signatureCount int) int {
	if signatureCount < minWideSignatureCount {
		return narrowWindowBits
	}
	return wideWindowBits
}

// signedDigits is a scalar as the sum of digits[i] * 2^(wi) for i < 256/w, where w is the window's size in bits,
// and -2^(w-1) <= digits[i] < 2^(w-1).
type signedDigits [scalarBits / narrowWindowBits]int8

// setDigits requires a value below 2^254, which a scalar modulo L is. If w divides n and the value is below 2^(n-2), then the
// window that ends at bit n is at most 2^(w-2) with its carry, and carries nothing out. So no carry is lost at bit 256, and
// a coefficient has only zero digits from bit 128.
func (d *signedDigits) setDigits(value *scalar.Scalar, windowBits int) {
	var data [scalar.ScalarSize]byte
	mustSucceed(value, value.ToBytes(data[:]))
	carry := 0
	for index := range scalarBits / windowBits {
		firstBit := index * windowBits
		window := int(data[firstBit>>3])>>(firstBit&7)&(1<<windowBits-1) + carry
		carry = (window + 1<<(windowBits-1)) >> windowBits
		d[index] = int8(window - carry<<windowBits)
	}
}

// bucket is one lane of a pointVector. The assembly reads and writes it as three vectors, so it needs the padding.
type bucket struct {
	x, y, z, t limbs
	_          [4]uint64
}

// gatherBuckets sets lane i of target to buckets[i].
//
//go:noescape
func gatherBuckets(target *pointVector, buckets *[laneCount]*bucket)

// scatterBuckets sets buckets[i] to lane i of source.
//
//go:noescape
func scatterBuckets(source *pointVector, buckets *[laneCount]*bucket)

// workspace has all vectors of a verification. The size of each field is a multiple of a cache line.
type workspace struct {
	adder
	decompressor
	// buckets[lane][m] is the sum of the points whose digit in that lane is m, less those whose digit is -m.
	// Bucket 0 takes the points whose digit is zero, and is left out of the total.
	buckets                             [laneCount][1<<(wideWindowBits-1) + 1]bucket
	addend                              addendVector
	current, suffixSum, windowSums, sum pointVector
}

// sumMultiples sets all lanes of w.sum to the sum of [digits[i]]points[i]. The first shortCount scalars are coefficients.
func (w *workspace) sumMultiples(points []addend, digits []signedDigits, shortCount, windowBits int) {
	// By Horner's rule, lane i becomes the sum of windows i, i + 8, i + 16 and so on, each weighted relative to window i.
	w.sum = identity
	for firstWindow := scalarBits/windowBits - laneCount; firstWindow >= 0; firstWindow -= laneCount {
		start := 0
		if firstWindow*windowBits >= 8*coefficientBytes {
			start = shortCount
		}
		w.fillBuckets(points[start:], digits[start:], firstWindow, windowBits)
		w.sumBuckets(windowBits)
		w.addExtended(&w.sum, &w.windowSums)
		if firstWindow > 0 {
			w.doublePoint(&w.sum, laneCount*windowBits)
		}
	}
	// Horner's rule again, over the lanes, which bucket 0 holds meanwhile.
	lanes := w.selectBuckets(0)
	scatterBuckets(&w.sum, &lanes)
	w.sum = identity
	for lane := laneCount - 1; lane >= 0; lane-- {
		source := lanes[lane]
		gatherBuckets(&w.current, &[laneCount]*bucket{source, source, source, source, source, source, source, source})
		w.addExtended(&w.sum, &w.current)
		if lane > 0 {
			w.doublePoint(&w.sum, windowBits)
		}
	}
}

func (w *workspace) selectBuckets(magnitude int) (selected [laneCount]*bucket) {
	for lane := range laneCount {
		selected[lane] = &w.buckets[lane][magnitude]
	}
	return selected
}

// fillBuckets sets the buckets of lane i from window firstWindow + i.
func (w *workspace) fillBuckets(points []addend, digits []signedDigits, firstWindow, windowBits int) {
	for lane := range laneCount {
		for magnitude := range 1<<(windowBits-1) + 1 {
			w.buckets[lane][magnitude] = bucket{x: limbs{}, y: limbs{1}, z: limbs{1}, t: limbs{}} // The identity.
		}
	}
	var selected [laneCount]*bucket
	for index := range points {
		var negatedLanes uint64
		for lane, digit := range digits[index][firstWindow:][:laneCount] {
			selected[lane] = &w.buckets[lane][max(int(digit), -int(digit))]
			negatedLanes |= uint64(uint8(digit)>>7) << lane
		}
		gatherBuckets(&w.current, &selected)
		broadcastAddend(&w.addend, &points[index], negatedLanes)
		w.addAffine(&w.current, &w.addend)
		scatterBuckets(&w.current, &selected)
	}
}

// sumBuckets sets each lane of w.windowSums to the sum of [m]buckets[lane][m]: bucket m is in m of the suffix sums.
func (w *workspace) sumBuckets(windowBits int) {
	w.suffixSum = identity
	w.windowSums = identity
	for magnitude := 1 << (windowBits - 1); magnitude > 0; magnitude-- {
		selected := w.selectBuckets(magnitude)
		gatherBuckets(&w.current, &selected)
		w.addExtended(&w.suffixSum, &w.current)
		w.addExtended(&w.windowSums, &w.suffixSum)
	}
}
