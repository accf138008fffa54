package certifier

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	// A relay waits minForwardDelay for its missing children before it forwards a sum. Each forward
	// costs a pairing check, so the delay doubles with each one up to maxForwardDelay.
	minForwardDelay = 15 * time.Millisecond
	maxForwardDelay = 60 * time.Millisecond
	// childLifetime is the time for which a relay expects more signatures from a sender.
	childLifetime = 1500 * time.Millisecond
	// roundLifetime is the time after its last contribution for which a round is kept.
	roundLifetime = 10 * time.Second
	maxRounds     = 256
)

// errConflictingHeaders is only reported: without a certificate, no replica knows which header is wrong.
var errConflictingHeaders = errors.New("voters have sent different headers")

// collector adds up the signatures of this replica's subtree.
type collector struct {
	// rounds is in order of creation.
	rounds []*round
	// children holds the end of the lifetime of each sender of kindSubtree, this replica included.
	children map[uint32]time.Time
	// suspects sent an invalid signature last. Theirs are checked on arrival, so that a faulty
	// replica costs one check per header and not a search.
	suspects map[uint32]bool
}

// source identifies a series of contributions, of which each replaces the one before.
type source struct {
	replica uint32
	kind    messageKind
	// origin tells apart the senders whose sums replica has passed on.
	origin uint32
}

type contribution struct {
	source      source
	aggregate   certificate.Aggregate
	signerCount int
	verified    bool
}

// round holds the signatures of one header.
type round struct {
	header        certificate.Header
	set           *certificate.SignerSet
	contributions map[source]*contribution
	updatedAt     time.Time
	// changed means that a contribution arrived since the last check for a quorum.
	changed bool
	// forwardAt is when the contributions that the parent lacks are due, or zero if there are none.
	forwardAt    time.Time
	forwardDelay time.Duration
	// The last sum that was forwarded toward leader had forwardedCount signers.
	leader         uint32
	forwardedCount int
}

func (c *Core) receiveAggregate(now time.Time, from source, header *certificate.Header, aggregate certificate.Aggregate) {
	if from.kind == kindSubtree {
		c.collector.children[from.replica] = now.Add(childLifetime)
	}
	set := c.findSet(header.Epoch)
	if set == nil || header.ClusterID != c.config.ClusterID || header.Height <= c.certifiedHeight {
		return
	}
	r := c.ensureRound(header, set)
	r.updatedAt = now
	added := &contribution{source: from, aggregate: aggregate, signerCount: aggregate.Signers.Count()}
	if previous := r.contributions[from]; previous != nil && previous.signerCount >= added.signerCount {
		return
	}
	r.contributions[from] = added
	if c.collector.suspects[from.replica] && !c.verifyContributions(r, []*contribution{added}) {
		return
	}
	r.changed = true
	if r.forwardAt.IsZero() {
		r.forwardAt = now.Add(r.forwardDelay)
	}
}

func (c *Core) ensureRound(header *certificate.Header, set *certificate.SignerSet) *round {
	for _, r := range slices.Backward(c.collector.rounds) {
		if r.header == *header {
			return r
		}
	}
	if index := slices.IndexFunc(c.collector.rounds, func(r *round) bool { return r.header.Height == header.Height }); index >= 0 {
		c.warn(fmt.Errorf("%w: height %d has the state roots %x and %x", errConflictingHeaders, header.Height, c.collector.rounds[index].header.StateRoot, header.StateRoot))
	}
	created := &round{header: *header, set: set, contributions: make(map[source]*contribution), forwardDelay: minForwardDelay}
	c.collector.rounds = appendBounded(c.collector.rounds, created, maxRounds)
	return created
}

func (c *Core) flushRounds(now time.Time) {
	for _, r := range c.collector.rounds {
		if r.changed && r.header.Height > c.certifiedHeight {
			r.changed = false
			c.certifyRound(r)
		}
	}
	c.collector.rounds = slices.DeleteFunc(c.collector.rounds, func(r *round) bool {
		return r.header.Height <= c.certifiedHeight || now.Sub(r.updatedAt) > roundLifetime
	})
	if len(c.collector.rounds) == 0 || !c.hasLeader || c.leader == c.config.Self {
		return
	}
	maps.DeleteFunc(c.collector.children, func(_ uint32, expiry time.Time) bool { return now.After(expiry) })
	for _, r := range c.collector.rounds {
		c.forwardRound(now, r)
	}
}

// certifyRound sends the round's certificate to all replicas, if the round has a quorum.
func (c *Core) certifyRound(r *round) {
	if sum, ok := c.sumContributions(r, r.set.Quorum()); ok {
		formed := sum.Certify(r.header)
		c.send(relay.Everyone, (&message{kind: kindCertificate, certificate: formed}).encode())
		c.acceptCertificate(formed)
	}
}

// forwardRound sends the round's sum to the parent when all children have contributed, or at forwardAt.
// A new leader gets it again. A sum that is lost is not repeated: the next header covers this one, and voters repeat their newest share.
func (c *Core) forwardRound(now time.Time, r *round) {
	if r.forwardedCount > 0 && r.leader != c.leader {
		r.forwardedCount, r.forwardAt = 0, now
	}
	if r.leader = c.leader; r.forwardAt.IsZero() {
		return
	}
	if now.Before(r.forwardAt) && !c.hasAllChildren(r) {
		c.scheduleFlush(r.forwardAt)
		return
	}
	r.forwardAt, r.forwardDelay = time.Time{}, min(2*r.forwardDelay, maxForwardDelay)
	if sum, ok := c.sumContributions(r, r.forwardedCount+1); ok {
		r.forwardedCount = sum.Signers.Count()
		c.send(c.config.FindNextHop(c.leader), (&message{kind: kindSubtree, leader: c.leader, header: r.header, aggregate: sum}).encode())
	}
}

func (c *Core) hasAllChildren(r *round) bool {
	for child := range c.collector.children {
		if r.contributions[source{replica: child, kind: kindSubtree}] == nil && !c.collector.suspects[child] {
			return false
		}
	}
	return true
}

// sumContributions returns a verified sum of at least minimum signers, if the round has one.
func (c *Core) sumContributions(r *round, minimum int) (certificate.Aggregate, bool) {
	for {
		selected := r.selectDisjoint(minimum)
		if selected == nil {
			return certificate.Aggregate{}, false
		}
		// A leaf leaves the check of its share to its parent. A relay checks its own share with the
		// others at no extra cost, so that a fault in its signing does not spoil its subtree's sum.
		isLeaf := len(selected) == 1 && selected[0].source.replica == c.config.Self
		if isLeaf || c.verifyContributions(r, selected) {
			return combineContributions(selected), true
		}
	}
}

// selectDisjoint returns contributions that share no signer, largest first, or nil if they have
// fewer than minimum signers. Contributions overlap after a change of route.
func (r *round) selectDisjoint(minimum int) []*contribution {
	upperBound := 0
	for _, candidate := range r.contributions {
		upperBound += candidate.signerCount
	}
	if upperBound < minimum {
		return nil
	}
	var selected []*contribution
	var signers certificate.Bitmap
	for _, candidate := range slices.SortedFunc(maps.Values(r.contributions), func(a, b *contribution) int {
		return cmp.Or(cmp.Compare(b.signerCount, a.signerCount), cmp.Compare(a.source.replica, b.source.replica),
			cmp.Compare(a.source.kind, b.source.kind), cmp.Compare(a.source.origin, b.source.origin))
	}) {
		if !signers.Overlaps(candidate.aggregate.Signers) {
			selected = append(selected, candidate)
			for position := range candidate.aggregate.Signers.All() {
				signers.Add(position)
			}
		}
	}
	if signers.Count() < minimum {
		return nil
	}
	return selected
}

// verifyContributions reports whether the sum of disjoint contributions is valid. If it is not, it
// finds at least one invalid contribution by bisection and removes it from the round.
//
// A valid sum says nothing about its terms, because two errors can cancel. So only a contribution
// that was checked alone is marked as verified.
func (c *Core) verifyContributions(r *round, contributions []*contribution) bool {
	unverified := slices.DeleteFunc(slices.Clone(contributions), func(candidate *contribution) bool { return candidate.verified })
	if len(unverified) == 0 {
		return true
	}
	err := c.config.Scheme.VerifyAggregate(r.set, &r.header, combineContributions(unverified))
	switch single := unverified[0]; {
	case len(unverified) > 1 && err != nil:
		left := c.verifyContributions(r, unverified[:len(unverified)/2])
		right := c.verifyContributions(r, unverified[len(unverified)/2:])
		if left && right {
			// Valid halves have an invalid sum only if the signers' keys add up to the identity.
			delete(r.contributions, single.source)
		}
	case len(unverified) > 1:
	case err != nil:
		delete(r.contributions, single.source)
		c.collector.suspects[single.source.replica] = true
		c.warn(fmt.Errorf("signature from replica %d: %w", single.source.replica, err))
	default:
		single.verified = true
		delete(c.collector.suspects, single.source.replica)
	}
	return err == nil
}

func combineContributions(contributions []*contribution) certificate.Aggregate {
	parts := make([]certificate.Aggregate, len(contributions))
	for index, part := range contributions {
		parts[index] = part.aggregate
	}
	return certificate.Combine(parts)
}
