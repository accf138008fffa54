package injector

import (
	"slices"
	"time"
)

func getNetworkFaults() map[string]injectFunc {
	return map[string]injectFunc{
		"partition-minority": isolateMinority,
		"partition-even":     splitEvenly,
		"partition-outbound": func(r *round) (func() error, error) {
			r.fault.Isolated = r.minority
			return r.blockLinks(r.leavesMinority), nil
		},
		"partition-inbound": func(r *round) (func() error, error) {
			r.fault.Isolated = r.minority
			return r.blockLinks(r.entersMinority), nil
		},
		"partition-partial":   cutSomeLinks,
		"slow-links":          delayLinks((*round).crossesMinority),
		"slow-links-outbound": delayLinks((*round).leavesMinority),
		"slow-links-inbound":  delayLinks((*round).entersMinority),
		"slow-links-flapping": delayLinksIntermittently,
	}
}

// leavesMinority reports whether a link leads from the minority to the majority.
func (r *round) leavesMinority(from, to int) bool {
	return slices.Contains(r.minority, from) && !slices.Contains(r.minority, to)
}

func (r *round) entersMinority(from, to int) bool { return r.leavesMinority(to, from) }

func (r *round) crossesMinority(from, to int) bool {
	return r.leavesMinority(from, to) || r.entersMinority(from, to)
}

// blockLinks returns a function that heals the links. At random, it first discards the data that they hold.
func (r *round) blockLinks(isBlocked func(from, to int) bool) func() error {
	r.network.setLinks(func(from, to int) linkState { return linkState{isBlocked: isBlocked(from, to)} })
	resetsConnections := r.random.IntN(2) == 0
	r.addDetail("reset=%t", resetsConnections)
	return func() error {
		if resetsConnections {
			r.network.resetConnections()
		}
		r.network.heal()
		return nil
	}
}

func isolateMinority(r *round) (func() error, error) {
	r.fault.Isolated = r.minority
	return r.blockLinks(r.crossesMinority), nil
}

func splitEvenly(r *round) (func() error, error) {
	half := r.order[:len(r.order)/2]
	r.fault.IsQuorumLost = true
	r.addDetail("half %v", half)
	return r.blockLinks(func(from, to int) bool { return slices.Contains(half, from) != slices.Contains(half, to) }), nil
}

// cutSomeLinks leaves the minority connected to some replicas of the majority, but not to all.
func cutSomeLinks(r *round) (func() error, error) {
	majority := r.order[len(r.minority):]
	unreachable := majority[len(majority)-1-r.random.IntN(len(majority)-1):]
	r.addDetail("cut off from %v", unreachable)
	isCut := func(from, to int) bool { return slices.Contains(r.minority, from) && slices.Contains(unreachable, to) }
	return r.blockLinks(func(from, to int) bool { return isCut(from, to) || isCut(to, from) }), nil
}

// delayLinks returns the injectFunc that delays the links for which isSlow is true, which it calls for each chunk of data.
func delayLinks(isSlow func(r *round, from, to int) bool) injectFunc {
	return func(r *round) (func() error, error) {
		delay := r.drawDuration(50*time.Millisecond, 1500*time.Millisecond)
		r.addDetail("delay %v", delay.Round(time.Millisecond))
		r.network.setLinks(func(from, to int) linkState {
			if isSlow(r, from, to) {
				return linkState{delay: delay}
			}
			return linkState{}
		})
		return func() error { r.network.heal(); return nil }, nil
	}
}

// delayLinksIntermittently switches the delay of the minority's links on and off, so that a bypassed relay keeps looking healthy again.
func delayLinksIntermittently(r *round) (func() error, error) {
	start, interval := time.Now(), r.drawDuration(300*time.Millisecond, 2*time.Second)
	r.addDetail("switched every %v", interval.Round(time.Millisecond))
	r.duration *= 2
	return delayLinks(func(r *round, from, to int) bool {
		return time.Since(start)/interval%2 == 0 && r.crossesMinority(from, to)
	})(r)
}
