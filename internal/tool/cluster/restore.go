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
	Height uint64
	// SkipsExpiryWait omits waitForWriteExpiry, which saves a minute but lets a replayed write execute twice. Only
	// tests set it. See journal/rejected-write-applies-after-a-restore.md.
	SkipsExpiryWait bool
	Progress        io.Writer
}

// Restore verifies a backup and makes it the state of the replicas in options.Directory. It returns
// the backup's header and the height at which they resume. It installs the state only once all earlier writes have expired.
func Restore(ctx context.Context, options RestoreOptions) (header certificate.Header, height uint64, err error) {
	local, err := findLocalMembers(options.Directory)
	if err != nil {
		return header, 0, err
	}
	progress := cmp.Or(options.Progress, io.Discard)
	local.reportAbsent(progress, "restored")
	roster, targets := local.roster, &restoreTargets{}
	if err := targets.addDirectories(local.current); err != nil {
		return header, 0, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, revertRestore(targets.directories, targets.originalRosters))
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
	expiryTime := getWriteExpiryTime(height, time.Now())
	position, err := importBackup(ctx, reader, roster, genesis, checkpoint.GetPaths(targets.directories[0]).Incoming)
	if err != nil {
		return header, 0, err
	}
	// Only now does roster have the changes and the epoch certificates of the backup.
	outgoing, err := findOutgoingVoters(roster, options, progress)
	if err != nil {
		return header, 0, err
	}
	if err := targets.addDirectories(outgoing); err != nil {
		return header, 0, err
	}
	if !options.SkipsExpiryWait {
		if err := waitForWriteExpiry(ctx, expiryTime, progress); err != nil {
			return header, 0, err
		}
	}
	return header, height, restoreReplicas(roster, position, targets.directories)
}

// restoreTargets lists the directories that a restore writes, with the content of their rosters before it.
type restoreTargets struct {
	directories     []string
	originalRosters [][]byte
}

// addDirectories adds those of directories that t lacks. It refuses one that has data.
func (t *restoreTargets) addDirectories(directories []string) error {
	for _, directory := range directories {
		if slices.Contains(t.directories, directory) {
			continue
		}
		data := checkpoint.GetPaths(directory).Data
		if entries, err := os.ReadDir(data); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s is not empty; stop every replica of the cluster and move its data directory away", data), err)
		}
		original, err := os.ReadFile(filepath.Join(directory, membership.RosterFileName))
		if err != nil {
			return err
		}
		t.directories, t.originalRosters = append(t.directories, directory), append(t.originalRosters, original)
	}
	return nil
}

// importBackup writes the state for roster.RestoreHeight to incoming, with the newest members that roster or the backup has.
func importBackup(ctx context.Context, reader *statesync.BackupReader, roster *membership.Roster, genesis *checkpoint.Chain, incoming string) (position consensus.Position, err error) {
	if err := reader.Import(ctx, incoming); err != nil {
		return position, err
	}
	store, err := store.Open(incoming, store.Options{})
	if err != nil {
		return position, err
	}
	position, err = writeRestoredCheckpoint(store, reader.GetMetadata(), roster, genesis)
	return position, errors.Join(err, store.Close())
}

// restoreReplicas gives each of directories roster, the state that was imported into the first, and a new log at position.
func restoreReplicas(roster *membership.Roster, position consensus.Position, directories []string) (err error) {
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
