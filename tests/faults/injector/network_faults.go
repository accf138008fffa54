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
			return r.blockLinks(func(from, to int) bool { return r.leavesMinority(to, from) }), nil
		},
		"partition-partial": cutSomeLinks,
		"slow-links":        delayLinks,
	}
}

// leavesMinority reports whether a link leads from the minority to the majority.
func (r *round) leavesMinority(from, to int) bool {
	return slices.Contains(r.minority, from) && !slices.Contains(r.minority, to)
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
	return r.blockLinks(func(from, to int) bool { return r.leavesMinority(from, to) || r.leavesMinority(to, from) }), nil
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

func delayLinks(r *round) (func() error, error) {
	delay := r.drawDuration(50*time.Millisecond, 1500*time.Millisecond)
	r.addDetail("%v each way", delay.Round(time.Millisecond))
	r.network.setLinks(func(from, to int) linkState {
		if r.leavesMinority(from, to) || r.leavesMinority(to, from) {
			return linkState{delay: delay}
		}
		return linkState{}
	})
	return func() error { r.network.heal(); return nil }, nil
}
