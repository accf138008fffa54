package certifier

import (
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	// maxSignedPerRecord is the number of headers signed after one write of the record. Voters with
	// slow disks record different heights, and a certificate needs a height that a quorum signs.
	maxSignedPerRecord = 16
	// stallTimeout is the time without a certificate after which a voter also sends its signatures
	// to the leader unaggregated. Single shares cannot overlap, and need no relay to add them.
	stallTimeout = time.Second
	// directPeriod is the time after a stall for which new signatures are still sent that way, so that
	// relays that keep spoiling their sums delay only an occasional certificate.
	directPeriod = 5 * time.Second
	// resendInterval is the period at which a stalled voter repeats its newest signature.
	resendInterval = 500 * time.Millisecond
)

// voter decides which headers to sign. Invariant: a header is signed only if it is the header of a
// durable Record or an ancestor of it, at FirstHeight or above.
type voter struct {
	enabled bool
	// record is durable. extendsRecord means that the executed headers include its header.
	record        Record
	extendsRecord bool
	// persisting is the record that is being written, or nil.
	persisting   *Record
	signedHeight uint64
	// newest is the newest own signature, as a message of kindShare.
	newest *message
	// waitingSince is when the voter began to wait for a certificate, or zero.
	waitingSince            time.Time
	nextResend, directUntil time.Time
}

// EnableSigning lets a voter sign, starting with the newest headers that have no certificate.
func (c *Core) EnableSigning() { c.voter.enabled = true }

// Persisted reports that the last Output.Record is durable.
func (c *Core) Persisted() {
	v := &c.voter
	v.record, v.persisting, v.extendsRecord = *v.persisting, nil, true
}

// compareWithRecord recognizes the recorded header while a restarted replica executes its log again.
func (v *voter) compareWithRecord(executed *executedHeader) {
	if executed.hash == v.record.HeaderHash {
		v.extendsRecord = true
	}
}

func (c *Core) flushVoter(now time.Time) {
	v := &c.voter
	if !v.enabled || c.last == nil {
		return
	}
	if v.extendsRecord && v.signedHeight < v.record.Height {
		for _, executed := range c.executed {
			height := executed.header.Height
			if executed.isSignable && height > max(v.signedHeight, c.certifiedHeight) && height >= v.record.FirstHeight &&
				height <= v.record.Height && v.record.Height-height < maxSignedPerRecord {
				c.signHeader(now, &executed.header)
			}
		}
		v.signedHeight = v.record.Height
	}
	if height := c.last.header.Height; v.persisting == nil && height > max(v.record.Height, c.certifiedHeight) && c.isSigner(c.last.header.Epoch) {
		v.persisting = &Record{FirstHeight: v.record.FirstHeight, Height: height, HeaderHash: c.last.hash}
		if !v.extendsRecord {
			v.persisting.FirstHeight = v.record.Height + 1
		}
		c.output.Record = v.persisting
	}
	c.resendIfStalled(now)
}

func (c *Core) findOwnPosition(epoch uint64) (position int, found bool) {
	if set := c.findSet(epoch); set != nil {
		position, found = set.FindPosition(c.config.Self)
	}
	return position, found
}

func (c *Core) isSigner(epoch uint64) bool {
	_, found := c.findOwnPosition(epoch)
	return found
}

func (c *Core) signHeader(now time.Time, header *certificate.Header) {
	position, found := c.findOwnPosition(header.Epoch)
	if !found {
		return
	}
	v := &c.voter
	v.newest = &message{kind: kindShare, origin: c.config.Self, header: *header, aggregate: c.config.Scheme.SignShare(header, position)}
	c.receiveAggregate(now, source{replica: c.config.Self, kind: kindSubtree}, header, v.newest.aggregate)
	if now.Before(v.directUntil) {
		c.sendNewestShare(now)
	}
}

func (c *Core) resendIfStalled(now time.Time) {
	v := &c.voter
	if v.newest == nil || v.newest.header.Height <= c.certifiedHeight {
		return
	}
	if v.waitingSince.IsZero() {
		v.waitingSince = now
	}
	if stalledAt := v.waitingSince.Add(stallTimeout); now.Before(stalledAt) {
		c.scheduleFlush(stalledAt)
		return
	}
	v.directUntil = now.Add(directPeriod)
	if !now.Before(v.nextResend) {
		c.sendNewestShare(now)
	}
	c.scheduleFlush(v.nextResend)
}

func (c *Core) sendNewestShare(now time.Time) {
	v := &c.voter
	v.nextResend = now.Add(resendInterval)
	switch {
	case !c.isSigner(c.sets[len(c.sets)-1].Epoch()):
		// A removed voter hears no leader, and the last header of its epoch may need its signature.
		c.send(relay.Everyone, v.newest.encode())
	case !c.hasLeader:
	case c.leader == c.config.Self:
		// The round may have expired.
		c.receiveAggregate(now, source{replica: c.config.Self, kind: kindSubtree}, &v.newest.header, v.newest.aggregate)
	default:
		c.send(c.leader, v.newest.encode())
	}
}
