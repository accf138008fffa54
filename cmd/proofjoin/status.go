package main

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/cluster"
	"github.com/proofjoin/proofjoin/internal/manifest"
)

func newStatusCommand() *cobra.Command {
	var manifestPath string
	var isJSON bool
	command := &cobra.Command{
		Use: "status", Short: "Show what each replica reports about itself", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			target, err := manifest.Load(manifestPath)
			if err != nil {
				return err
			}
			statuses := cluster.FetchStatuses(command.Context(), target)
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"cluster_id": target.ClusterID, "replicas": statuses})
			} else {
				err = cluster.PrintStatuses(command.OutOrStdout(), statuses)
			}
			if err == nil && !slices.ContainsFunc(statuses, func(entry cluster.EndpointStatus) bool { return entry.Status != nil }) {
				err = errors.New("no replica answered")
			}
			return err
		},
	}
	command.Flags().StringVar(&manifestPath, "cluster", "", "cluster.json `file`")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	requireFlags(command, "cluster")
	return command
}
