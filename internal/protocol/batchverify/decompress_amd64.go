package batchverify

// decompressionCount points are decompressed at once, in two vectors.
const decompressionCount = 2 * laneCount

// decompressor has the temporary values of decompressPoints.
//
// The curve's equation gives x^2 = u/v, with u = y^2 - 1 and v = dy^2 + 1, which is never zero because -1/d is not a square.
// The candidate r = u(uv)^((p-5)/8) has vr^2 = u(uv)^((p-1)/4). If u/v is a square, that is u or -u, and x is r or r*sqrt(-1).
// Otherwise it is neither. So the comparison with u and -u both decides whether the point exists and proves the root.
type decompressor struct {
	exponentiator
	y, u, v, uv, power                                             [2]element
	x, factor, sum, difference, product, negatedProduct, temporary element
}

// decompressPoints sets points, and reports whether all encodings are on the curve.
func (s *decompressor) decompressPoints(points *[decompressionCount]addend, encodings *[decompressionCount][32]byte) bool {
	for half := range 2 {
		y, u, v := &s.y[half], &s.u[half], &s.v[half]
		for lane := range laneCount {
			value := decodeLimbs(&encodings[half*laneCount+lane])
			y.setLane(lane, &value)
		}
		multiply(&s.temporary, y, y)
		addAndSubtract(&s.sum, u, &s.temporary, &one)
		multiply(&s.temporary, &s.temporary, &curveD)
		addAndSubtract(v, &s.difference, &s.temporary, &one)
		multiply(&s.uv[half], u, v)
	}
	s.raisePair(&s.power, &s.uv)
	for half := range 2 {
		if !s.setRoot(half) {
			return false
		}
		s.setAddends(points[half*laneCount:], encodings[half*laneCount:], &s.y[half])
	}
	return true
}

// setRoot sets s.x to either square root of u/v, and reports whether all lanes have one.
func (s *decompressor) setRoot(half int) bool {
	multiply(&s.x, &s.power[half], &s.u[half])
	multiply(&s.temporary, &s.x, &s.x)
	multiply(&s.temporary, &s.temporary, &s.v[half])
	addAndSubtract(&s.sum, &s.difference, &s.temporary, &s.u[half])
	for lane := range laneCount {
		switch {
		case s.difference.isZeroLane(lane):
			s.factor.setLane(lane, &limbs{1})
		case s.sum.isZeroLane(lane):
			s.factor.setLane(lane, &rootOfMinusOne)
		default:
			return false
		}
	}
	multiply(&s.x, &s.x, &s.factor)
	return true
}

// setAddends sets the first laneCount points to (s.x, y), negated where the parity of x differs from the encoding's sign bit.
// For x = 0, the negation changes nothing, so both sign bits give the same point.
func (s *decompressor) setAddends(points []addend, encodings [][32]byte, y *element) {
	addAndSubtract(&s.sum, &s.difference, y, &s.x)
	multiply(&s.temporary, &s.x, y)
	multiply(&s.temporary, &s.temporary, &twiceCurveD)
	addAndSubtract(&s.product, &s.negatedProduct, &zero, &s.temporary)
	for lane := range laneCount {
		if s.x.getCanonicalLane(lane)[0]&1 == uint64(encodings[lane][31]>>7) {
			points[lane] = addend{s.sum.getLane(lane), s.difference.getLane(lane), s.product.getLane(lane), s.negatedProduct.getLane(lane)}
		} else {
			points[lane] = addend{s.difference.getLane(lane), s.sum.getLane(lane), s.negatedProduct.getLane(lane), s.product.getLane(lane)}
		}
	}
}
