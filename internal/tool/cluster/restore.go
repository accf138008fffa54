package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// RestoreOptions describes a restore.
type RestoreOptions struct {
	// Directory is a stopped replica's, or a stopped cluster's. No replica in it may have data.
	Directory string
	// BackupPath is a backup file, or the location of an archive, of which Target selects a state.
	BackupPath string
	Target     archive.Target
	// Height is where the cluster resumes, and must be the same for all replicas. The default is the
	// Unix time in milliseconds. Heights grow far more slowly than that, so it is above every height
	// that the cluster has signed, also after earlier restores.
	Height uint64
	// SkipsExpiryWait omits waitForWriteExpiry, which saves a minute but lets a replayed write execute twice. Only
	// tests set it. See journal/bugs/rejected-write-applies-after-a-restore.md.
	SkipsExpiryWait bool
	Progress        io.Writer
}

// Restore verifies a backup and makes it the state of the replicas in options.Directory. It returns
// the backup's header and the height at which they resume. It installs the state only once all earlier writes have expired.
// It continues a restore that was interrupted after its first intent.
func Restore(ctx context.Context, options RestoreOptions) (header certificate.Header, height uint64, err error) {
	return restoreBackup(ctx, options, vfs.Default)
}

// restoreBackup uses fileSystem from the first intent on, so that a test can interrupt each operation.
func restoreBackup(ctx context.Context, options RestoreOptions, fileSystem vfs.FS) (header certificate.Header, height uint64, err error) {
	local, err := findLocalMembers(options.Directory)
	if err != nil {
		return header, 0, err
	}
	progress := cmp.Or(options.Progress, io.Discard)
	local.reportAbsent(progress, "restored")
	pending, err := findPendingRestore(options.Directory)
	if err != nil {
		return header, 0, err
	}
	roster, targets := local.roster, &restoreTargets{pending: pending}
	defer targets.releaseStagingDirectories()
	if err := targets.addDirectories(local.current); err != nil {
		return header, 0, err
	}
	genesis, err := checkpoint.NewChain(roster)
	if err != nil {
		return header, 0, err
	}
	input, err := openRestoreInput(ctx, options.BackupPath, options.Target, roster, progress)
	if err != nil {
		return header, 0, err
	}
	defer input.close()
	header = input.header
	intent := checkpoint.RestoreIntent{Version: checkpoint.RestoreIntentVersion, BackupHeaderHash: input.id}
	addOutgoingVoters := func() error {
		outgoing, err := findOutgoingVoters(roster, options, progress)
		return errors.Join(err, targets.addDirectories(outgoing))
	}
	if pending == nil {
		height, err = chooseRestoreHeight(options.Height, roster.RestoreHeight, header, time.Now())
	} else if err = pending.checkRequest(intent.BackupHeaderHash, options.Height); err == nil {
		height, roster = pending.intent.Height, new(*pending.roster)
		options.Height = height
		err = addOutgoingVoters()
	}
	if err != nil {
		return header, 0, err
	}
	roster.RestoreHeight, intent.Height = height, height
	expiryTime := getWriteExpiryTime(height, time.Now())
	if len(targets.replicas) > 0 {
		position, err := importBackup(ctx, input, roster, genesis, targets.replicas[0].getStagedState())
		if err == nil && pending == nil {
			err = addOutgoingVoters() // Only now does roster have the changes and the epoch certificates of the backup.
		}
		if err != nil {
			return header, 0, err
		}
		if err := targets.stageReplicas(roster, position, intent); err != nil {
			return header, 0, err
		}
	}
	// The first intent follows the wait.
	if !options.SkipsExpiryWait && pending == nil {
		if err := waitForWriteExpiry(ctx, expiryTime, progress); err != nil {
			return header, 0, err
		}
	}
	// The operator may have moved the old data back meanwhile.
	if err := errors.Join(ctx.Err(), targets.checkNoData()); err != nil {
		return header, 0, err
	}
	if err := targets.commit(fileSystem, height); err != nil {
		return header, 0, explainCommitError(err, options.Directory, height)
	}
	return header, height, nil
}

// explainCommitError tells the operator how to continue. If no intent remains after one has been finished, only the sync
// that follows a removal has failed. A replica repeats that sync before it opens its data.
func explainCommitError(cause error, directory string, height uint64) error {
	if pending, err := findPendingRestore(directory); err == nil && pending == nil && errors.Is(cause, errUnfinishedIntent) {
		return fmt.Errorf("the restore at height %d is installed, but its last sync failed; check the disk, and start the replicas without repeating the command: %w", height, cause)
	}
	return fmt.Errorf("the restore at height %d is unfinished, and the same command continues it: %w", height, cause)
}

// importBackup writes the state for roster.RestoreHeight to incoming, with the newest members that roster or the backup has.
func importBackup(ctx context.Context, input *restoreInput, roster *membership.Roster, genesis *checkpoint.Chain, incoming string) (position consensus.Position, err error) {
	metadata, err := input.importState(ctx, incoming, roster.RestoreHeight)
	if err != nil {
		return position, err
	}
	root, err := store.UpdateKeys(incoming, store.Options{}, state.GetRestoreKeys(), func(target *store.Store) ([]byte, error) {
		restored, err := updateRestoredState(target, metadata, roster, genesis)
		if err != nil {
			return nil, err
		}
		position = restored.Position
		return restored.Encode(), nil
	})
	if err == nil {
		roster.RestoreDigest = checkpoint.HashInitialState(position, root)
	}
	return position, err
}

// updateRestoredState gives the store and roster the same members, and returns the store's new metadata.
// Clients may have followed every change in roster, so the later ones are added to the backup's state.
// It uses no field of backup.Position that the backup's certificate does not cover.
func updateRestoredState(store *store.Store, backup *checkpoint.Metadata, roster *membership.Roster, genesis *checkpoint.Chain) (*checkpoint.Metadata, error) {
	if err := mergeChanges(store, roster); err != nil {
		return nil, err
	}
	if _, err := state.RestartChangeStream(store, roster.RestoreHeight); err != nil {
		return nil, err
	}
	roster.AddTransitions(backup.Transitions)
	transitions, err := roster.ListTransitions()
	if err != nil {
		return nil, err
	}
	if _, err := genesis.Extend(transitions...); err != nil {
		return nil, fmt.Errorf("%s: %w", membership.RosterFileName, err)
	}
	activeCount := roster.GetCertifiedChangeCount()
	active, err := roster.Genesis.Apply(roster.Changes[:activeCount])
	if err != nil {
		return nil, err
	}
	position, err := newGenesisPosition(active, consensus.Genesis{Height: roster.RestoreHeight, Timestamp: backup.Position.Timestamp, ChangeCount: uint64(activeCount)})
	if err != nil {
		return nil, err
	}
	return &checkpoint.Metadata{Position: position, Transitions: transitions}, nil
}

// mergeChanges gives the longer list of changes to both the store and roster.
func mergeChanges(store *store.Store, roster *membership.Roster) error {
	document, err := state.LoadMembership(store.Latest())
	if err != nil {
		return err
	}
	changes, err := membership.DecodeChanges(document)
	if err != nil {
		return err
	}
	for index := range min(len(changes), len(roster.Changes)) {
		if !changes[index].IsEqual(roster.Changes[index]) {
			return fmt.Errorf("membership change %d of the backup differs from that in %s", index+1, membership.RosterFileName)
		}
	}
	if len(changes) >= len(roster.Changes) {
		roster.Changes = changes
		return nil
	}
	if document, err = membership.EncodeChanges(roster.Changes); err != nil {
		return err
	}
	return state.ReplaceMembership(store, document)
}
