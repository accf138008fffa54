package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// loadGenesisChain returns the chain of the genesis voters of the roster in a replica's directory.
func loadGenesisChain(replicaDirectory string) (*checkpoint.Chain, error) {
	roster, err := membership.LoadRoster(filepath.Join(replicaDirectory, membership.RosterFileName))
	if err != nil {
		return nil, err
	}
	return checkpoint.NewChain(roster)
}

// BackupOptions describes a backup.
type BackupOptions struct {
	// Directory is a running replica's, or a cluster's, of which the most advanced replica is used.
	Directory string
	// Path names the file to create.
	Path string
	// AllowsLoss accepts a state that lacks acknowledged writes.
	AllowsLoss bool
	Progress   io.Writer
}

// Backup writes a certified snapshot to a new file, and returns its header. Unless options.AllowsLoss is set, it has
// every write that was acknowledged at the start. The file appears only if every byte of it has been verified.
func Backup(ctx context.Context, options BackupOptions) (certificate.Header, error) {
	if _, err := os.Lstat(options.Path); err == nil {
		return certificate.Header{}, fmt.Errorf("%s already exists", options.Path)
	}
	local, err := findLocalMembers(options.Directory)
	if err != nil {
		return certificate.Header{}, err
	}
	directories, err := selectBackupSources(ctx, local, options.AllowsLoss)
	if err != nil {
		return certificate.Header{}, err
	}
	var failures []error
	for _, replicaDirectory := range directories {
		header, err := downloadBackup(ctx, replicaDirectory, options)
		if err == nil || ctx.Err() != nil {
			return header, err
		}
		failures = append(failures, fmt.Errorf("back up %s: %w", replicaDirectory, err))
	}
	return certificate.Header{}, errors.Join(failures...)
}

func downloadBackup(ctx context.Context, replicaDirectory string, options BackupOptions) (header certificate.Header, err error) {
	path := options.Path
	genesis, err := loadGenesisChain(replicaDirectory)
	if err != nil {
		return header, err
	}
	temporary, err := createTemporaryDirectory(filepath.Dir(path))
	if err != nil {
		return header, err
	}
	defer temporary.remove() //nolint:errcheck // The next backup repeats the removal.
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(temporary.getPath()))
	if err != nil {
		return header, err
	}
	defer file.Cleanup() //nolint:errcheck // It only removes the temporary file after an error.
	body, err := OpenAdminPath(ctx, replicaDirectory, fmt.Sprintf("%s?%s=%t", api.BackupPath, api.AllowLossParameter, options.AllowsLoss))
	if err != nil {
		return header, err
	}
	defer body.Close()
	bar := terminal.NewProgressBar(options.Progress, -1, progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionSetDescription("backing up"))
	defer bar.Close()
	reader, err := statesync.NewBackupReader(io.TeeReader(body, io.MultiWriter(file, bar)), genesis)
	if err != nil {
		return header, err
	}
	header = reader.GetMetadata().Certificate.Header
	// The verification is a trial restore.
	trialDirectory, err := os.MkdirTemp(temporary.getPath(), "verify-")
	if err != nil {
		return header, err
	}
	if err := reader.Import(ctx, trialDirectory); err != nil {
		return header, err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return header, err
	}
	return header, configfile.SyncDirectory(filepath.Dir(path))
}
