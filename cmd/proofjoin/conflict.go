package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newVerifyConflictCommand() *cobra.Command {
	var target clusterFlags
	command := &cobra.Command{
		Use: "verify-conflict CERTIFICATE CERTIFICATE", Short: "Check that two certificates prove two histories of a cluster", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			remote, err := target.openRemote()
			if err != nil {
				return err
			}
			conflict, err := remote.VerifyConflict(command.Context(), [2]string(arguments))
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The voters of cluster %s have certified two histories: %s.\n", remote.Manifest.ClusterID, conflict.Reason)
			return err
		},
	}
	target.register(command)
	return command
}
