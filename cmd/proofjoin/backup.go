package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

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
		Use: "restore FILE", Short: "Verify a backup and make it the state of stopped replicas", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.BackupPath, options.Progress = arguments[0], command.ErrOrStderr()
			header, height, err := cluster.Restore(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Restored the state of height %d, %s. Restore any other replica with --height %d.\n",
				header.Height, header.Time().UTC().Format(time.RFC3339), height)
			return nil
		},
	}
	command.Flags().StringVar(&options.Directory, "dir", "", "`directory` of a replica or a cluster, without data directories")
	command.Flags().Uint64Var(&options.Height, "height", 0, "height to resume at, as printed by the first replica's restore")
	requireFlags(command, "dir")
	return command
}
