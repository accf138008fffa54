package cluster

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// localMembers describes the replicas in a directory by the newest of their rosters, because a replica
// that was removed while it was down does not know that.
type localMembers struct {
	roster *membership.Roster
	// current holds the directories of the members that have not been removed. It is not empty.
	current []string
	// leaving holds those of removed members whose signature may still be needed to end their epoch.
	leaving []string
	// absentIndexes lists the current members that have no directory in a cluster directory.
	absentIndexes []uint32
}

// findLocalMembers reads a replica's directory or a cluster's.
func findLocalMembers(directory string) (*localMembers, error) {
	if _, err := os.Stat(filepath.Join(directory, config.FileName)); err == nil {
		roster, err := membership.LoadRoster(filepath.Join(directory, membership.RosterFileName))
		return &localMembers{roster: roster, current: []string{directory}}, err
	}
	cluster, err := Open(directory, StartOptions{})
	if err != nil {
		return nil, err
	}
	local := &localMembers{}
	if local.roster, err = cluster.loadNewestRoster(); err != nil {
		return nil, err
	}
	// LoadRoster has validated the changes.
	members, _ := local.roster.ListMembers()
	settled, _ := local.roster.Genesis.Apply(local.roster.Changes[:local.roster.GetCompletedChangeCount()])
	for index, member := range members {
		replicaDirectory := ReplicaDirectory(directory, index)
		_, keyErr := os.Stat(filepath.Join(replicaDirectory, membership.KeyFileName))
		switch {
		case member.Role != membership.Removed && !hasReplica(replicaDirectory):
			local.absentIndexes = append(local.absentIndexes, member.Index)
		case member.Role != membership.Removed:
			local.current = append(local.current, replicaDirectory)
		case keyErr == nil && index < len(settled.Members) && settled.Members[index].Role == membership.Voter && local.hasLastRestore(replicaDirectory):
			local.leaving = append(local.leaving, replicaDirectory)
		}
	}
	if len(local.current) == 0 {
		return nil, fmt.Errorf("every replica in %s was removed from the cluster", directory)
	}
	return local, nil
}

// hasLastRestore reports whether the replica in directory can connect to the others. A restore skips removed members.
func (l *localMembers) hasLastRestore(directory string) bool {
	roster, err := membership.LoadRoster(filepath.Join(directory, membership.RosterFileName))
	return err == nil && roster.RestoreHeight == l.roster.RestoreHeight
}

// reportAbsent names the members that a command on a cluster directory cannot reach.
func (l *localMembers) reportAbsent(output io.Writer, outcome string) {
	if len(l.absentIndexes) > 0 {
		fmt.Fprintf(output, "The replicas %v have no directory here and are not %s.\n", l.absentIndexes, outcome)
	}
}

// loadNewestRoster returns the roster with the most changes and epoch certificates, which only grow, and
// gives it the last restore that any replica has had.
func (c *Cluster) loadNewestRoster() (*membership.Roster, error) {
	var newest, lastRestored *membership.Roster
	for _, process := range c.Replicas {
		roster, err := membership.LoadRoster(filepath.Join(process.Directory, membership.RosterFileName))
		if err != nil {
			return nil, err
		}
		if newest == nil || cmp.Or(cmp.Compare(len(roster.Changes), len(newest.Changes)), cmp.Compare(len(roster.EpochCertificates), len(newest.EpochCertificates))) > 0 {
			newest = roster
		}
		if lastRestored == nil || roster.RestoreHeight > lastRestored.RestoreHeight {
			lastRestored = roster
		}
	}
	newest.RestoreHeight, newest.RestoreDigest = lastRestored.RestoreHeight, lastRestored.RestoreDigest
	return newest, nil
}
