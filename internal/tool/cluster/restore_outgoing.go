package cluster

import (
	"fmt"
	"io"
	"slices"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// findOutgoingVoters returns the local directories of the voters whose removal has no certificate in roster, and
// that still have their keys. They vote in the restored log until they have signed that certificate. It fails if
// too few voters of such an epoch have keys.
func findOutgoingVoters(roster *membership.Roster, options RestoreOptions, progress io.Writer) (directories []string, err error) {
	members, err := roster.ListMembers()
	if err != nil {
		return nil, err
	}
	var outgoing, unavailable, remote []uint32
	hasVoted := roster.GetPastAndPresentVoters()
	for _, change := range roster.Changes[roster.GetCertifiedChangeCount():] {
		index, isRemoval := change.GetRemovedIndex()
		if !isRemoval || !hasVoted[index] {
			continue
		}
		outgoing = append(outgoing, index)
		switch replicaDirectory := ReplicaDirectory(options.Directory, int(index)); {
		case hasMemberKeys(options.Directory, members[index]):
			directories = append(directories, options.Directory)
		case hasMemberKeys(replicaDirectory, members[index]):
			directories = append(directories, replicaDirectory)
		case hasReplica(replicaDirectory):
			unavailable = append(unavailable, index)
		default:
			remote = append(remote, index)
		}
	}
	// No host can check the key of another. The first, which has no Height, must hold one if the quorum needs any.
	if options.Height == 0 && len(directories) == 0 {
		unavailable = append(unavailable, remote...)
	}
	if err := checkPendingEpochs(roster, unavailable); err != nil {
		return nil, err
	}
	for _, index := range outgoing {
		fmt.Fprintf(progress, "The removal of voter %d is not certified yet. The cluster may wait until that replica is restored and started too.\n", index)
	}
	return directories, nil
}

func hasMemberKeys(directory string, member membership.Member) bool {
	keys, err := membership.LoadKeys(directory)
	return err == nil && keys.Matches(member.Identity)
}

// checkPendingEpochs checks that each change of the voters for which roster has no certificate can be
// certified without the unavailable voters. Those may have erased their keys, if roster is outdated.
func checkPendingEpochs(roster *membership.Roster, unavailable []uint32) error {
	signing := roster.Genesis
	for epoch, end := range roster.ListEpochEnds() {
		remaining := slices.DeleteFunc(signing.ListIndexes(membership.Voter), func(index uint32) bool { return slices.Contains(unavailable, index) })
		if epoch >= len(roster.EpochCertificates) && len(remaining) < signing.Quorum {
			return fmt.Errorf("neither the backup nor %s has the last certificate of epoch %d, whose remaining voters %v are fewer than its quorum of %d; "+
				"restore one of the outgoing voters %v first if they still have their %s, or else use a later backup or the %[1]s of another replica",
				membership.RosterFileName, epoch, remaining, signing.Quorum, unavailable, membership.KeyFileName)
		}
		signing = end.Next
	}
	return nil
}
