package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// listReplicaDirectories returns directory if it is a replica's, and else those of the current members in it.
func listReplicaDirectories(directory string) ([]string, error) {
	if _, err := os.Stat(filepath.Join(directory, config.FileName)); err == nil {
		return []string{directory}, nil
	}
	cluster, err := openMembers(directory)
	if err != nil {
		return nil, err
	}
	directories := make([]string, len(cluster.Replicas))
	for index, process := range cluster.Replicas {
		directories[index] = process.Directory
	}
	return directories, nil
}

// loadTrust returns the roster in a replica's directory, and the chain of its genesis voters.
func loadTrust(replicaDirectory string) (*membership.Roster, *checkpoint.Chain, error) {
	roster, err := membership.LoadRoster(filepath.Join(replicaDirectory, membership.RosterFileName))
	if err != nil {
		return nil, nil, err
	}
	genesis, err := checkpoint.NewChain(roster)
	return roster, genesis, err
}

// Backup writes a certified snapshot of a running replica to a new file at path, and returns its
// header. directory is that replica's, or a cluster's, in which the first replica that answers is
// used. The file appears only if every byte of it has been verified.
func Backup(ctx context.Context, directory, path string, progress io.Writer) (certificate.Header, error) {
	if _, err := os.Lstat(path); err == nil {
		return certificate.Header{}, fmt.Errorf("%s already exists", path)
	}
	directories, err := listReplicaDirectories(directory)
	if err != nil {
		return certificate.Header{}, err
	}
	var failures []error
	for _, replicaDirectory := range directories {
		header, err := downloadBackup(ctx, replicaDirectory, path, progress)
		if err == nil || ctx.Err() != nil {
			return header, err
		}
		failures = append(failures, fmt.Errorf("back up %s: %w", replicaDirectory, err))
	}
	return certificate.Header{}, errors.Join(failures...)
}

func downloadBackup(ctx context.Context, replicaDirectory, path string, progress io.Writer) (header certificate.Header, err error) {
	_, genesis, err := loadTrust(replicaDirectory)
	if err != nil {
		return header, err
	}
	adminURL, err := getAdminURL(replicaDirectory)
	if err != nil {
		return header, err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return header, err
	}
	defer file.Cleanup() //nolint:errcheck // It only removes the temporary file after an error.
	body, err := openURL(ctx, http.DefaultClient, adminURL+api.BackupPath)
	if err != nil {
		return header, err
	}
	defer body.Close()
	bar := terminal.NewProgressBar(progress, -1, progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionSetDescription("backing up"))
	defer bar.Close()
	reader, err := statesync.NewBackupReader(io.TeeReader(body, io.MultiWriter(file, bar)), genesis)
	if err != nil {
		return header, err
	}
	// The verification is a trial restore.
	trialDirectory, err := os.MkdirTemp(filepath.Dir(path), ".verify-*")
	if err != nil {
		return header, err
	}
	defer os.RemoveAll(trialDirectory)
	if err := reader.Import(ctx, trialDirectory); err != nil {
		return header, err
	}
	return reader.GetMetadata().Certificate.Header, file.CloseAtomicallyReplace()
}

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
	directories, err := listReplicaDirectories(options.Directory)
	if err != nil {
		return header, 0, err
	}
	for _, directory := range directories {
		data := checkpoint.GetPaths(directory).Data
		if entries, err := os.ReadDir(data); len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return header, 0, errors.Join(fmt.Errorf("%s is not empty; stop every replica of the cluster and move its data directory away", data), err)
		}
	}
	defer func() {
		for _, directory := range directories {
			if err != nil {
				_ = removeContent(checkpoint.GetPaths(directory).Data) // It was empty or absent before.
			}
		}
	}()
	roster, genesis, err := loadTrust(directories[0])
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
	bar := terminal.NewProgressBar(cmp.Or(options.Progress, io.Discard), max(information.Size(), 1), progressbar.OptionShowBytes(true), progressbar.OptionSetDescription("restoring"))
	defer bar.Close()
	reader, err := statesync.NewBackupReader(io.TeeReader(file, bar), genesis)
	if err != nil {
		return header, 0, err
	}
	header = reader.GetMetadata().Certificate.Header
	height = cmp.Or(options.Height, uint64(time.Now().UnixMilli()))
	if floor := max(header.Height, roster.RestoreHeight-min(roster.RestoreHeight, 1), uint64(header.Time().UnixMilli())); height <= floor {
		return header, 0, fmt.Errorf("the height to resume at is %d, expected more than %d; is this machine's clock right?", height, floor)
	}
	roster.RestoreHeight = height
	return header, height, restoreReplicas(ctx, reader, roster, directories)
}

// restoreReplicas starts a new log at roster.RestoreHeight, with the members that the backup has.
func restoreReplicas(ctx context.Context, reader *statesync.BackupReader, roster *membership.Roster, directories []string) error {
	backup, incoming := reader.GetMetadata(), checkpoint.GetPaths(directories[0]).Incoming
	if err := reader.Import(ctx, incoming); err != nil {
		return err
	}
	store, err := store.Open(incoming, store.Options{})
	if err != nil {
		return err
	}
	position, err := writeRestoredCheckpoint(store, backup, roster)
	if err = errors.Join(err, store.Close()); err != nil {
		return err
	}
	if err := runForEach(len(directories), func(index int) error { return roster.Save(directories[index]) }); err != nil {
		return err
	}
	return installGenesis(directories, position, false)
}

// writeRestoredCheckpoint replaces the store's metadata, and sets roster.Changes to the store's.
func writeRestoredCheckpoint(store *store.Store, backup *checkpoint.Metadata, roster *membership.Roster) (position consensus.Position, err error) {
	document, err := state.LoadMembership(store.Latest())
	if err != nil {
		return position, err
	}
	changes, err := membership.DecodeChanges(document)
	if err != nil {
		return position, err
	}
	if len(changes) < len(roster.Changes) {
		return position, fmt.Errorf("the backup has %d membership changes, but %s has %d: clients that followed them would refuse the restored voters; use a backup taken after the last change",
			len(changes), membership.RosterFileName, len(roster.Changes))
	}
	roster.Changes = changes
	activeCount := min(backup.Position.Membership.ChangeCount, uint64(len(changes)))
	active, err := roster.Genesis.Apply(changes[:activeCount])
	if err != nil {
		return position, err
	}
	position, err = newGenesisPosition(active, consensus.Genesis{Height: roster.RestoreHeight, Timestamp: backup.Position.Timestamp, ChangeCount: activeCount})
	if err != nil {
		return position, err
	}
	return position, store.Checkpoint(store.Latest(), (&checkpoint.Metadata{Position: position, Transitions: backup.Transitions}).Encode())
}
