package main

import (
	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func newCheckCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: "check", Short: "Recompute every hash and index of a stopped replica", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return cluster.Check(command.Context(), directory, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` of a replica, or of a cluster")
	requireFlags(command, "dir")
	return command
}
