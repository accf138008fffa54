package main

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/signedrequest"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
)

func newExportCommand() *cobra.Command {
	var client clientFlags
	var keyPath string
	command := &cobra.Command{
		Use:     "export --cluster FILE",
		Short:   "Print every document and account as verified JSON Lines, all at one height",
		Example: "  proofjoin export --cluster c/cluster.json | gzip > documents.jsonl.gz",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if keyPath != "" {
				var err error
				if client.options.Transport, err = newSigningTransport(&client.clusterFlags, keyPath); err != nil {
					return err
				}
			}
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
				if errors.Is(err, proofjoin.ErrNotRetained) {
					err = fmt.Errorf("%w; its replica has restarted, or has ended the lease after 12 h or for its disk space, which is not limited with an admin's --key", err)
				}
				if err != nil {
					return fmt.Errorf("the export is incomplete, after %d documents: %w", total, err)
				}
				command.PrintErrf("exported %d documents, verified at height %d\n", total, snapshot.Height())
				return nil
			})
		},
	}
	client.registerWithSession(command)
	command.Flags().StringVar(&keyPath, "key", "", "key file of an admin, for one of the leases that anonymous clients cannot take")
	return command
}

func newSigningTransport(flags *clusterFlags, keyPath string) (http.RoundTripper, error) {
	key, err := proofjoin.LoadKey(keyPath)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := flags.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	base := http.DefaultTransport.(*http.Transport).Clone()
	base.TLSClientConfig = tlsConfig
	return &signedrequest.Transport{Account: key.Account, Key: key.PrivateKey, Base: base}, nil
}
