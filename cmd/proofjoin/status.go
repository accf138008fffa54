package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func newStatusCommand() *cobra.Command {
	var target clusterFlags
	var isJSON bool
	command := &cobra.Command{
		Use: "status", Short: "Show what each replica reports about itself, and compare their certificates", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			remote, err := target.openRemote()
			if err != nil {
				return err
			}
			statuses := remote.FetchStatuses(command.Context())
			conflict, err := remote.FindConflict(command.Context(), statuses)
			if err != nil {
				return err
			}
			if isJSON {
				err = printJSON(command, map[string]any{"cluster_id": remote.Manifest.ClusterID, "replicas": statuses, "conflict": conflict}, true)
			} else {
				err = cluster.PrintStatuses(command.OutOrStdout(), statuses)
			}
			if err == nil && conflict != nil {
				return conflict
			}
			if err == nil && !slices.ContainsFunc(statuses, func(entry cluster.EndpointStatus) bool { return entry.Status != nil }) {
				err = errors.New("no replica answered")
			}
			return err
		},
	}
	target.register(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	return command
}
