package certificate

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"golang.org/x/sync/errgroup"
)

// MaxSigners is the largest size of a signer set.
const MaxSigners = 4096

const (
	signerSetTag = "proofjoin/signer-set\x00"
	// possessionBatchSize is the number of proofs that share one final exponentiation.
	possessionBatchSize = 32
)

// Signer is one voter's public identity.
type Signer struct {
	// Replica is the voter's replica index.
	Replica   uint32    `json:"replica"`
	PublicKey PublicKey `json:"public_key"`
	// Proof shows that the voter holds the secret key. Without it, a voter could choose a public key
	// that cancels the others in a sum.
	Proof Signature `json:"proof_of_possession"`
}

// SignerSet is the validated set of voters of one epoch. It is immutable.
type SignerSet struct {
	epoch  uint64
	quorum int
	// signers is in ascending order of Replica. A signer's position is its bit in a Bitmap.
	signers []Signer
	points  []bls.G2Affine
	hash    Hash
}

// DefaultQuorum returns the quorum of a cluster that does not choose one: a majority. It fails for
// an odd voterCount above 1, where two majorities share only one voter.
func DefaultQuorum(voterCount int) (int, error) {
	majority := voterCount/2 + 1
	if voterCount > 1 && voterCount%2 == 1 {
		return 0, fmt.Errorf("%d voters need an explicit quorum: at %d, one dishonest voter could certify two states at one height, and at %d, certificates stop if %d of the voters are down; pass --quorum, or use an even voter count",
			voterCount, majority, majority+1, voterCount-majority)
	}
	return majority, CheckQuorum(voterCount, majority)
}

// CheckQuorum returns an error unless quorum is a majority of voterCount or more.
func CheckQuorum(voterCount, quorum int) error {
	if voterCount < 1 || voterCount > MaxSigners {
		return fmt.Errorf("voter count is %d, expected 1 to %d", voterCount, MaxSigners)
	}
	if quorum <= voterCount/2 || quorum > voterCount {
		return fmt.Errorf("quorum is %d, expected %d to %d for %d voters", quorum, voterCount/2+1, voterCount, voterCount)
	}
	return nil
}

// Tolerance is the largest number of faulty voters under which each guarantee holds.
type Tolerance struct {
	// Unavailable voters do not prevent certificates.
	Unavailable int
	// Dishonest voters cannot certify an invalid state.
	Dishonest int
	// Equivocating voters cannot certify two states at one height.
	Equivocating int
}

// ComputeTolerance returns what a quorum that passes CheckQuorum tolerates.
func ComputeTolerance(voterCount, quorum int) Tolerance {
	return Tolerance{Unavailable: voterCount - quorum, Dishonest: quorum - 1, Equivocating: 2*quorum - voterCount - 1}
}

// NewSignerSet validates the quorum and every key and proof of possession. The order of signers
// does not matter.
func NewSignerSet(epoch uint64, quorum int, signers []Signer) (*SignerSet, error) {
	return buildSignerSet(epoch, quorum, signers, nil)
}

// NewSuccessor returns the set of the next epoch. It is NewSignerSet, except that it does not check
// again the signers that s contains.
func (s *SignerSet) NewSuccessor(quorum int, signers []Signer) (*SignerSet, error) {
	return buildSignerSet(s.epoch+1, quorum, signers, s)
}

func buildSignerSet(epoch uint64, quorum int, signers []Signer, previous *SignerSet) (*SignerSet, error) {
	if err := CheckQuorum(len(signers), quorum); err != nil {
		return nil, err
	}
	set := &SignerSet{epoch: epoch, quorum: quorum, signers: slices.Clone(signers), points: make([]bls.G2Affine, len(signers))}
	slices.SortFunc(set.signers, func(a, b Signer) int { return cmp.Compare(a.Replica, b.Replica) })
	replicaByKey := make(map[PublicKey]uint32, len(signers))
	var unchecked []int
	for position, signer := range set.signers {
		if position > 0 && set.signers[position-1].Replica == signer.Replica {
			return nil, fmt.Errorf("replica %d appears twice in the signer set", signer.Replica)
		}
		if other, found := replicaByKey[signer.PublicKey]; found {
			return nil, fmt.Errorf("replicas %d and %d have the same public key", other, signer.Replica)
		}
		replicaByKey[signer.PublicKey] = signer.Replica
		if previous != nil {
			if known, found := previous.FindPosition(signer.Replica); found && previous.signers[known] == signer {
				set.points[position] = previous.points[known]
				continue
			}
		}
		unchecked = append(unchecked, position)
	}
	if err := set.loadKeys(unchecked); err != nil {
		return nil, err
	}
	set.hash = hashSigners(epoch, quorum, set.signers)
	return set, nil
}

// loadKeys decodes the keys at positions and checks their proofs, in parallel batches. The error
// is that of the lowest position, so that replicas which validate one set agree on it.
func (s *SignerSet) loadKeys(positions []int) error {
	batches := slices.Collect(slices.Chunk(positions, possessionBatchSize))
	failures := make([]error, len(batches))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, batch := range batches {
		group.Go(func() error {
			if s.loadKeyBatch(batch) == nil {
				return nil
			}
			for _, position := range batch {
				if err := s.loadKeyBatch([]int{position}); err != nil {
					failures[index] = fmt.Errorf("replica %d: %w", s.signers[position].Replica, err)
					break
				}
			}
			return failures[index]
		})
	}
	if group.Wait() != nil {
		return cmp.Or(failures...)
	}
	return nil
}

// loadKeyBatch checks a random linear combination of the proofs. The coefficients keep two invalid
// proofs from cancelling each other.
func (s *SignerSet) loadKeyBatch(positions []int) error {
	var messages []bls.G1Affine
	var keys []bls.G2Affine
	var combined bls.G1Affine
	for _, position := range positions {
		signer := &s.signers[position]
		key, err := signer.PublicKey.decodePoint()
		if err != nil {
			return err
		}
		proof, err := signer.Proof.decodePoint()
		if err != nil {
			return fmt.Errorf("proof of possession is missing or malformed: %w", err)
		}
		s.points[position] = key
		var random [16]byte
		rand.Read(random[:])
		coefficient := new(big.Int).SetBytes(random[:])
		compressed := key.Bytes()
		message := hashToPoint(compressed[:], possessionDomain)
		messages = append(messages, *message.ScalarMultiplication(&message, coefficient))
		keys = append(keys, key)
		combined.Add(&combined, proof.ScalarMultiplication(&proof, coefficient))
	}
	if !checkPairing(&combined, messages, keys) {
		return errors.New("proof of possession does not match the public key")
	}
	return nil
}

// Epoch returns the epoch whose headers the set signs.
func (s *SignerSet) Epoch() uint64 { return s.epoch }

// Quorum returns the number of signatures in a certificate.
func (s *SignerSet) Quorum() int { return s.quorum }

// Len returns the number of signers.
func (s *SignerSet) Len() int { return len(s.signers) }

// Signers returns the signers by position. The caller must not modify the slice.
func (s *SignerSet) Signers() []Signer { return s.signers }

// Hash returns the digest that Header.NextSignerSetHash holds.
func (s *SignerSet) Hash() Hash { return s.hash }

// FindPosition returns the position of a replica in Signers, and whether it is a signer.
func (s *SignerSet) FindPosition(replica uint32) (int, bool) {
	return slices.BinarySearchFunc(s.signers, replica, func(signer Signer, replica uint32) int {
		return cmp.Compare(signer.Replica, replica)
	})
}

func hashSigners(epoch uint64, quorum int, signers []Signer) Hash {
	return sha256.Sum256(appendSigners(binary.BigEndian.AppendUint64([]byte(signerSetTag), epoch), quorum, signers))
}

func appendSigners(destination []byte, quorum int, signers []Signer) []byte {
	destination = binary.AppendUvarint(destination, uint64(quorum))
	destination = binary.AppendUvarint(destination, uint64(len(signers)))
	for index := range signers {
		destination = binary.BigEndian.AppendUint32(destination, signers[index].Replica)
		destination = append(destination, signers[index].PublicKey[:]...)
		destination = append(destination, signers[index].Proof[:]...)
	}
	return destination
}
