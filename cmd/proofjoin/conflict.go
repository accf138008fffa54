package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/witness"
)

func newVerifyConflictCommand() *cobra.Command {
	var target clusterFlags
	command := &cobra.Command{
		Use:   "verify-conflict (EVIDENCE_FILE | CERTIFICATE CERTIFICATE)",
		Short: "Check that a witness's evidence, or two certificates, prove two histories of a cluster", Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			remote, err := target.openRemote()
			if err != nil {
				return err
			}
			reason, err := verifyConflict(command.Context(), remote, arguments)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The voters of cluster %s have certified two histories: %s.\n", remote.Manifest.ClusterID, reason)
			return err
		},
	}
	target.register(command)
	return command
}

// verifyConflict sends no request for an evidence file.
func verifyConflict(ctx context.Context, remote *cluster.Remote, arguments []string) (reason string, err error) {
	if len(arguments) == 2 {
		conflict, err := remote.VerifyConflict(ctx, [2]string(arguments))
		if err != nil {
			return "", err
		}
		return conflict.Reason, nil
	}
	evidence, err := witness.ReadFile(arguments[0])
	if err != nil {
		return "", err
	}
	signers, err := remote.Manifest.NewSignerSet()
	if err != nil {
		return "", fmt.Errorf("cluster.json: %w", err)
	}
	return evidence.Verify(remote.Manifest.ClusterID, signers)
}
