package cluster

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// pendingRestore is an interrupted restore of which some replica has an intent. The next restore continues it with the
// same height and roster, so that all replicas connect. A nil *pendingRestore has no replicas.
type pendingRestore struct {
	intent *checkpoint.RestoreIntent
	roster *membership.Roster
	// unfinished holds the directories that have an intent.
	unfinished []string
}

// findPendingRestore reads a replica's directory or a cluster's. It returns nil if no replica has an intent.
func findPendingRestore(directory string) (pending *pendingRestore, err error) {
	directories := []string{directory}
	if cluster, err := Open(directory, StartOptions{}); err == nil {
		for _, process := range cluster.Replicas {
			directories = append(directories, process.Directory)
		}
	}
	for _, replicaDirectory := range directories {
		intent, err := checkpoint.LoadRestoreIntent(replicaDirectory)
		switch {
		case err != nil:
			return nil, err
		case intent == nil:
			continue
		case pending == nil:
			pending = &pendingRestore{intent: intent}
			if pending.roster, err = intent.LoadRoster(replicaDirectory); err != nil {
				return nil, err
			}
		case intent.Height != pending.intent.Height:
			return nil, fmt.Errorf("%s and %s have unfinished restores at the heights %d and %d, expected the same; delete their %s, move all data away and repeat the restore",
				pending.unfinished[0], replicaDirectory, pending.intent.Height, intent.Height, checkpoint.RestoreIntentName)
		}
		pending.unfinished = append(pending.unfinished, replicaDirectory)
	}
	return pending, nil
}

// checkRequest refuses another backup or height than those of p. height may be 0.
func (p *pendingRestore) checkRequest(backupHeaderHash string, height uint64) error {
	if backupHeaderHash == p.intent.BackupHeaderHash && (height == 0 || height == p.intent.Height) {
		return nil
	}
	return fmt.Errorf("%s has an unfinished restore at height %d, expected the same backup and height; to start another, delete each %s and move all data away",
		p.unfinished[0], p.intent.Height, checkpoint.RestoreIntentName)
}

func (p *pendingRestore) listUnfinished() []string {
	if p == nil {
		return nil
	}
	return slices.Clone(p.unfinished)
}

// isCommitted reports whether the replica in directory has the intent of p, or has finished it.
func (p *pendingRestore) isCommitted(directory string) bool {
	if p == nil {
		return false
	}
	roster, err := membership.LoadRoster(filepath.Join(directory, membership.RosterFileName))
	isFinished := err == nil && roster.RestoreHeight == p.intent.Height && bytes.Equal(roster.RestoreDigest, p.roster.RestoreDigest)
	return isFinished || slices.Contains(p.unfinished, directory)
}
