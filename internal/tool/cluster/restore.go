package cluster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// RestoreOptions describes a restore.
type RestoreOptions struct {
	// Directory is a stopped replica's, or a stopped cluster's. No replica in it may have data.
	Directory  string
	BackupPath string
	// Height is where the cluster resumes, and must be the same for all replicas. The default is the
	// Unix time in milliseconds. Heights grow far more slowly than that, so it is above every height
	// that the cluster has signed, also after earlier restores.
	Height   uint64
	Progress io.Writer
}

// Restore verifies a backup and makes it the state of the replicas in options.Directory. It returns
// the backup's header and the height at which they resume.
func Restore(ctx context.Context, options RestoreOptions) (header certificate.Header, height uint64, err error) {
	local, err := findLocalMembers(options.Directory)
	if err != nil {
		return header, 0, err
	}
	progress := cmp.Or(options.Progress, io.Discard)
	local.reportAbsent(progress, "restored")
	roster, directories := local.roster, local.current
	for _, directory := range directories {
		data := checkpoint.GetPaths(directory).Data
		if entries, err := os.ReadDir(data); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return header, 0, errors.Join(fmt.Errorf("%s is not empty; stop every replica of the cluster and move its data directory away", data), err)
		}
	}
	originalRosters := make([][]byte, len(directories))
	for index, directory := range directories {
		if originalRosters[index], err = os.ReadFile(filepath.Join(directory, membership.RosterFileName)); err != nil {
			return header, 0, err
		}
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, revertRestore(directories, originalRosters))
		}
	}()
	genesis, err := checkpoint.NewChain(roster)
	if err != nil {
		return header, 0, err
	}
	file, err := os.Open(options.BackupPath)
	if err != nil {
		return header, 0, err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return header, 0, err
	}
	bar := terminal.NewProgressBar(progress, max(information.Size(), 1), progressbar.OptionShowBytes(true), progressbar.OptionSetDescription("restoring"))
	defer bar.Close()
	reader, err := statesync.NewBackupReader(io.TeeReader(file, bar), genesis)
	if err != nil {
		return header, 0, err
	}
	header = reader.GetMetadata().Certificate.Header
	if height, err = chooseRestoreHeight(options.Height, roster.RestoreHeight, header, time.Now()); err != nil {
		return header, 0, err
	}
	roster.RestoreHeight = height
	return header, height, restoreReplicas(ctx, reader, roster, genesis, directories)
}

// restoreReplicas starts a new log at roster.RestoreHeight, with the newest members that roster or the backup has.
func restoreReplicas(ctx context.Context, reader *statesync.BackupReader, roster *membership.Roster, genesis *checkpoint.Chain, directories []string) error {
	backup, incoming := reader.GetMetadata(), checkpoint.GetPaths(directories[0]).Incoming
	if err := reader.Import(ctx, incoming); err != nil {
		return err
	}
	store, err := store.Open(incoming, store.Options{})
	if err != nil {
		return err
	}
	position, err := writeRestoredCheckpoint(store, backup, roster, genesis)
	if err = errors.Join(err, store.Close()); err != nil {
		return err
	}
	// The rosters come first: a crash must not leave a restored state beside the roster of the old cluster.
	for index := 0; index < len(directories) && err == nil; index++ {
		err = roster.Save(directories[index])
	}
	for index := 0; index < len(directories) && err == nil; index++ {
		data := checkpoint.GetPaths(directories[index]).Data
		err = errors.Join(os.MkdirAll(data, 0o700), roster.CreateRestoreMark(data))
	}
	if err != nil {
		return err
	}
	return installGenesis(directories, position, false)
}

// revertRestore empties the data directories before it writes any roster, because they may have filled the disk.
func revertRestore(directories []string, originalRosters [][]byte) (err error) {
	for _, directory := range directories {
		_ = removeContent(checkpoint.GetPaths(directory).Data) // It was empty or absent before.
	}
	for index, directory := range directories {
		path := filepath.Join(directory, membership.RosterFileName)
		if current, _ := os.ReadFile(path); !slices.Equal(current, originalRosters[index]) {
			err = errors.Join(err, renameio.WriteFile(path, originalRosters[index], 0o644), configfile.SyncDirectory(directory))
		}
	}
	return err
}

// writeRestoredCheckpoint gives the store and roster the same members, and replaces the store's metadata.
// Clients may have followed every change in roster, so the later ones are added to the backup's state.
// It uses no field of backup.Position that the backup's certificate does not cover.
func writeRestoredCheckpoint(store *store.Store, backup *checkpoint.Metadata, roster *membership.Roster, genesis *checkpoint.Chain) (position consensus.Position, err error) {
	if err := mergeChanges(store, roster); err != nil {
		return position, err
	}
	snapshot, err := state.RestartChangeStream(store, roster.RestoreHeight)
	if err != nil {
		return position, err
	}
	roster.AddTransitions(backup.Transitions)
	transitions, err := roster.ListTransitions()
	if err != nil {
		return position, err
	}
	if _, err := genesis.Extend(transitions...); err != nil {
		return position, fmt.Errorf("%s: %w", membership.RosterFileName, err)
	}
	if err := checkPendingEpochs(roster); err != nil {
		return position, err
	}
	activeCount := roster.GetCertifiedChangeCount()
	active, err := roster.Genesis.Apply(roster.Changes[:activeCount])
	if err != nil {
		return position, err
	}
	position, err = newGenesisPosition(active, consensus.Genesis{Height: roster.RestoreHeight, Timestamp: backup.Position.Timestamp, ChangeCount: uint64(activeCount)})
	if err != nil {
		return position, err
	}
	root := snapshot.Root()
	digest := sha256.Sum256(append(position.Encode(), root[:]...))
	roster.RestoreDigest = digest[:]
	return position, store.Checkpoint(snapshot, (&checkpoint.Metadata{Position: position, Transitions: transitions}).Encode())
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

// checkPendingEpochs checks that the members can certify each change of the voters for which roster has
// no certificate. Removed members are not restored, and may have erased their keys.
func checkPendingEpochs(roster *membership.Roster) error {
	members, err := roster.ListMembers()
	if err != nil {
		return err
	}
	signing := roster.Genesis
	for epoch, end := range roster.ListEpochEnds() {
		remaining := slices.DeleteFunc(signing.ListIndexes(membership.Voter), func(index uint32) bool { return members[index].Role == membership.Removed })
		if epoch >= len(roster.EpochCertificates) && len(remaining) < signing.Quorum {
			return fmt.Errorf("neither the backup nor %s has the last certificate of epoch %d, whose remaining voters %v are fewer than its quorum of %d; use a later backup or the %[1]s of another replica",
				membership.RosterFileName, epoch, remaining, signing.Quorum)
		}
		signing = end.Next
	}
	return nil
}
