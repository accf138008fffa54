package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func newArchiveCommand() *cobra.Command {
	return newCommandGroup("archive", "Keep incremental backups, and the blocks between them",
		newArchiveSnapshotCommand(),
		newArchiveBlocksCommand(),
		newArchiveListCommand("list", "List the states that an archive can restore", false),
		newArchiveListCommand("verify", "Read every object of an archive, and report any damage", true),
	)
}

func addArchiveDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "`directory` of a replica or a cluster on this machine")
	requireFlags(command, "dir")
}

func newArchiveSnapshotCommand() *cobra.Command {
	var options cluster.ArchiveOptions
	var snapshot archive.SnapshotOptions
	command := &cobra.Command{
		Use: "snapshot ARCHIVE", Short: "Add what has changed since the last snapshot, and delete the expired ones", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("retention") && snapshot.Retention <= 0 {
				return fmt.Errorf("--retention is %v, expected a positive duration", snapshot.Retention)
			}
			target, err := cluster.OpenArchive(options.Directory, arguments[0])
			if err != nil {
				return err
			}
			return addArchiveSnapshot(command, target, options, snapshot, nil)
		},
	}
	addArchiveDirectoryFlag(command, &options.Directory)
	command.Flags().BoolVar(&options.AllowsLoss, "allow-loss", false, "accept a state that lacks acknowledged writes")
	command.Flags().BoolVar(&snapshot.IsFull, "full", false, "share no object with earlier snapshots")
	command.Flags().DurationVar(&snapshot.Retention, "retention", 0, fmt.Sprintf("`duration` for which the archive keeps states from now on; a new one has %.0fh", archive.DefaultRetention.Hours()))
	return command
}

// addArchiveSnapshot also prunes target. It then calls addBlocks, unless that is nil, while the replica retains the blocks after the snapshot.
func addArchiveSnapshot(command *cobra.Command, target *archive.Archive, options cluster.ArchiveOptions, snapshot archive.SnapshotOptions, addBlocks func() error) error {
	var firstDamage sync.Once
	snapshot.OnDamage = func(err error) {
		firstDamage.Do(func() {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: %v. The new snapshot does without it; `archive verify` names the older ones that need it.\n", err)
		})
	}
	snapshot.OnWait = func(tasks []string) {
		fmt.Fprintf(command.ErrOrStderr(), "Waiting for a schema change to remove dropped data, which may have copies of taken-down documents: %s.\n", strings.Join(tasks, ", "))
	}
	var laterErr error
	snapshot.AfterCommit = func(result archive.SnapshotResult) {
		fmt.Fprintf(command.OutOrStdout(), "Added and verified a snapshot: height %d, %s. Wrote %s of its %s, and read %s of the archive.\n",
			result.Header.Height, archive.FormatTime(result.Header.Time()),
			humanize.Bytes(uint64(result.WrittenBytes)), humanize.Bytes(uint64(result.TotalBytes)), humanize.Bytes(uint64(result.ReadBytes)))
		if laterErr = pruneArchive(command, target); addBlocks != nil {
			laterErr = errors.Join(laterErr, addBlocks())
		}
	}
	options.HoldsLog = addBlocks != nil
	_, err := cluster.AddArchiveSnapshot(command.Context(), target, options, snapshot)
	return cmp.Or(err, laterErr)
}

func pruneArchive(command *cobra.Command, target *archive.Archive) error {
	pruned, err := target.Prune(command.Context())
	if err != nil {
		return fmt.Errorf("the snapshot is complete, but the deletion of expired ones has failed, and the next snapshot repeats it: %w", err)
	}
	fmt.Fprintf(command.OutOrStdout(), "The retention is %v. Expired snapshots deleted: %d.\n", pruned.Retention, pruned.DeletedCount)
	return nil
}

func newArchiveListCommand(name, summary string, readsAll bool) *cobra.Command {
	var directory string
	var printsJSON bool
	command := &cobra.Command{
		Use: name + " ARCHIVE", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := cluster.OpenArchive(directory, arguments[0])
			if err != nil {
				return err
			}
			descriptions, err := source.Describe(command.Context(), readsAll)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			if printsJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(descriptions)
			} else {
				err = printArchive(command.OutOrStdout(), descriptions)
			}
			for _, description := range descriptions {
				if description.Problem != "" {
					err = fmt.Errorf("%s: %s", description.Name, description.Problem)
				}
			}
			return err
		},
	}
	addArchiveDirectoryFlag(command, &directory)
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}

func printArchive(output io.Writer, descriptions []archive.Description) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SNAPSHOT\tHEIGHT\tTIME\tLAST HEIGHT\tLAST TIME\tPROBLEM")
	for _, d := range descriptions {
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%s\t%s\n", d.Name, d.Height, archive.FormatTime(d.Time), d.LastHeight, archive.FormatTime(d.LastTime), d.Problem)
	}
	return table.Flush()
}
