package replica

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// CheckLostVoters returns an error unless each index in Config.LostVoters is that of another past or present voter.
func (r *Replica) CheckLostVoters() error {
	hasVoted := r.roster.Load().GetPastAndPresentVoters()
	for _, index := range r.config.LostVoters {
		if index == r.config.Index || !hasVoted[index] {
			return fmt.Errorf("--lost-voters names replica %d, expected a voter in %s other than this replica; "+
				"if that file has missed a promotion, first start once without the flag, which updates it", index, membership.RosterFileName)
		}
	}
	return nil
}
