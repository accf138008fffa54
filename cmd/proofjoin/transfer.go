package main

import (
	"fmt"
	"io"
	"os"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
)

func newImportCommand() *cobra.Command {
	client := clientFlags{options: proofjoin.Options{Timeout: transfer.DefaultRequestTimeout}}
	var keyPath string
	var job transfer.FileImport
	command := &cobra.Command{
		Use:   "import --cluster FILE --key FILE INPUT",
		Short: "Write the documents of a JSON Lines file, plain or gzip",
		Long: `Write the documents of a JSON Lines file, plain or gzip, as an admin. INPUT may be - for standard input.
A record replaces the document with the same key. After an interruption or a bad record, the same
command resumes where it stopped.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if job.Key, err = proofjoin.LoadKey(keyPath); err != nil {
				return err
			}
			if job.Client, err = client.openClient(); err != nil {
				return err
			}
			defer job.Client.Close()
			return runImport(command, &job, arguments[0], func(report transfer.Report) error {
				// The next command has a new session, and would accept a replica that is a block behind.
				if remote, err := client.openRemote(); err == nil && len(client.options.Endpoints) == 0 {
					remote.WaitForHeight(command.Context(), report.Height)
				}
				_, err := fmt.Fprintln(command.OutOrStdout(), report)
				return err
			})
		},
	}
	client.register(command)
	command.Flags().StringVar(&keyPath, "key", "", "key file of an admin")
	command.Flags().StringVar(&job.CheckpointPath, "checkpoint", "", "file that records the progress (default: one in the user's cache directory)")
	command.Flags().BoolVar(&job.Restart, "restart", false, "import from the first line, even if an earlier run wrote some")
	requireFlags(command, "key")
	return command
}

func runImport(command *cobra.Command, job *transfer.FileImport, path string, printReport func(transfer.Report) error) (err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = runInterruptibly(command.Context(), os.Open, path); err != nil {
			return err
		}
		defer file.Close()
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size := int64(-1)
	if info.Mode().IsRegular() && path != "-" {
		size = info.Size() + 1 // The bar stays unfinished while the last batches are in flight.
		if job.CheckpointPath == "" {
			if job.CheckpointPath, err = transfer.GetCheckpointPath(job.Client.ClusterID(), path); err != nil {
				command.PrintErrf("an interrupted import will not resume without --checkpoint: %v\n", err)
			}
		}
	}
	bar := terminal.NewProgressBar(command.ErrOrStderr(), size)
	job.Input = file
	job.Notify = func(message string) {
		_ = bar.Clear()
		command.PrintErrln(message)
	}
	job.OnProgress = func(documentCount int) {
		// A pipe has no offset, and then the bar is a spinner.
		offset, _ := file.Seek(0, io.SeekCurrent)
		bar.Describe(fmt.Sprintf("%d documents written", documentCount))
		_ = bar.Set64(offset)
	}
	job.OnSuccess = func(report transfer.Report) error {
		_ = bar.Clear()
		return printReport(report)
	}
	report, err := job.Run(command.Context())
	_ = bar.Clear()
	if err == nil {
		return nil
	}
	if job.CheckpointPath != "" && report.DocumentCount > 0 {
		return fmt.Errorf("%s: %w\nthis run %s; the same command resumes", path, err, report)
	}
	return fmt.Errorf("%s: %w\nthis run %s", path, err, report)
}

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
