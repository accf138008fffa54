package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
)

type importFlags struct {
	client            clientFlags
	keyPath, name     string
	restart, abandons bool
}

func newImportCommand() *cobra.Command {
	flags := importFlags{client: clientFlags{options: proofjoin.Options{Timeout: transfer.DefaultRequestTimeout}}}
	command := &cobra.Command{
		Use:   "import --cluster FILE --key FILE INPUT",
		Short: "Write the documents of a JSON Lines file, plain or gzip",
		Long: `Write the documents of a JSON Lines file, plain or gzip, as an admin. INPUT may be - for standard input.
A record replaces the document with the same key. The cluster records which lines are written, so after an
interruption or a bad record, the same command resumes where it stopped.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := proofjoin.LoadKey(flags.keyPath)
			if err != nil {
				return err
			}
			client, err := flags.client.openClient()
			if err != nil {
				return err
			}
			defer client.Close()
			if flags.abandons {
				return abandonImport(command, client, key, cmp.Or(flags.name, arguments[0]))
			}
			return flags.runImport(command, client, key, arguments[0])
		},
	}
	flags.client.register(command)
	command.Flags().StringVar(&flags.keyPath, "key", "", "key file of an admin")
	command.Flags().StringVar(&flags.name, "checkpoint", "", "path or id under which the cluster records the progress (default: INPUT, or for a pipe its first line)")
	command.Flags().BoolVar(&flags.restart, "restart", false, "import from the first line, even if an earlier run wrote some")
	command.Flags().BoolVar(&flags.abandons, "abandon", false, "only delete the record of the progress of the unfinished import with the path or id INPUT")
	command.MarkFlagsMutuallyExclusive("restart", "abandon")
	requireFlags(command, "key")
	return command
}

func abandonImport(command *cobra.Command, client *proofjoin.Client, key *proofjoin.Key, name string) error {
	id, err := transfer.GetImportID(name)
	if err != nil {
		return err
	}
	lineCount, err := transfer.AbandonImport(command.Context(), client.NewSession(), key, id)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "abandoned %s; its first %d lines stay written\n", id, lineCount)
	return err
}

func (f *importFlags) runImport(command *cobra.Command, client *proofjoin.Client, key *proofjoin.Key, path string) (err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = configfile.RunInterruptibly(os.Open, path); err != nil {
			return err
		}
		defer file.Close()
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size, name, earlierCheckpointPath := int64(-1), f.name, f.name
	if info.Mode().IsRegular() && path != "-" {
		size = info.Size() + 1 // The bar stays unfinished while the last batches are in flight.
		name = cmp.Or(f.name, path)
		earlierCheckpointPath = cmp.Or(f.name, transfer.GetEarlierCheckpointPath(client.ClusterID(), path))
	}
	if !f.restart {
		if err := transfer.CheckNoEarlierCheckpoint(earlierCheckpointPath); err != nil {
			return err
		}
	}
	job := transfer.Import{Session: client.NewSession(), Key: key, Input: file, Restart: f.restart}
	if name != "" {
		if job.ID, err = transfer.GetImportID(name); err != nil {
			return err
		}
	}
	bar := terminal.NewProgressBar(command.ErrOrStderr(), size)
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
		return f.printReport(command, report)
	}
	report, err := job.Run(command.Context())
	_ = bar.Clear()
	switch {
	case err == nil:
		return nil
	case errors.Is(err, transfer.ErrPositionLost), report.DocumentCount == 0:
		return fmt.Errorf("%s: %w\nthis run %s", path, err, report)
	case f.restart:
		return fmt.Errorf("%s: %w\nthis run %s; the same command without --restart resumes", path, err, report)
	}
	return fmt.Errorf("%s: %w\nthis run %s; the same command resumes", path, err, report)
}

func (f *importFlags) printReport(command *cobra.Command, report transfer.Report) error {
	// The next command has a new session, and would accept a replica that is a block behind.
	if remote, err := f.client.openRemote(); err == nil && len(f.client.options.Endpoints) == 0 {
		remote.WaitForHeight(command.Context(), report.Height)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), report)
	return err
}
