// Package certifier turns the headers that a replica executes into quorum certificates.
//
// A voter records a header durably, signs it, and sends the signature to its parent in the relay
// tree of the leader. Each relay verifies and forwards the sum of its children's signatures. The
// replica that reaches a quorum, normally the leader, sends the certificate to all replicas.
//
// Core is the protocol without I/O. Certifier runs a Core with a clock and a record file.
package certifier

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

const (
	// maxUncertifiedHeights bounds the executed headers that wait for a certificate, and the
	// certificates that wait for execution. The lowest heights are dropped.
	maxUncertifiedHeights = 4096
	// maxUnknownEpochCertificates bounds the certificates that cannot be verified yet.
	maxUnknownEpochCertificates = 64
)

// ErrDiverged is wrapped by the error of a replica whose header differs from a certified one. Its
// state is wrong, and it must stop.
var ErrDiverged = errors.New("state diverged from the certified state")

// emptyNonceRoot is the NonceRoot of a block without nonces.
var emptyNonceRoot = api.NewNonceSet(nil).Root()

// CoreConfig configures a Core.
type CoreConfig struct {
	ClusterID certificate.ClusterID
	Self      uint32
	Scheme    Scheme
	// SignerSet signs the first header that will be passed to Executed.
	SignerSet *certificate.SignerSet
	// Record is the last Output.Record that became durable, or zero.
	Record Record
	// FindNextHop returns this replica's parent in the relay tree of a leader.
	FindNextHop func(leader uint32) uint32
}

// Output is the work that a Core asks for.
type Output struct {
	// Record, unless nil, must be made durable and then reported with Persisted.
	Record   *Record
	Messages []relay.Message
	// Certificates are verified, are in ascending order of height, and certify exactly headers that
	// were passed to Executed. Heights may be skipped.
	Certificates []*certificate.Certificate
	// QuorumCertificate, unless nil, is a new highest verified certificate, whose header this replica need not have executed.
	QuorumCertificate *certificate.Certificate
	// Warnings describe invalid messages, which were ignored.
	Warnings []error
	// Deadline is the latest time for the next call of Flush. It is zero when there is no timer.
	Deadline time.Time
}

// Core is one replica's part of the protocol, voting or not. It is deterministic, does no I/O and
// reads no clock. It is not safe for concurrent use. Call Flush after any other method, and at
// Output.Deadline.
type Core struct {
	config CoreConfig
	// sets holds the signer sets of the current epoch and of the one before it.
	sets []*certificate.SignerSet
	// last is the newest executed header, or nil.
	last *executedHeader
	// executed holds the headers above the last certificate output, at consecutive heights.
	executed []*executedHeader
	// early holds verified certificates above last, in ascending order of height.
	early []*certificate.Certificate
	// unknownEpoch holds certificates whose signer set this replica has not reached.
	unknownEpoch []*certificate.Certificate
	// certifiedHeight is the highest height of a verified certificate, and outputHeight the highest
	// in an Output.
	certifiedHeight, outputHeight uint64
	// required is the highest argument of RequireHeader, or zero.
	required certificate.Header

	leader    uint32
	hasLeader bool
	voter     voter
	collector collector

	output Output
	// err is permanent.
	err error
}

type executedHeader struct {
	header certificate.Header
	hash   certificate.Hash
	// isSignable is false for a header that this voter only verifies and relays.
	isSignable bool
}

// checkEquals returns an error that wraps ErrDiverged unless e is the certified header of its height.
func (e *executedHeader) checkEquals(certified *certificate.Header) error {
	if e.header == *certified {
		return nil
	}
	return fmt.Errorf("%w at height %d: this replica has state root %x in header %x, the quorum certified state root %x in header %x",
		ErrDiverged, certified.Height, e.header.StateRoot, e.hash, certified.StateRoot, certified.Hash())
}

// NewCore returns a core that relays and verifies, and signs only after EnableSigning.
func NewCore(config CoreConfig) *Core {
	return &Core{
		config:    config,
		sets:      []*certificate.SignerSet{config.SignerSet},
		voter:     voter{record: config.Record},
		collector: collector{children: make(map[uint32]time.Time), suspects: make(map[uint32]bool)},
	}
}

// SetLeader names the replica that collects signatures. Keep the last leader during an election.
func (c *Core) SetLeader(leader uint32) {
	if !c.hasLeader || c.leader != leader {
		c.leader, c.hasLeader, c.voter.nextResend = leader, true, time.Time{}
	}
}

// RequireHeader takes a header whose certificate the caller has verified, above the last executed one. The voter signs none of the
// headers below it that follow, and the core fails unless the one at its height equals it. So the blocks up to it need no other check.
func (c *Core) RequireHeader(certified certificate.Header) {
	if certified.Height > c.required.Height {
		c.required = certified
	}
}

// Executed reports the header of a committed block that this replica executed. Headers must be
// consecutive. The next set is the one that header.NextSignerSetHash names.
//
// isLate is consensus.Block.IsLate. A client takes the timestamp of the header that holds its nonce as the
// time at which it sent the nonce, so a voter signs no late header that holds nonces.
func (c *Core) Executed(header certificate.Header, next *certificate.SignerSet, isLate bool) {
	if err := c.checkSuccessor(&header, next); err != nil {
		c.fail(err)
		return
	}
	c.last = &executedHeader{header: header, hash: header.Hash(), isSignable: header.Height >= c.required.Height && (!isLate || header.NonceRoot == emptyNonceRoot)}
	if header.Height == c.required.Height {
		c.fail(c.last.checkEquals(&c.required))
	}
	c.executed = appendBounded(c.executed, c.last, maxUncertifiedHeights)
	c.voter.compareWithRecord(c.last)
	for len(c.early) > 0 && c.early[0].Header.Height <= header.Height {
		c.matchCertificate(c.early[0])
		c.early = c.early[1:]
	}
	if current := c.sets[len(c.sets)-1]; next.Epoch() != current.Epoch() {
		c.sets = []*certificate.SignerSet{current, next}
		waiting := c.unknownEpoch
		c.unknownEpoch = nil
		for _, received := range waiting {
			c.warn(c.receiveCertificate(received))
		}
	}
}

func (c *Core) checkSuccessor(header *certificate.Header, next *certificate.SignerSet) error {
	current := c.sets[len(c.sets)-1]
	switch {
	case header.ClusterID != c.config.ClusterID || header.Epoch != current.Epoch():
		return fmt.Errorf("executed header has cluster id %s and epoch %d, expected %s and %d", header.ClusterID, header.Epoch, c.config.ClusterID, current.Epoch())
	case c.last != nil && (header.Height != c.last.header.Height+1 || header.PreviousHash != c.last.hash):
		return fmt.Errorf("executed header at height %d does not extend the one at height %d", header.Height, c.last.header.Height)
	case next.Hash() != header.NextSignerSetHash || (next.Hash() != current.Hash() && next.Epoch() != current.Epoch()+1):
		return fmt.Errorf("signer set of epoch %d is not the next set of the header at height %d", next.Epoch(), header.Height)
	}
	return nil
}

// Receive processes a message of relay.ChannelCertifier.
func (c *Core) Receive(now time.Time, message relay.Message) {
	decoded, err := decodeMessage(message.Payload)
	switch {
	case err != nil:
	case decoded.kind == kindCertificate:
		previousHeight := c.certifiedHeight
		err = c.receiveCertificate(decoded.certificate)
		// A relay has reached the quorum. In a partial partition, only the leader has routes to all replicas.
		if c.hasLeader && c.leader == c.config.Self && c.certifiedHeight > previousHeight {
			c.send(relay.Everyone, message.Payload)
		}
	default:
		c.receiveAggregate(now, source{message.From, decoded.kind, decoded.origin}, &decoded.header, decoded.aggregate)
		if !c.hasLeader || c.leader != decoded.leader || c.findSet(decoded.header.Epoch) == nil {
			c.output.Messages = append(c.output.Messages, PassOn(c.config.Self, message)...)
		}
	}
	if err != nil {
		c.warn(fmt.Errorf("message from replica %d: %w", message.From, err))
	}
}

// Flush returns everything that is due. After an error the core outputs nothing more.
func (c *Core) Flush(now time.Time) (Output, error) {
	if c.err == nil {
		c.flushVoter(now)
		c.flushRounds(now)
	}
	output := c.output
	c.output = Output{}
	if c.err != nil {
		return Output{}, c.err
	}
	return output, nil
}

func (c *Core) receiveCertificate(received *certificate.Certificate) error {
	header := &received.Header
	if _, known := c.searchEarly(header.Height); known || header.Height <= c.outputHeight || header.Epoch < c.sets[0].Epoch() {
		return nil
	}
	set := c.findSet(header.Epoch)
	if set == nil {
		c.unknownEpoch = appendBounded(c.unknownEpoch, received, maxUnknownEpochCertificates)
		return nil
	}
	if err := c.config.Scheme.Verify(set, c.config.ClusterID, received); err != nil {
		return err
	}
	c.acceptCertificate(received)
	return nil
}

// acceptCertificate takes a verified certificate.
func (c *Core) acceptCertificate(verified *certificate.Certificate) {
	height := verified.Header.Height
	if height > c.certifiedHeight {
		c.certifiedHeight, c.voter.waitingSince = height, time.Time{}
		c.output.QuorumCertificate = verified
	}
	if c.last != nil && height <= c.last.header.Height {
		c.matchCertificate(verified)
		return
	}
	index, _ := c.searchEarly(height)
	c.early = slices.Insert(c.early, index, verified)
	c.early = c.early[max(0, len(c.early)-maxUncertifiedHeights):]
}

// matchCertificate compares a verified certificate with the executed header at its height, if that
// is still kept. A header commits to all earlier ones, so a skipped height hides no divergence.
func (c *Core) matchCertificate(verified *certificate.Certificate) {
	certified := &verified.Header
	index := slices.IndexFunc(c.executed, func(e *executedHeader) bool { return e.header.Height == certified.Height })
	if index < 0 {
		return
	}
	if err := c.executed[index].checkEquals(certified); err != nil {
		c.fail(err)
		return
	}
	c.executed, c.outputHeight = c.executed[index+1:], certified.Height
	c.output.Certificates = append(c.output.Certificates, verified)
}

func (c *Core) searchEarly(height uint64) (int, bool) {
	return slices.BinarySearchFunc(c.early, height, func(early *certificate.Certificate, height uint64) int {
		return cmp.Compare(early.Header.Height, height)
	})
}

// findSet returns nil if the set of the epoch is not known.
func (c *Core) findSet(epoch uint64) *certificate.SignerSet {
	for _, set := range c.sets {
		if set.Epoch() == epoch {
			return set
		}
	}
	return nil
}

func (c *Core) send(to uint32, payload []byte) {
	c.output.Messages = append(c.output.Messages, relay.Message{From: c.config.Self, To: to, Channel: relay.ChannelCertifier, Payload: payload})
}

func (c *Core) scheduleFlush(deadline time.Time) {
	if c.output.Deadline.IsZero() || deadline.Before(c.output.Deadline) {
		c.output.Deadline = deadline
	}
}

func (c *Core) warn(err error) {
	if err != nil {
		c.output.Warnings = append(c.output.Warnings, err)
	}
}

func (c *Core) fail(err error) { c.err = cmp.Or(c.err, err) }

// appendBounded appends item and drops the oldest items beyond limit.
func appendBounded[T any](items []T, item T, limit int) []T {
	return append(items[max(0, len(items)+1-limit):], item)
}
