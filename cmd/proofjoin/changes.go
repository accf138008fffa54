package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
)

type changesFlags struct {
	clientFlags
	query        proofjoin.ChangeQuery
	positionPath string
	isFollowing  bool
}

func newChangesCommand() *cobra.Command {
	var f changesFlags
	command := &cobra.Command{
		Use:   "changes --cluster FILE",
		Short: "Print every put, delete and takedown after a position, verified, as JSON Lines",
		Example: `  proofjoin changes --cluster c/cluster.json --after 1200 --collection posts
  proofjoin changes --cluster c/cluster.json --position-file indexer.position --follow`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := f.loadPosition(); err != nil {
				return err
			}
			return f.runSession(func(_ *proofjoin.Client, session *proofjoin.Session) error {
				return f.printChanges(command.Context(), command.OutOrStdout(), session)
			})
		},
	}
	f.registerWithSession(command)
	flags := command.Flags()
	flags.StringVar((*string)(&f.query.After), "after", "", "a height, or the position of a change; the default is the oldest retained position")
	flags.StringVar(&f.positionPath, "position-file", "", "file that gets the position after each printed page, and replaces --after once it exists")
	flags.StringSliceVar(&f.query.Collections, "collection", nil, "print only the changes of these collections and of the schema")
	flags.BoolVar(&f.query.OmitDocuments, "keys-only", false, "omit the documents")
	flags.BoolVar(&f.isFollowing, "follow", false, "wait for further changes until interrupted")
	return command
}

func (f *changesFlags) loadPosition() error {
	if f.positionPath == "" {
		return nil
	}
	saved, err := configfile.Read(f.positionPath)
	if errors.Is(err, fs.ErrNotExist) {
		// A missing directory would otherwise fail only after a page is printed.
		if _, err = os.Stat(filepath.Dir(f.positionPath)); err == nil {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("--position-file: %w", err)
	}
	// The empty position would skip pruned changes without an error.
	if f.query.After = proofjoin.Position(strings.TrimSpace(strings.TrimPrefix(string(saved), "\ufeff"))); f.query.After == "" {
		return fmt.Errorf("--position-file %s is empty, expected a position or no file", f.positionPath)
	}
	return nil
}

// printChanges saves a position only after the changes before it are durable, so a crash or a power loss repeats changes and loses none.
func (f *changesFlags) printChanges(ctx context.Context, output io.Writer, session *proofjoin.Session) error {
	for page, err := range session.FollowChanges(ctx, f.query) {
		if err != nil && f.isFollowing {
			return ignoreInterrupt(ctx, err)
		} else if err != nil {
			return err
		}
		if err = terminal.WriteJSONValues(output, page.Changes, false); err == nil && f.positionPath != "" {
			if err = syncOutput(output); err == nil {
				err = atomicfile.Write(f.positionPath, []byte(page.Position+"\n"), 0o644)
			}
		}
		if err != nil || !page.HasMore && !f.isFollowing {
			return err
		}
	}
	return nil
}

// syncOutput makes what was written to a regular file durable. A pipe or a terminal stores nothing.
func syncOutput(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
