package certifier_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/replication/relay/relaytest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

const blockInterval = 200 * time.Millisecond

// simulation runs a Core on each replica of a simulated network. It stands in for consensus by
// giving every running replica the same chain of blocks. It fails the test when a replica signs a
// header before its record is durable, or signs two headers at one height.
type simulation struct {
	*relaytest.Network
	t *testing.T
	// epochs[e] signs the headers of epoch e. A replica has the same key in each.
	epochs   []*certificatetest.Voters
	replicas []*simulatedReplica
	leader   uint32
	// headers[h-1] is the committed header at height h.
	headers []certificate.Header
}

type simulatedReplica struct {
	certifier.Scheme
	simulation *simulation
	id         uint32
	core       *certifier.Core
	record     certifier.Record
	signed     map[uint64]certificate.Hash
	last       certificate.Header
	flushAt    time.Time

	// Faults. From divergeAt on, unless it is 0, the replica computes wrong state roots.
	executionDelay, diskDelay time.Duration
	divergeAt                 uint64

	// Observations.
	certified                    []*certificate.Certificate
	certifiedAt                  time.Time
	warningCount, aggregateCount int
	err                          error
}

// newSimulation uses real signatures unless the cluster is large. Replica 0 leads.
func newSimulation(t *testing.T, replicaCount, voterCount int, seed uint64) *simulation {
	s := &simulation{Network: relaytest.New(t, replicaCount, seed), t: t}
	s.epochs = append(s.epochs, certificatetest.NewVoters(t, 0, voterCount))
	keys := s.epochs[0].Keys
	if replicaCount > voterCount {
		keys = certificatetest.NewVoters(t, 0, replicaCount).Keys
	}
	unchecked := s.epochs[0].NewUncheckedScheme()
	for id, key := range keys {
		replica := &simulatedReplica{Scheme: unchecked, simulation: s, id: uint32(id), signed: make(map[uint64]certificate.Hash), diskDelay: time.Millisecond}
		if replicaCount <= 16 {
			replica.Scheme = certifier.NewScheme(key)
		}
		s.replicas = append(s.replicas, replica)
		replica.startCore()
	}
	s.Deliver = func(message relay.Message) {
		s.replicas[message.To].update(func(core *certifier.Core) { core.Receive(s.Now, message) })
	}
	return s
}

func (r *simulatedReplica) SignShare(header *certificate.Header, position int) certificate.Aggregate {
	if previous, found := r.signed[header.Height]; (found && previous != header.Hash()) || header.Height > r.record.Height {
		r.simulation.t.Fatalf("replica %d signs height %d with record %+v; it signed %x there before", r.id, header.Height, r.record, previous)
	}
	r.signed[header.Height] = header.Hash()
	return r.Scheme.SignShare(header, position)
}

func (r *simulatedReplica) VerifyAggregate(set *certificate.SignerSet, header *certificate.Header, aggregate certificate.Aggregate) error {
	r.aggregateCount++
	return r.Scheme.VerifyAggregate(set, header, aggregate)
}

// startCore starts from the durable record and executes the whole chain again.
func (r *simulatedReplica) startCore() {
	s := r.simulation
	r.core = certifier.NewCore(certifier.CoreConfig{
		Self: r.id, Scheme: r, SignerSet: s.epochs[0].Set, Record: r.record,
		FindNextHop: func(leader uint32) uint32 { return s.Replicas[r.id].Router.FindNextHop(s.Now, leader) },
	})
	r.last, r.certified, r.err = certificate.Header{}, nil, nil
	r.core.SetLeader(s.leader)
	r.core.EnableSigning()
	r.executeUpTo(uint64(len(s.headers)))
}

func (r *simulatedReplica) executeUpTo(height uint64) {
	for r.core != nil && r.last.Height < height {
		header := r.simulation.headers[r.last.Height]
		if r.divergeAt != 0 && header.Height >= r.divergeAt {
			header.StateRoot[31] = 1
		}
		if header.Height > 1 {
			header.PreviousHash = r.last.Hash()
		}
		r.last = header
		r.update(func(core *certifier.Core) { core.Executed(header, r.simulation.findNextSet(&header), false) })
	}
}

// update applies input to a running core and carries out its output.
func (r *simulatedReplica) update(input func(*certifier.Core)) {
	s, core := r.simulation, r.core
	if core == nil {
		return
	}
	input(core)
	output, err := core.Flush(s.Now)
	if r.err = err; err != nil {
		return
	}
	if output.Record != nil {
		s.Schedule(s.Now.Add(r.diskDelay), func() {
			if r.core == core {
				r.record = *output.Record
				r.update((*certifier.Core).Persisted)
			}
		})
	}
	s.Send(r.id, output.Messages...)
	for _, received := range output.Certificates {
		if received.Header != s.headers[received.Header.Height-1] || received.Header.Height <= r.getCertifiedHeight() || received.Header.Height > r.last.Height {
			s.t.Fatalf("replica %d outputs a wrong, repeated or unexecuted header: %+v", r.id, received.Header)
		}
		r.certified, r.certifiedAt = append(r.certified, received), s.Now
	}
	r.warningCount += len(output.Warnings)
	if deadline := output.Deadline; !deadline.IsZero() && (!r.flushAt.After(s.Now) || deadline.Before(r.flushAt)) {
		r.flushAt = deadline
		s.Schedule(deadline, func() {
			if r.flushAt.Equal(deadline) {
				r.update(func(*certifier.Core) {})
			}
		})
	}
}

func (r *simulatedReplica) getCertifiedHeight() uint64 {
	if len(r.certified) == 0 {
		return 0
	}
	return r.certified[len(r.certified)-1].Header.Height
}

func (s *simulation) findNextSet(header *certificate.Header) *certificate.SignerSet {
	return s.epochs[slices.IndexFunc(s.epochs, func(voters *certificatetest.Voters) bool { return voters.Set.Hash() == header.NextSignerSetHash })].Set
}

// commitBlocks commits count blocks at blockInterval. They name the last element of s.epochs as
// the next signer set. Each replica executes a block within 20 ms, plus its executionDelay.
func (s *simulation) commitBlocks(count int) {
	for range count {
		header := certificate.Header{Height: uint64(len(s.headers) + 1), Timestamp: s.Now.UnixMicro(), NextSignerSetHash: s.epochs[len(s.epochs)-1].Set.Hash()}
		binary.BigEndian.PutUint64(header.StateRoot[:], header.Height)
		if len(s.headers) > 0 {
			previous := &s.headers[len(s.headers)-1]
			header.Epoch, header.PreviousHash = s.findNextSet(previous).Epoch(), previous.Hash()
		}
		s.headers = append(s.headers, header)
		for _, replica := range s.replicas {
			delay := replica.executionDelay + time.Duration(s.Random.Int64N(int64(20*time.Millisecond)))
			s.Schedule(s.Now.Add(delay), func() { replica.executeUpTo(header.Height) })
		}
		s.RunFor(blockInterval)
	}
}

func (s *simulation) setLeader(leader uint32) {
	s.leader = leader
	for _, replica := range s.replicas {
		replica.update(func(core *certifier.Core) { core.SetLeader(leader) })
	}
}

func (s *simulation) stopReplica(id uint32) {
	s.Stop(id)
	s.replicas[id].core = nil
}

func (s *simulation) restartReplica(id uint32) {
	s.Start(id)
	s.replicas[id].startCore()
}

// expectNewestCertified expects a certificate of the newest header on each running replica, except
// those listed.
func (s *simulation) expectNewestCertified(except ...uint32) {
	s.t.Helper()
	for _, replica := range s.replicas {
		if replica.core != nil && !slices.Contains(except, replica.id) && replica.getCertifiedHeight() != uint64(len(s.headers)) {
			s.t.Fatalf("replica %d has certified height %d and error %v, expected height %d", replica.id, replica.getCertifiedHeight(), replica.err, len(s.headers))
		}
	}
}
