package consensus

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
)

// Bootstrap writes the log of one initial replica of a new or restored cluster.
// Genesis comes from NewGenesisPosition. Never bootstrap a replica of a cluster
// that has already run: without a log, it rejoins safely by itself.
func Bootstrap(directory string, genesis Position) error {
	log, err := raftlog.Open(vfs.Default, directory)
	if err != nil {
		return err
	}
	return errors.Join(BootstrapLog(log, genesis), log.Close())
}

// BootstrapLog is Bootstrap for an open log.
func BootstrapLog(log *raftlog.Log, genesis Position) error {
	if index := log.GetBase().Index; index != 0 {
		return fmt.Errorf("raft log starts after index %d, expected an empty log", index)
	}
	return log.Write(raftlog.Batch{
		Reset: new(genesis.toBase()),
		State: raftlog.State{Incarnation: 1, Term: genesis.Term, Commit: genesis.Index},
	})
}

// OpenLog opens the log in directory. It replaces a corrupt log by an empty
// one, with which the replica rejoins under a new Raft id. The corrupt log is
// moved to directory+".corrupt", which a Node deletes once it has rejoined.
func OpenLog(fileSystem vfs.FS, directory string, logger *slog.Logger) (*raftlog.Log, error) {
	log, err := raftlog.Open(fileSystem, directory)
	if !errors.Is(err, raftlog.ErrCorrupt) {
		return log, err
	}
	logger.Error("discarding the raft log", "error", err)
	// The rename is atomic, so a crash cannot leave a part of the log in use.
	if err := errors.Join(fileSystem.RemoveAll(directory+corruptSuffix), fileSystem.Rename(directory, directory+corruptSuffix)); err != nil {
		return nil, fmt.Errorf("move the corrupt raft log aside: %w", err)
	}
	return raftlog.Open(fileSystem, directory)
}

const corruptSuffix = ".corrupt"
