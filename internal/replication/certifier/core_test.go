package certifier_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func TestEveryBlockIsCertified(t *testing.T) {
	for _, size := range []struct{ replicas, voters int }{{1, 1}, {2, 2}, {4, 4}, {6, 1}, {16, 16}, {60, 60}, {200, 60}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, size.replicas, size.voters, 1)
			s.commitBlocks(10)
			for _, replica := range s.replicas {
				if len(replica.certified) != 10 || replica.warningCount > 0 {
					t.Errorf("replica %d has %d certificates and %d warnings, expected 10 and 0", replica.id, len(replica.certified), replica.warningCount)
				}
			}
			logCost(s)
		})
	}
}

func logCost(s *simulation) {
	var delay time.Duration
	var checkCount int
	for _, replica := range s.replicas {
		delay = max(delay, replica.certifiedAt.Sub(s.headers[len(s.headers)-1].Time()))
		checkCount = max(checkCount, replica.aggregateCount)
	}
	s.t.Logf("commit to last certificate: %v; most aggregate checks by one replica: %d in %d blocks", delay, checkCount, len(s.headers))
}

func TestThousandVotersSurviveFailures(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1000, 1000, 2)
	s.ColdDelay = 3 * time.Second
	s.commitBlocks(3)
	s.expectNewestCertified()
	logCost(s)
	// The leader and 299 others fail. Then 199 more do, which leaves exactly a quorum.
	order := s.Random.Perm(998)
	s.stopReplica(0)
	s.setLeader(999)
	for _, failed := range [][]int{order[:299], order[299:498]} {
		for _, id := range failed {
			s.stopReplica(uint32(id + 1))
		}
		s.commitBlocks(6)
		s.expectNewestCertified()
	}
}

// A single block must be certified without the help of later ones, as at the end of an epoch.
func TestLastBlockIsCertifiedAfterAnyMinorityFails(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	for _, count := range []int{4, 24, 60} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(20) {
				s := newSimulation(t, count, count, seed)
				s.commitBlocks(1)
				order := s.Random.Perm(count)
				// The failures come while the signatures are on their way.
				s.Schedule(s.Now.Add(time.Duration(seed)*time.Millisecond), func() {
					for _, id := range order[count/2+1:] {
						s.stopReplica(uint32(id))
					}
					s.setLeader(uint32(order[0]))
				})
				s.commitBlocks(1)
				s.RunFor(2 * time.Second)
				if !slices.ContainsFunc(s.replicas, func(r *simulatedReplica) bool { return r.getCertifiedHeight() == 2 }) {
					t.Fatalf("seed %d: no replica has a certificate of the last block", seed)
				}
				s.commitBlocks(2)
				s.expectNewestCertified()
			}
		})
	}
}

func TestMinorityFormsNoCertificateUntilAllRestart(t *testing.T) {
	s := newSimulation(t, 4, 4, 3)
	s.stopReplica(2)
	s.stopReplica(3)
	s.commitBlocks(30)
	s.RunFor(15 * time.Second)
	if height := s.replicas[0].getCertifiedHeight(); height != 0 {
		t.Fatalf("two of four voters certified height %d", height)
	}
	s.stopReplica(0)
	s.stopReplica(1)
	for id := range uint32(3) {
		s.restartReplica(id)
	}
	s.RunFor(blockInterval)
	s.expectNewestCertified()
}

func TestCertificatesFormUnderPacketLoss(t *testing.T) {
	s := newSimulation(t, 60, 60, 4)
	s.IsLost = func(uint32, *relay.Packet) bool { return s.Random.IntN(10) == 0 }
	for range 10 {
		s.commitBlocks(10)
		for _, replica := range s.replicas {
			if lag := uint64(len(s.headers)) - replica.getCertifiedHeight(); lag >= 10 {
				t.Fatalf("replica %d has no certificate for %d blocks", replica.id, lag)
			}
		}
	}
}

// wrongShares signs another header than the one that it names, and may also skip its checks.
type wrongShares struct {
	certifier.Scheme
	skipsChecks bool
}

func (w wrongShares) VerifyAggregate(set *certificate.SignerSet, header *certificate.Header, aggregate certificate.Aggregate) error {
	if w.skipsChecks {
		return nil
	}
	return w.Scheme.VerifyAggregate(set, header, aggregate)
}

func (w wrongShares) SignShare(header *certificate.Header, position int) certificate.Aggregate {
	other := *header
	other.Timestamp++
	return w.Scheme.SignShare(&other, position)
}

// Replicas 1 to 3 relay for the leader. With seven faulty voters, a quorum needs all the others.
func TestInvalidSharesAreExcluded(t *testing.T) {
	for _, test := range []struct {
		name        string
		faulty      []uint32
		skipsChecks bool
		// settling is the number of blocks that may lack a certificate at first.
		settling int
	}{
		{"seven leaves", []uint32{4, 5, 6, 9, 10, 13, 15}, false, 0},
		{"all relays and four leaves", []uint32{1, 2, 3, 4, 5, 10, 15}, false, 0},
		{"one relay that spoils its sum", []uint32{1}, true, 0},
		{"all relays spoil their sums", []uint32{1, 2, 3, 4, 5, 10, 15}, true, 6},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 16, 16, 5)
			for _, id := range test.faulty {
				s.replicas[id].Scheme = wrongShares{s.replicas[id].Scheme, test.skipsChecks}
			}
			s.commitBlocks(test.settling)
			for range 8 {
				s.commitBlocks(1)
				s.expectNewestCertified()
			}
			for _, formed := range s.replicas[0].certified {
				if err := s.epochs[0].Set.Verify(certificate.ClusterID{}, formed); err != nil {
					t.Error(err)
				}
			}
			if !slices.ContainsFunc(s.replicas, func(r *simulatedReplica) bool { return r.warningCount > 0 }) {
				t.Error("no replica reported an invalid share")
			}
		})
	}
}

func TestInvalidCertificateIsIgnored(t *testing.T) {
	s := newSimulation(t, 4, 4, 6)
	belowQuorum := s.epochs[0].Certify(certificate.Header{Height: 1}, 2, 3)
	s.Send(3, relay.Message{To: relay.Everyone, Payload: belowQuorum.Append([]byte{2})}, relay.Message{To: relay.Everyone})
	s.commitBlocks(1)
	s.expectNewestCertified()
	if count := s.replicas[1].warningCount; count != 2 {
		t.Errorf("%d warnings, expected 2", count)
	}
}

func TestDivergedReplicaStops(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		for _, id := range []uint32{0, 2} {
			s := newSimulation(t, 4, 4, 7)
			s.replicas[id].divergeAt, s.replicas[id].executionDelay = 2, delay
			s.commitBlocks(2)
			s.RunFor(delay)
			if err := s.replicas[id].err; !errors.Is(err, certifier.ErrDiverged) {
				t.Errorf("replica %d with delay %v has error %v, expected ErrDiverged", id, delay, err)
			}
			s.setLeader(1)
			s.commitBlocks(1)
			s.expectNewestCertified(id)
		}
	}
}

// No message arrives, so only RequireHeader tells it of the certificate.
func TestVoterSignsNothingBeforeItMatchesARequiredHeader(t *testing.T) {
	const requiredHeight = 3
	for _, divergeAt := range []uint64{0, 2} {
		s := newSimulation(t, 4, 4, 7)
		replica := s.replicas[3]
		replica.divergeAt, replica.executionDelay = divergeAt, time.Hour
		s.Deliver = func(relay.Message) {}
		s.commitBlocks(requiredHeight + 1)
		headers := s.headers
		replica.core.RequireHeader(headers[requiredHeight-1])
		replica.core.RequireHeader(headers[0])
		for height := range uint64(len(headers)) {
			replica.executeUpTo(height + 1)
			s.RunFor(blockInterval)
		}
		expectedHeights, expectedErr := []uint64{requiredHeight, requiredHeight + 1}, error(nil)
		if divergeAt != 0 {
			expectedHeights, expectedErr = nil, certifier.ErrDiverged
		}
		if heights := slices.Sorted(maps.Keys(replica.signed)); !slices.Equal(heights, expectedHeights) || !errors.Is(replica.err, expectedErr) {
			t.Errorf("with divergeAt %d, the voter signed the heights %v and has the error %v, expected %v and %v", divergeAt, heights, replica.err, expectedHeights, expectedErr)
		}
	}
}

// The simulation fails if replica 1 signs the correct header at a height where it signed a wrong one.
func TestRestartedVoterSignsNoSecondHeader(t *testing.T) {
	s := newSimulation(t, 4, 4, 8)
	s.stopReplica(3)
	s.replicas[1].divergeAt = 2
	s.commitBlocks(4)
	s.replicas[1].divergeAt = 0
	s.restartReplica(1)
	s.RunFor(2 * time.Second)
	if height := s.replicas[0].getCertifiedHeight(); height != 1 {
		t.Fatalf("certified height is %d, expected 1", height)
	}
	s.commitBlocks(1)
	s.expectNewestCertified()
	// Now the record is on the correct chain, whose heights 2 to 4 must stay unsigned.
	s.restartReplica(1)
	s.commitBlocks(1)
	s.expectNewestCertified()
}

func TestVoterWithRolledBackRecordSignsAgain(t *testing.T) {
	s := newSimulation(t, 4, 4, 9)
	s.stopReplica(3)
	s.commitBlocks(2)
	old := s.replicas[1].record
	s.commitBlocks(3)
	for _, record := range []certifier.Record{old, {}} {
		s.replicas[1].record = record
		s.restartReplica(1)
		s.commitBlocks(1)
		s.expectNewestCertified()
	}
}

func TestLaggingReplicaKeepsAdvancing(t *testing.T) {
	s := newSimulation(t, 4, 4, 10)
	s.replicas[2].executionDelay = 3 * time.Second
	s.commitBlocks(25)
	s.expectNewestCertified(2)
	if count := len(s.replicas[2].certified); count != 10 {
		t.Errorf("the lagging replica has %d certificates, expected 10", count)
	}
}

func TestQuorumOfSlowDisksCertifies(t *testing.T) {
	s := newSimulation(t, 4, 4, 11)
	s.stopReplica(3)
	for id, delay := range []time.Duration{450, 700, 330} {
		s.replicas[id].diskDelay = delay * time.Millisecond
	}
	s.commitBlocks(20)
	s.RunFor(1500 * time.Millisecond)
	if count := len(s.replicas[1].certified); count != 20 {
		t.Errorf("%d certificates, expected 20", count)
	}
}

func TestSignerSetChangesByEpoch(t *testing.T) {
	s := newSimulation(t, 6, 4, 12)
	s.replicas[3].executionDelay = time.Second
	for epoch, voterCount := range []int{6, 2} {
		s.commitBlocks(2)
		s.epochs = append(s.epochs, certificatetest.NewVoters(t, uint64(epoch+1), voterCount))
	}
	s.commitBlocks(3)
	s.RunFor(time.Second)
	for _, replica := range s.replicas {
		if len(replica.certified) != 7 {
			t.Fatalf("replica %d has %d certificates, expected 7", replica.id, len(replica.certified))
		}
	}
	set := s.epochs[0].Set
	for _, formed := range s.replicas[3].certified {
		err := set.Verify(certificate.ClusterID{}, formed)
		if next := s.findNextSet(&formed.Header); next.Epoch() != set.Epoch() {
			set, err = set.Advance(certificate.ClusterID{}, certificate.NewTransition(formed, next))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if set.Epoch() != 2 {
		t.Errorf("the chain ends in epoch %d, expected 2", set.Epoch())
	}
}

func TestLeaderReportsADivergenceWithoutAQuorum(t *testing.T) {
	s := newSimulation(t, 4, 4, 7)
	s.replicas[2].divergeAt, s.replicas[3].divergeAt = 2, 2
	s.commitBlocks(3)
	if leader := s.replicas[0]; leader.getCertifiedHeight() != 1 || leader.warningCount == 0 {
		t.Errorf("the leader has certified height %d and %d warnings, expected height 1 and a warning", leader.getCertifiedHeight(), leader.warningCount)
	}
}
