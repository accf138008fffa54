package membership

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// EpochEnd describes a change of the voters.
type EpochEnd struct {
	// ChangeIndex is the index of that change in Roster.Changes.
	ChangeIndex int
	// Next is the configuration after it.
	Next Configuration
}

// ListEpochEnds returns the changes of the voters in order, whether or not they have taken effect.
// The roster must be valid.
func (r *Roster) ListEpochEnds() []EpochEnd {
	var ends []EpochEnd
	current := r.Genesis
	for index := range r.Changes {
		next, _ := current.Apply(r.Changes[index : index+1])
		if !slices.Equal(current.ListIndexes(Voter), next.ListIndexes(Voter)) {
			ends = append(ends, EpochEnd{index, next})
		}
		current = next
	}
	return ends
}

// GetCertifiedChangeCount returns the number of changes before the first change of the voters for
// which the roster has no certificate. A member that a later change removes may still have to sign.
func (r *Roster) GetCertifiedChangeCount() int {
	if ends := r.ListEpochEnds(); len(r.EpochCertificates) < len(ends) {
		return ends[len(r.EpochCertificates)].ChangeIndex
	}
	return len(r.Changes)
}

// GetSettledChangeCount returns a number of changes whose removed members have nothing left to sign. The
// last change never counts, because the other replicas may not have stored its certificate. The member
// commands record a change only after the previous one has taken effect.
func (r *Roster) GetSettledChangeCount() int {
	return min(max(len(r.Changes)-1, 0), r.GetCertifiedChangeCount())
}

// GetCompletedChangeCount is GetSettledChangeCount, limited to the changes whose removed members Raft no longer needs
// either. A replacement's certificate precedes the end of its joint configuration, which only the next certificate proves.
func (r *Roster) GetCompletedChangeCount() int {
	count, ends := r.GetSettledChangeCount(), r.ListEpochEnds()
	if certifiedCount := min(len(r.EpochCertificates), len(ends)); certifiedCount > 0 {
		if index := ends[certifiedCount-1].ChangeIndex; r.Changes[index].Replaces != nil {
			return min(count, index)
		}
	}
	return count
}

// AddTransitions appends the certificates that r lacks. transitions starts at epoch 0.
func (r *Roster) AddTransitions(transitions []*certificate.Transition) {
	for _, transition := range transitions[min(len(r.EpochCertificates), len(transitions)):] {
		r.EpochCertificates = append(slices.Clip(r.EpochCertificates), transition.Certificate.Append(nil))
	}
}

// ListTransitions returns the transitions from epoch 0 for which r has certificates. It verifies none.
func (r *Roster) ListTransitions() ([]*certificate.Transition, error) {
	ends := r.ListEpochEnds()
	if len(r.EpochCertificates) > len(ends) {
		return nil, fmt.Errorf("%s has %d epoch certificates, expected at most %d", RosterFileName, len(r.EpochCertificates), len(ends))
	}
	transitions := make([]*certificate.Transition, len(r.EpochCertificates))
	for epoch, encoded := range r.EpochCertificates {
		last, err := certificate.Decode(encoded)
		if err != nil {
			return nil, fmt.Errorf("%s: certificate of epoch %d: %w", RosterFileName, epoch, err)
		}
		transitions[epoch] = &certificate.Transition{Certificate: last, Quorum: ends[epoch].Next.Quorum, Signers: ends[epoch].Next.ListSigners()}
	}
	return transitions, nil
}
