package certificate

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const signerBytes = 4 + len(PublicKey{}) + len(Signature{})

// MaxTransitionBytes is the largest size of an encoded transition.
const MaxTransitionBytes = MaxCertificateBytes + 2 + 2 + MaxSigners*signerBytes

// Transition is one link of the epoch chain: the certificate of an epoch's last header, and the
// signer set that the header names as the next one.
type Transition struct {
	Certificate *Certificate
	Quorum      int
	// Signers is in ascending order of Replica.
	Signers []Signer
}

// NewTransition returns the transition to next, which the header of certificate names.
func NewTransition(certificate *Certificate, next *SignerSet) *Transition {
	return &Transition{Certificate: certificate, Quorum: next.quorum, Signers: next.signers}
}

// Append appends the transition's encoding to destination.
func (t *Transition) Append(destination []byte) []byte {
	return appendSigners(t.Certificate.Append(destination), t.Quorum, t.Signers)
}

// DecodeTransition decodes exactly one transition, which does not alias data.
func DecodeTransition(data []byte) (*Transition, error) {
	return decodeExactly(data, func(reader *codec.Reader) *Transition {
		transition := &Transition{Certificate: readCertificate(reader), Quorum: reader.ReadCount("quorum", MaxSigners)}
		transition.Signers = make([]Signer, reader.ReadCount("signer count", min(MaxSigners, reader.Remaining()/signerBytes)))
		for index := range transition.Signers {
			signer := &transition.Signers[index]
			signer.Replica = reader.ReadUint32()
			reader.ReadInto(signer.PublicKey[:])
			reader.ReadInto(signer.Proof[:])
			if index > 0 && signer.Replica <= transition.Signers[index-1].Replica {
				reader.Failf("replica %d follows replica %d, expected ascending order", signer.Replica, transition.Signers[index-1].Replica)
			}
		}
		return transition
	})
}

// Advance returns the set of the next epoch, only if a quorum of s certified it. Every error wraps
// ErrInvalid.
func (s *SignerSet) Advance(clusterID ClusterID, transition *Transition) (*SignerSet, error) {
	if err := s.Verify(clusterID, transition.Certificate); err != nil {
		return nil, err
	}
	// The hash comes first, so that a server cannot make a client check thousands of uncertified keys.
	expected := transition.Certificate.Header.NextSignerSetHash
	if actual := hashSigners(s.epoch+1, transition.Quorum, transition.Signers); actual != expected {
		return nil, fmt.Errorf("%w: the signer set of epoch %d has hash %x, expected %x", ErrInvalid, s.epoch+1, actual, expected)
	}
	next, err := s.NewSuccessor(transition.Quorum, transition.Signers)
	if err != nil {
		return nil, fmt.Errorf("%w: signer set of epoch %d: %w", ErrInvalid, s.epoch+1, err)
	}
	return next, nil
}
