package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/archive/objectstore"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func newBackupCommand() *cobra.Command {
	var options cluster.BackupOptions
	command := &cobra.Command{
		Use: "backup FILE", Short: "Write a certified snapshot of a running replica", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Path, options.Progress = arguments[0], command.ErrOrStderr()
			header, err := cluster.Backup(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote and verified %s: height %d, %s.\n", arguments[0], header.Height, header.Time().UTC().Format(time.RFC3339))
			return nil
		},
	}
	command.Flags().StringVar(&options.Directory, "dir", "", "`directory` of a replica or a cluster that runs on this machine")
	command.Flags().BoolVar(&options.AllowsLoss, "allow-loss", false, "accept a state that lacks acknowledged writes")
	requireFlags(command, "dir")
	return command
}

func newRestoreCommand() *cobra.Command {
	options := cluster.RestoreOptions{SkipsExpiryWait: hasFaultInjection}
	command := &cobra.Command{
		Use: "restore FILE|ARCHIVE", Short: "Verify a backup and make it the state of stopped replicas", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("until-height") && options.Target.Height == 0 {
				return errors.New("--until-height is 0, expected at least 1")
			}
			if command.Flags().Changed("until-time") && options.Target.Time.IsZero() {
				return errors.New("--until-time is in the year 1, expected a time of the archive")
			}
			options.BackupPath, options.Progress = arguments[0], command.ErrOrStderr()
			header, height, err := cluster.Restore(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Restored the state of height %d, %s. Restore any other replica with %s.\n",
				header.Height, archive.FormatTime(header.Time()), formatRestoreFlags(options, header.Height, height))
			return nil
		},
	}
	command.Flags().StringVar(&options.Directory, "dir", "", "`directory` of a replica or a cluster, without data directories")
	command.Flags().Uint64Var(&options.Height, "height", 0, "height to resume at, as printed by the first replica's restore")
	command.Flags().Uint64Var(&options.Target.Height, "until-height", 0, "restore an archive's state at this `height`")
	command.Flags().TimeVar(&options.Target.Time, "until-time", time.Time{}, []string{time.RFC3339Nano}, "restore an archive's state at this `time`, such as 2027-01-08T19:00:00Z")
	command.Flags().BoolVar(&options.Target.SkipsLaterTakedowns, "skip-later-takedowns", false, "omit the archive's takedowns and deletions of accounts that the restored state lacks")
	command.MarkFlagsMutuallyExclusive("until-height", "until-time")
	requireFlags(command, "dir")
	return command
}

// formatRestoreFlags returns the flags with which another host restores the state at stateHeight as options did.
func formatRestoreFlags(options cluster.RestoreOptions, stateHeight, resumeHeight uint64) string {
	flags := fmt.Sprint("--height ", resumeHeight)
	if objectstore.IsLocation(options.BackupPath) {
		flags += fmt.Sprint(" --until-height ", stateHeight)
	}
	if options.Target.SkipsLaterTakedowns {
		flags += " --skip-later-takedowns"
	}
	return flags
}
