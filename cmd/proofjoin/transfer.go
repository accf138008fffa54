package main

import (
	"fmt"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
)

func newExportCommand() *cobra.Command {
	var client clientFlags
	command := &cobra.Command{
		Use:     "export --cluster FILE",
		Short:   "Print every document and account as verified JSON Lines, all at one height",
		Example: "  proofjoin export --cluster c/cluster.json | gzip > documents.jsonl.gz",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return client.runSession(func(_ *proofjoin.Client, session *proofjoin.Session) error {
				snapshot, err := session.LeaseSnapshot(command.Context())
				if err != nil {
					return err
				}
				bar, total := terminal.NewProgressBar(command.ErrOrStderr(), -1, progressbar.OptionShowCount(), progressbar.OptionSetDescription("documents")), 0
				err = transfer.Export(command.Context(), snapshot, command.OutOrStdout(), func(documentCount int) {
					total += documentCount
					_ = bar.Add(documentCount)
				})
				_ = bar.Clear()
				if err != nil {
					return fmt.Errorf("the export is incomplete, after %d documents: %w", total, err)
				}
				command.PrintErrf("exported %d documents, verified at height %d\n", total, snapshot.Height())
				return nil
			})
		},
	}
	client.registerWithSession(command)
	return command
}
