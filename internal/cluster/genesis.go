package cluster

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/checkpoint"
	"github.com/proofjoin/proofjoin/internal/consensus"
	"github.com/proofjoin/proofjoin/internal/membership"
)

// newGenesisPosition returns the position of genesis with the members of configuration.
func newGenesisPosition(configuration membership.Configuration, genesis consensus.Genesis) (consensus.Position, error) {
	genesis.Voters, genesis.NonVoters = configuration.ListIndexes(membership.Voter), configuration.ListIndexes(membership.NonVoter)
	return consensus.NewGenesisPosition(genesis)
}

// installGenesis makes the incoming store of the first replica the state of every replica, and
// starts their logs at position.
func installGenesis(replicaDirectories []string, position consensus.Position, shouldLink bool) error {
	source := checkpoint.GetPaths(replicaDirectories[0]).Incoming
	err := runForEach(len(replicaDirectories)-1, func(index int) error {
		return copyStore(source, checkpoint.GetPaths(replicaDirectories[index+1]).Incoming, shouldLink)
	})
	if err != nil {
		return err
	}
	return runForEach(len(replicaDirectories), func(index int) error {
		paths := checkpoint.GetPaths(replicaDirectories[index])
		if err := os.Rename(paths.Incoming, paths.State); err != nil {
			return err
		}
		if err := consensus.Bootstrap(paths.Log, position); err != nil {
			return err
		}
		return errors.Join(checkpoint.SyncDirectory(paths.Data), checkpoint.SyncDirectory(replicaDirectories[index]))
	})
}

// copyStore copies a closed store. Only its tables, which are immutable, can be links.
func copyStore(source, destination string, shouldLink bool) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(source)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		from, to := filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name())
		switch {
		case entry.IsDir():
			err = copyStore(from, to, shouldLink)
		case shouldLink && filepath.Ext(from) == ".sst":
			err = os.Link(from, to)
		default:
			err = copyFile(from, to)
		}
		if err != nil {
			return err
		}
	}
	return checkpoint.SyncDirectory(destination)
}

func copyFile(source, destination string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Sync(), output.Close())
}
