package flow

import (
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const (
	// creditPerResult is the number of writes that a limit admits for each one that got a result. It
	// exceeds 1, so that the leader's queue never runs empty.
	creditPerResult = 1.5
	// For saturationPeriod after a refusal, that queue is full, so a result admits only one write: any further one would be
	// refused after its signature check.
	saturationPeriod = 500 * time.Millisecond
	// maxCredit bounds what a long, slight overload can save for a sudden one.
	maxCredit = 2 * MaxBlockWriteCount
	// probeInterval is how often a limit admits a request without credit, which may be its only way to gain any.
	probeInterval = 500 * time.Millisecond
	// maxIdleTime is how long a limit lasts without a request. An SDK avoids a replica that has refused it for up to 3.2 s, and then
	// sends it the whole overload.
	maxIdleTime = 4 * time.Second
)

// Gate repeats the leader's refusals at a replica, before the signature checks that would take the cores
// from execution. It needs no estimate of the capacity or of the number of replicas.
//
// A refusal starts a limit: for its account's key if it IsAccountOnly, and otherwise one that is shared by all
// keys without their own. A limit ends overloadPeriod after an admission that no refusal follows, by itself or by the leader.
//
// Invariants:
//   - The Gate refuses nothing unless the leader has.
//   - A key with its own limit neither spends the shared credit nor prolongs the shared limit.
//   - The limit of a signing key does not apply to its account's recovery key.
//
// The zero Gate is ready for concurrent use.
type Gate struct {
	mutex  sync.Mutex
	shared limit
	// accounts is indexed by write.PeekSigner, and may hold limits that have ended. lastEnd is the latest end of any limit.
	accounts             map[string]*limit
	lastEnd, lastRemoval time.Time
}

type limit struct {
	end, lastAdmission, lastRefusal time.Time
	// credit is the number of writes that may be admitted. A request is admitted whole while any is left.
	credit float64
}

func (l *limit) hasRoom(now time.Time) bool {
	return l.credit > 0 || now.Sub(l.lastAdmission) >= probeInterval
}

func (l *limit) admitWrite(now time.Time) {
	if now.Sub(l.lastAdmission) >= probeInterval {
		l.credit = max(l.credit, 0)
	}
	l.credit, l.lastAdmission = l.credit-1, now
	if l.end.Sub(now) > overloadPeriod {
		l.end = now.Add(overloadPeriod)
	}
}

func (l *limit) getResultCredit(now time.Time) float64 {
	if now.Sub(l.lastRefusal) < saturationPeriod {
		return 1
	}
	return creditPerResult
}

// AddRefusal records that the leader has refused an encoded write, which it needs only if isAccountOnly.
func (g *Gate) AddRefusal(now time.Time, data []byte, isAccountOnly bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	started := &g.shared
	if isAccountOnly {
		account := write.PeekSigner(data)
		if started = g.accounts[string(account)]; started == nil {
			g.removeEndedLimits(now)
			started = &limit{}
			g.accounts[string(account)] = started
		}
	}
	if !now.Before(started.end) {
		*started = limit{lastAdmission: now}
	}
	started.lastRefusal = now
	g.prolong(now, started)
}

// removeEndedLimits rebuilds accounts at most once in an overloadPeriod.
func (g *Gate) removeEndedLimits(now time.Time) {
	if now.Sub(g.lastRemoval) < overloadPeriod {
		return
	}
	active := map[string]*limit{}
	for account, own := range g.accounts {
		if now.Before(own.end) {
			active[account] = own
		}
	}
	g.accounts, g.lastRemoval = active, now
}

func (g *Gate) prolong(now time.Time, prolonged *limit) {
	prolonged.end, g.lastEnd = now.Add(maxIdleTime), now.Add(maxIdleTime)
}

// findLimit returns nil if no limit applies to an encoded write.
func (g *Gate) findLimit(now time.Time, data []byte) *limit {
	if own := g.accounts[string(write.PeekSigner(data))]; own != nil && now.Before(own.end) {
		return own
	}
	if now.Before(g.shared.end) {
		return &g.shared
	}
	return nil
}

// IsLimiting reports whether the shared limit applies.
func (g *Gate) IsLimiting(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return now.Before(g.shared.end)
}

// MayAdmit reports whether a request may have its signatures checked. It spends no
// credit, because anyone can put any account's name into a write.
func (g *Gate) MayAdmit(now time.Time, writes [][]byte) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !now.Before(g.lastEnd) || g.checkLimits(now, writes)
}

// Admit reports whether a request that has passed MayAdmit may be forwarded, given those of its writes that their accounts have signed.
// The shared limit does not refuse it again, but goes into debt. So the credit bounds the signature checks, however many run at once.
func (g *Gate) Admit(now time.Time, writes [][]byte) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !now.Before(g.lastEnd) {
		return true
	}
	if !g.hasSharedWrite(now, writes) && !g.checkLimits(now, writes) {
		return false
	}
	for _, data := range writes {
		if applied := g.findLimit(now, data); applied != nil {
			applied.admitWrite(now)
		}
	}
	return true
}

func (g *Gate) hasSharedWrite(now time.Time, writes [][]byte) bool {
	return slices.ContainsFunc(writes, func(data []byte) bool { return g.findLimit(now, data) == &g.shared })
}

// checkLimits admits or refuses a request whole, because a client puts the writes of many accounts in one. The shared limit decides if it
// applies to any of writes: in an overload, most large requests have a key with credit of its own. Otherwise any write that could be admitted alone admits all.
func (g *Gate) checkLimits(now time.Time, writes [][]byte) bool {
	isAdmitted := g.shared.hasRoom(now)
	if !g.hasSharedWrite(now, writes) {
		isAdmitted = len(writes) == 0 || slices.ContainsFunc(writes, func(data []byte) bool {
			applied := g.findLimit(now, data)
			return applied == nil || applied.hasRoom(now)
		})
	}
	if !isAdmitted {
		// Ending while the demand exceeds the credit would let the whole overload in at once.
		for _, data := range writes {
			g.prolong(now, g.findLimit(now, data))
		}
	}
	return isAdmitted
}

// AddResults records that encoded writes which the Gate admitted have been executed, or dropped as late.
func (g *Gate) AddResults(now time.Time, writes [][]byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !now.Before(g.lastEnd) {
		return
	}
	for _, data := range writes {
		if applied := g.findLimit(now, data); applied != nil {
			applied.credit = min(applied.credit+applied.getResultCredit(now), maxCredit)
		}
	}
}
