package batchverify

// pointVector is one curve point for each lane, in extended coordinates: the point is (x/z, y/z), with t = xy/z and z != 0.
type pointVector struct{ x, y, z, t element }

var identity = pointVector{y: one, z: one}

// addend is an affine point (x, y) as y + x, y - x, 2dxy and -2dxy. Its negation (-x, y) has both pairs swapped.
// The assembly depends on the order of the fields, here and in addendVector.
type addend struct{ sum, difference, product, negatedProduct limbs }

// addendVector is one addend for each lane.
type addendVector struct{ sum, difference, product element }

// broadcastAddend sets lane i of target to source, or to its negation if bit i of negatedLanes is set.
//
//go:noescape
func broadcastAddend(target *addendVector, source *addend, negatedLanes uint64)

// adder has the temporary values of an addition, by section 3.1 of Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves
// Revisited":
//
//	a = (y1 - x1)(y2 - x2)    b = (y1 + x1)(y2 + x2)    c = 2d t1 t2    d = 2 z1 z2
//	e = b - a                 f = d - c                 g = d + c       h = b + a
//	x3 = ef                   y3 = gh                   z3 = fg         t3 = eh
//
// With affine coordinates X and Y, that is X3 = (X1 Y2 + Y1 X2) / (1 + d X1 X2 Y1 Y2) and
// Y3 = (Y1 Y2 + X1 X2) / (1 - d X1 X2 Y1 Y2). Modulo p, -1 is a square and the curve's d is not, so neither denominator is zero
// for points on the curve. The formula thus has no exception: it also doubles, and takes the identity and points of small order.
type adder struct{ a, b, c, d, e, f, g, h element }

// addAffine adds q to p. Here z2 = 1.
func (s *adder) addAffine(p *pointVector, q *addendVector) {
	addAndSubtract(&s.b, &s.a, &p.y, &p.x)
	multiply(&s.c, &p.t, &q.product)
	multiply(&s.a, &s.a, &q.difference)
	multiply(&s.b, &s.b, &q.sum)
	addAndSubtract(&s.d, &s.e, &p.z, &p.z)
	s.finishAddition(p)
}

// addExtended adds q, which may be p, to p.
func (s *adder) addExtended(p, q *pointVector) {
	multiply(&s.c, &p.t, &q.t)
	multiply(&s.d, &p.z, &q.z)
	addAndSubtract(&s.b, &s.a, &p.y, &p.x)
	addAndSubtract(&s.f, &s.e, &q.y, &q.x)
	multiply(&s.c, &s.c, &twiceCurveD)
	multiply(&s.a, &s.a, &s.e)
	multiply(&s.b, &s.b, &s.f)
	addAndSubtract(&s.d, &s.e, &s.d, &s.d)
	s.finishAddition(p)
}

// finishAddition sets p from a, b, c and d.
func (s *adder) finishAddition(p *pointVector) {
	addAndSubtract(&s.h, &s.e, &s.b, &s.a)
	addAndSubtract(&s.g, &s.f, &s.d, &s.c)
	multiply(&p.x, &s.e, &s.f)
	multiply(&p.y, &s.g, &s.h)
	multiply(&p.z, &s.f, &s.g)
	multiply(&p.t, &s.e, &s.h)
}

// doublePoint multiplies p by 2^count.
func (s *adder) doublePoint(p *pointVector, count int) {
	for range count {
		s.addExtended(p, p)
	}
}

// hasSmallOrder multiplies p by 8, and reports whether lane 0 is then the identity. No curve point has z = 0, but all-zero
// coordinates would absorb every addition and pass the other two tests, so a defect that produced them must not accept a batch.
func (s *adder) hasSmallOrder(p *pointVector) bool {
	s.doublePoint(p, 3)
	return p.x.isZeroLane(0) && p.y.getCanonicalLane(0) == p.z.getCanonicalLane(0) && !p.z.isZeroLane(0)
}
