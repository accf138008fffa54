package consensus

import (
	"errors"
	"fmt"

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
