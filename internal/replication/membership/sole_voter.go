package membership

import "errors"

// ErrSoleVoterIsPermanent is the error of CheckKeepsSoleVoter.
var ErrSoleVoterIsPermanent = errors.New("a cluster of one voter can neither gain a voter nor replace it, because an old copy of that voter's " +
	"directory could then certify a second chain; move the data to a new cluster with `proofjoin backup` and `proofjoin cluster init --backup`")

// HasSoleVoter reports whether one replica is a whole quorum. A quorum is a majority, so that takes exactly one voter.
func (c Configuration) HasSoleVoter() bool {
	return len(c.ListIndexes(Voter)) == 1
}

// CheckKeepsSoleVoter refuses a change that would end an epoch of one voter. Apply already refuses that voter's removal.
//
// Invariant: no single replica is a quorum of an epoch that has ended. A client may still trust any past epoch, and an
// old copy of a sole voter's directory cannot distinguish its start from a restart, which must resume.
//
// Apply does not make this check, because the changes that earlier releases recorded stay valid.
// See journal/sole-voter-growth.md.
func (c Configuration) CheckKeepsSoleVoter(change Change) error {
	if c.HasSoleVoter() && change.Member.Role == Voter {
		return ErrSoleVoterIsPermanent
	}
	return nil
}
