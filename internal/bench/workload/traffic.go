package workload

import (
	"fmt"
	"math"
	"time"
)

const (
	rotatedRanks = 1_000
	rotationStep = 97
)

// Process identifies one generator process of a run.
type Process struct {
	// Index is in 0..Count-1.
	Index, Count int
	// Run selects other random streams, so that a later run on the same cluster does not repeat earlier writes.
	Run uint32
}

// Validate checks the index and count.
func (p Process) Validate() error {
	if p.Count < 1 || p.Count > MaxProcesses {
		return fmt.Errorf("generator count is %d, expected 1 to %d", p.Count, MaxProcesses)
	}
	if p.Index < 0 || p.Index >= p.Count {
		return fmt.Errorf("generator index is %d, expected 0 to %d", p.Index, p.Count-1)
	}
	return nil
}

func (d *Dataset) newProcessStream(purpose purpose, process Process) stream {
	return d.newStream(purpose, uint64(process.Run)<<processBits|uint64(process.Index))
}

// Arrivals draws the intervals of one process's share of a Poisson process. It serves one goroutine.
type Arrivals struct {
	random       stream
	processCount int
}

// NewArrivals returns a process's read arrivals and write arrivals.
func (d *Dataset) NewArrivals(process Process) (reads, writes *Arrivals) {
	return &Arrivals{d.newProcessStream(readArrivals, process), process.Count},
		&Arrivals{d.newProcessStream(writeArrivals, process), process.Count}
}

// DrawInterval returns the time until the next arrival, given the requests per second of all processes.
// At rate 0 it returns about 30 years.
func (a *Arrivals) DrawInterval(clusterRate float64) time.Duration {
	seconds := -math.Log(a.random.drawUniform()) * float64(a.processCount) / clusterRate
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
}

// rotateRank applies reads.rank_rotation_seconds to one of count ranks, at the given time since the start.
func (d *Dataset) rotateRank(rank, count int, elapsed time.Duration) int {
	period, rotated := d.Spec.Reads.RankRotationSeconds, min(count, rotatedRanks)
	if period == 0 || rank >= rotated {
		return rank
	}
	return (rank + rotationStep*countPeriods(elapsed, period, rotated)) % rotated
}

// countPeriods returns floor(elapsed / periodSeconds) mod modulus.
func countPeriods(elapsed time.Duration, periodSeconds float64, modulus int) int {
	return int(math.Mod(math.Floor(min(elapsed.Seconds()/periodSeconds, math.MaxFloat64)), float64(modulus)))
}

// drawViralPost returns the index of a post that is viral at the given time since the start.
// viral.post_count must not be 0.
func (d *Dataset) drawViralPost(random *stream, elapsed time.Duration) int {
	viral := &d.Spec.Viral
	lifetime := min(viral.LifetimeSeconds, 30*float64(d.UserCount)/viral.LikesPerMinute)
	first := countPeriods(elapsed, lifetime, reservedViralPosts) * int(viral.PostCount)
	return d.PostCount - 1 - (first+random.drawIndex(int(viral.PostCount)))%reservedViralPosts
}

// ViralLikeRate returns the viral likes per second that are part of the given write rate.
func (s *Spec) ViralLikeRate(writeRate float64) float64 {
	return min(float64(s.Viral.PostCount)*s.Viral.LikesPerMinute/60, writeRate/2)
}
