package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/archive/objectstore"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// restoreInput is a backup file, or a state of an archive.
type restoreInput struct {
	// header has at least the height and the timestamp of the state.
	header certificate.Header
	// id lets an interrupted restore recognize its input.
	id string
	// importState verifies the state, and writes it to a new store in directory, for a cluster that resumes at restoreHeight.
	importState func(ctx context.Context, directory string, restoreHeight uint64) (*checkpoint.Metadata, error)
	close       func()
}

// openRestoreInput opens the file or the archive at location, which belongs to the cluster of roster.
func openRestoreInput(ctx context.Context, location string, target archive.Target, roster *membership.Roster, progress io.Writer) (*restoreInput, error) {
	if objectstore.IsLocation(location) {
		return openArchiveInput(ctx, location, target, roster, progress)
	}
	genesis, err := checkpoint.NewChain(roster)
	if err != nil {
		return nil, err
	}
	file, err := configfile.RunInterruptibly(os.Open, location)
	if err != nil {
		return nil, err
	}
	information, err := file.Stat()
	if err == nil && target != (archive.Target{}) {
		err = fmt.Errorf("%s is a file with one state, but --until-height, --until-time and --skip-later-takedowns need an archive", location)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	bar := terminal.NewProgressBar(progress, max(information.Size(), 1), progressbar.OptionShowBytes(true), progressbar.OptionSetDescription("restoring"))
	input := &restoreInput{close: func() { _, _ = bar.Close(), file.Close() }} // Neither has anything to save.
	reader, err := statesync.NewBackupReader(io.TeeReader(file, bar), genesis)
	if err != nil {
		input.close()
		return nil, err
	}
	input.header = reader.GetMetadata().Certificate.Header
	input.id = fmt.Sprintf("%x", input.header.Hash())
	input.importState = func(ctx context.Context, directory string, _ uint64) (*checkpoint.Metadata, error) {
		return reader.GetMetadata(), reader.Import(ctx, directory)
	}
	return input, nil
}

func openArchiveInput(ctx context.Context, location string, target archive.Target, roster *membership.Roster, progress io.Writer) (*restoreInput, error) {
	source, err := archive.Open(location, roster)
	if err != nil {
		return nil, err
	}
	point, err := source.FindPoint(ctx, target)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	importState := func(ctx context.Context, directory string, restoreHeight uint64) (*checkpoint.Metadata, error) {
		fmt.Fprintf(progress, "Restoring height %d, %s, from %s.\n", point.Height, archive.FormatTime(time.UnixMicro(point.Timestamp)), location)
		metadata, counts, err := point.Import(ctx, directory, restoreHeight-1)
		if err == nil && counts.Takedowns > 0 {
			fmt.Fprintf(progress, "Takedowns that this state lacks, and that were applied too: %d. --skip-later-takedowns omits them.\n", counts.Takedowns)
		}
		if err == nil && counts.AccountDeletions > 0 {
			fmt.Fprintf(progress, "Later deletions of accounts that were applied too: %d. --skip-later-takedowns omits them.\n", counts.AccountDeletions)
		}
		return metadata, err
	}
	return &restoreInput{certificate.Header{Height: point.Height, Timestamp: point.Timestamp}, point.GetID(), importState, func() {}}, nil
}
