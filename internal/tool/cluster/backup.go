package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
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

// Backup writes a certified snapshot of a running replica to a new file at path, and returns its
// header. directory is that replica's, or a cluster's, in which the first replica that answers is
// used. The file appears only if every byte of it has been verified.
func Backup(ctx context.Context, directory, path string, progress io.Writer) (certificate.Header, error) {
	if _, err := os.Lstat(path); err == nil {
		return certificate.Header{}, fmt.Errorf("%s already exists", path)
	}
	local, err := findLocalMembers(directory)
	if err != nil {
		return certificate.Header{}, err
	}
	var failures []error
	for _, replicaDirectory := range local.current {
		header, err := downloadBackup(ctx, replicaDirectory, path, progress)
		if err == nil || ctx.Err() != nil {
			return header, err
		}
		failures = append(failures, fmt.Errorf("back up %s: %w", replicaDirectory, err))
	}
	return certificate.Header{}, errors.Join(failures...)
}

func downloadBackup(ctx context.Context, replicaDirectory, path string, progress io.Writer) (header certificate.Header, err error) {
	genesis, err := loadGenesisChain(replicaDirectory)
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
