package consensus

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/store/diskread"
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
// An unreadable one is moved to directory+".unreadable", and may return.
func OpenLog(fileSystem vfs.FS, directory string, logger *slog.Logger) (*raftlog.Log, error) {
	hasUnreadable, err := hasUnreadableLog(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	log, err := raftlog.Open(fileSystem, directory)
	if errors.Is(err, raftlog.ErrCorrupt) {
		destination := directory + corruptSuffix
		if errors.Is(err, diskread.ErrUnreadable) && !hasUnreadable {
			destination = directory + unreadableSuffix
		}
		logger.Error("discarding the raft log", "error", err, "destination", destination)
		if err := moveLog(fileSystem, directory, destination); err != nil {
			return nil, err
		}
		log, err = raftlog.Open(fileSystem, directory)
	}
	if err != nil || !hasUnreadable {
		return log, err
	}
	return restoreUnreadableLog(fileSystem, directory, log, logger)
}

// moveLog replaces destination. The rename is atomic, so a crash cannot leave a part of the log in use.
func moveLog(fileSystem vfs.FS, directory, destination string) error {
	if err := errors.Join(fileSystem.RemoveAll(destination), fileSystem.Rename(directory, destination)); err != nil {
		return fmt.Errorf("move the raft log %s aside: %w", directory, err)
	}
	return nil
}

const corruptSuffix = ".corrupt"
