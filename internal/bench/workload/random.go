package workload

import (
	"math"
	"math/bits"
)

// purpose separates the random streams that one seed yields. The values are part of the dataset's definition:
// append new ones at the end.
type purpose uint64

const (
	userRanking purpose = iota + 1
	topicRanking
	postRanking
	postFields
	postText
	postLikes
	likeTime
	postModeration
	profileText
	viralLikers
	readTraffic
	writeTraffic
	writeText
	readArrivals
	writeArrivals
	userFollows
)

const (
	goldenRatio = 0x9e3779b97f4a7c15
	// recencySigma is the sigma of the log-normal distributions of post distances and like delays.
	recencySigma = 1.75
	maxTextBytes = 1 << 20
)

// stream is a SplitMix64 generator. Unlike math/rand, it is seeded without allocation, which the dataset does for
// every document, and its derived distributions cannot change with the Go version.
type stream struct{ state uint64 }

func newStream(seed int64, purpose purpose, index uint64) stream {
	return stream{mixBits(mixBits(uint64(seed)+uint64(purpose)*goldenRatio) + index*goldenRatio)}
}

func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (s *stream) drawBits() uint64 {
	s.state += goldenRatio
	return mixBits(s.state)
}

// skipDraws has the effect of count calls of drawBits.
func (s *stream) skipDraws(count int) { s.state += uint64(count) * goldenRatio }

// drawUniform returns a value in the open interval (0, 1).
func (s *stream) drawUniform() float64 {
	return (float64(s.drawBits()>>12) + 0.5) / (1 << 52)
}

func (s *stream) drawBernoulli(probability float64) bool { return s.drawUniform() < probability }

// drawIndex returns a value in 0..count-1.
func (s *stream) drawIndex(count int) int {
	index, _ := bits.Mul64(s.drawBits(), uint64(count))
	return int(index)
}

func (s *stream) drawLogNormal(median, sigma float64) float64 {
	normal := math.Sqrt2 * math.Erfinv(2*s.drawUniform()-1)
	return min(median*math.Exp(sigma*normal), math.MaxFloat64)
}

// drawPoisson inverts the distribution in the order mode, mode+1, mode-1, and so on, in O(sqrt(mean)) steps.
func (s *stream) drawPoisson(mean float64) int {
	if mean <= 0 {
		return 0
	}
	mode := math.Floor(mean)
	logFactorial, _ := math.Lgamma(mode + 1)
	upperMass := math.Exp(mode*math.Log(mean) - mean - logFactorial)
	lowerMass := upperMass
	remaining := s.drawUniform() - upperMass
	for step := 1.0; remaining > 0 && upperMass > 1e-30; step++ {
		upperMass *= mean / (mode + step)
		if remaining -= upperMass; remaining <= 0 {
			return int(mode + step)
		}
		lowerMass *= (mode - step + 1) / mean
		if remaining -= lowerMass; remaining <= 0 {
			return int(mode - step)
		}
	}
	return int(mode)
}

// drawWeighted returns an index of weights, in proportion to its weight.
func (s *stream) drawWeighted(weights []float64) int {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	remaining, drawn := s.drawUniform()*total, 0
	for index, weight := range weights {
		if weight > 0 && remaining >= 0 {
			drawn = index
		}
		remaining -= weight
	}
	return drawn
}

func (s *stream) drawSize(size Size) int {
	return int(max(1, min(math.Round(s.drawLogNormal(size.Median, size.Sigma)), size.Max)))
}

// rankDistribution is a Skew over count ranks. With c = 1 + offset_ratio*count and p = 1 - exponent, it evaluates
// cdf(r) = ((1+r/c)^p - 1) / ((1+count/c)^p - 1) through Expm1 and Log1p, which stay accurate for p near 0.
type rankDistribution struct {
	count         int
	offset, power float64
	total         float64
}

func newRankDistribution(skew Skew, count int) rankDistribution {
	d := rankDistribution{count: count, offset: min(1+skew.OffsetRatio*float64(count), 1e100), power: 1 - skew.Exponent}
	d.total = d.integrate(count)
	return d
}

// integrate returns cdf(rank) multiplied by total.
func (d *rankDistribution) integrate(rank int) float64 {
	logarithm := math.Log1p(float64(rank) / d.offset)
	if d.power == 0 {
		return logarithm
	}
	return math.Expm1(d.power * logarithm)
}

func (d *rankDistribution) probability(rank int) float64 {
	return (d.integrate(rank+1) - d.integrate(rank)) / d.total
}

func (d *rankDistribution) drawRank(random *stream) int {
	logarithm := random.drawUniform() * d.total
	if d.power != 0 {
		logarithm = math.Log1p(logarithm) / d.power
	}
	return int(min(d.offset*math.Expm1(logarithm), float64(d.count-1)))
}

// permutation is a pseudorandom bijection on 0..count-1: a Feistel network with cycle walking.
type permutation struct {
	count    uint64
	halfBits int
	keys     [4]uint64
}

func newPermutation(random stream, count int) permutation {
	p := permutation{count: uint64(count), halfBits: (bits.Len(uint(count-1)) + 1) / 2}
	for round := range p.keys {
		p.keys[round] = random.drawBits()
	}
	return p
}

func (p *permutation) apply(position int) int {
	mask := uint64(1)<<p.halfBits - 1
	for value := uint64(position); ; {
		left, right := value>>p.halfBits, value&mask
		for _, key := range p.keys {
			left, right = right, left^mixBits(right+key)&mask
		}
		if value = left<<p.halfBits | right; value < p.count {
			return int(value)
		}
	}
}

func (p *permutation) invert(image int) int {
	mask := uint64(1)<<p.halfBits - 1
	for value := uint64(image); ; {
		left, right := value>>p.halfBits, value&mask
		for round := len(p.keys) - 1; round >= 0; round-- {
			left, right = right^mixBits(left+p.keys[round])&mask, left
		}
		if value = left<<p.halfBits | right; value < p.count {
			return int(value)
		}
	}
}
