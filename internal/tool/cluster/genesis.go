package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// LoadState builds the initial state of one replica that Init created with SkipState, which spares
// copying a large state to every host. Each replica must get the same adminKey, and the same
// SchemaJSON and Genesis in options, of which LoadState also uses Progress and Summary.
func LoadState(ctx context.Context, replicaDirectory string, adminKey *manifest.Key, options InitOptions) (err error) {
	dataSchema, err := options.parseSchema()
	if err != nil {
		return err
	}
	roster, err := membership.LoadRoster(filepath.Join(replicaDirectory, membership.RosterFileName))
	if err != nil {
		return err
	}
	if roster.HasRun || roster.RestoreHeight != 0 || len(roster.Changes) > 0 {
		return fmt.Errorf("%s shows that the cluster has run, and it would sign its heights again; start the replica without data so that its peers supply the state, restore a backup, or create a new cluster", membership.RosterFileName)
	}
	tree, err := createEmptyTree(checkpoint.GetPaths(replicaDirectory).Data)
	if err != nil {
		return err
	}
	result, err := createGenesisState(ctx, []string{replicaDirectory}, options, roster, dataSchema, adminKey)
	if err != nil {
		return errors.Join(err, tree.removeAdditions())
	}
	fmt.Fprintf(cmp.Or(options.Summary, io.Discard), "%s has %d documents. Every replica must have this state root: %x\n", replicaDirectory, result.DocumentCount, result.Root)
	return nil
}

func (o *InitOptions) parseSchema() (*schema.Schema, error) {
	if o.SchemaJSON == nil {
		return schema.Parse([]byte(socialschema.JSON))
	}
	dataSchema, err := schema.ParseProposed(o.SchemaJSON)
	if err != nil || o.IsSchemaInUse {
		return dataSchema, err
	}
	return dataSchema, state.CheckDeletionWork(nil, dataSchema)
}

// createGenesisState loads the initial documents once, and installs them in each of directories.
func createGenesisState(ctx context.Context, directories []string, options InitOptions, roster *membership.Roster, dataSchema *schema.Schema, adminKey *manifest.Key) (result bulkload.Result, err error) {
	progress := cmp.Or(options.Progress, io.Discard)
	shards := []bulkload.Shard{func(yield func(schema.Document, error) bool) {
		yield(write.NewAdminAccount(adminKey.PublicKey()).Encode(dataSchema), nil)
	}}
	if options.Genesis != nil {
		documents, err := options.Genesis(dataSchema, adminKey.PrivateKey)
		if err != nil {
			return result, err
		}
		shards = append(shards, documents...)
	}
	// The timestamp is 0, so that this machine's clock has no influence on the cluster's.
	position, err := newGenesisPosition(roster.Genesis, consensus.Genesis{})
	if err != nil {
		return result, err
	}
	start := time.Now()
	onProgress, finishProgress := newLoadProgress(progress, "loading")
	loadOptions := bulkload.Options{Metadata: (&checkpoint.Metadata{Position: position}).Encode(), StartsChangeStream: true, Now: start, OnProgress: onProgress}
	if options.Settings.Memory != 0 { // The default depends on the host of each replica.
		loadOptions.CacheBytes = options.Settings.WithDefaults().GetCacheBytes()
	}
	if options.IsSchemaInUse {
		loadOptions.OnViolation = func(violation error) { printViolation(progress, violation) }
	}
	result, err = bulkload.Load(ctx, getIncomingState(directories[0]), dataSchema, shards, loadOptions)
	finishProgress()
	if err != nil {
		return result, err
	}
	if options.Genesis != nil {
		fmt.Fprintf(progress, "Loaded %d documents in %s.\n", result.DocumentCount, time.Since(start).Round(100*time.Millisecond))
	}
	return result, installGenesis(directories, position, options.LinkState)
}

// newGenesisPosition returns the position of genesis with the members of configuration.
func newGenesisPosition(configuration membership.Configuration, genesis consensus.Genesis) (consensus.Position, error) {
	genesis.Voters, genesis.NonVoters = configuration.ListIndexes(membership.Voter), configuration.ListIndexes(membership.NonVoter)
	return consensus.NewGenesisPosition(genesis)
}

// installGenesis makes the incoming store of the first replica the state of every replica, and
// starts their logs at position.
func installGenesis(replicaDirectories []string, position consensus.Position, shouldLink bool) error {
	source := getIncomingState(replicaDirectories[0])
	err := runForEach(len(replicaDirectories)-1, func(index int) error {
		return copyStore(source, getIncomingState(replicaDirectories[index+1]), shouldLink)
	})
	if err != nil {
		return err
	}
	return runForEach(len(replicaDirectories), func(index int) error {
		return installState(getIncomingState(replicaDirectories[index]), replicaDirectories[index], position)
	})
}

func getIncomingState(replicaDirectory string) string {
	return checkpoint.GetPaths(replicaDirectory).GetStateDirectory().GetIncomingPath()
}

// installState moves the store at source into the data directory of a replica, and starts its log at position.
func installState(source, replicaDirectory string, position consensus.Position) error {
	paths := checkpoint.GetPaths(replicaDirectory)
	if err := paths.GetStateDirectory().Commit(source); err != nil {
		return err
	}
	if err := consensus.Bootstrap(paths.Log, position); err != nil {
		return err
	}
	return errors.Join(checkpoint.SyncDirectory(paths.Data), checkpoint.SyncDirectory(replicaDirectory))
}

// copyStore copies a closed store. Only its segments, which no store changes while they are shared, can be links.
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
		case shouldLink && filepath.Ext(from) == ".segment":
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
