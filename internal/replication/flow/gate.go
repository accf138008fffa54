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
	// maxCredit bounds what a long, slight overload can save for a sudden one.
	maxCredit = 2 * MaxBlockWriteCount
	// probeInterval is how often a limit admits a request without credit, which may be its only way to gain any.
	probeInterval = 500 * time.Millisecond
)

// Gate repeats the leader's refusals at a replica, before the signature checks that would take the cores
// from execution. It needs no estimate of the capacity or of the number of replicas.
//
// A refusal starts a limit: for its account's key if it IsAccountOnly, and otherwise one that is shared by all
// keys without their own. A limit ends when neither it nor the leader has refused a write for overloadPeriod.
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
	end, lastAdmission time.Time
	// credit is the number of writes that may be admitted. A request is admitted whole while any is left.
	credit float64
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
	prolonged.end, g.lastEnd = now.Add(overloadPeriod), now.Add(overloadPeriod)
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

// MayAdmit reports whether Admit would accept a request whose signatures have not been checked. It spends no
// credit, because anyone can put any account's name into a write.
func (g *Gate) MayAdmit(now time.Time, writes [][]byte) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !now.Before(g.lastEnd) || g.checkLimits(now, writes)
}

// Admit reports whether a request of encoded writes, which their accounts have signed, may be forwarded.
func (g *Gate) Admit(now time.Time, writes [][]byte) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !now.Before(g.lastEnd) {
		return true
	}
	if !g.checkLimits(now, writes) {
		return false
	}
	for _, data := range writes {
		switch applied := g.findLimit(now, data); {
		case applied == nil:
		case now.Sub(applied.lastAdmission) >= probeInterval:
			applied.credit, applied.lastAdmission = max(applied.credit, 0)-1, now
		default:
			applied.credit, applied.lastAdmission = applied.credit-1, now
		}
	}
	return true
}

// checkLimits reports whether any of writes could be admitted alone. That admits all, because a client puts
// the writes of many accounts in one request.
func (g *Gate) checkLimits(now time.Time, writes [][]byte) bool {
	isAdmitted := len(writes) == 0 || slices.ContainsFunc(writes, func(data []byte) bool {
		applied := g.findLimit(now, data)
		return applied == nil || applied.credit > 0 || now.Sub(applied.lastAdmission) >= probeInterval
	})
	if !isAdmitted {
		// Ending while the demand exceeds the credit would let the whole overload in at once.
		for _, data := range writes {
			g.prolong(now, g.findLimit(now, data))
		}
	}
	return isAdmitted
}

// AddResults records that encoded writes which the Gate admitted have been executed.
func (g *Gate) AddResults(now time.Time, writes [][]byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !now.Before(g.lastEnd) {
		return
	}
	for _, data := range writes {
		if applied := g.findLimit(now, data); applied != nil {
			applied.credit = min(applied.credit+creditPerResult, maxCredit)
		}
	}
}
