// Command proofjoin runs replicas and local clusters, and reads and writes their documents.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

func main() {
	// The first signal cancels the command's context. A second one ends the process at once.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() {
		stop()
		configfile.Interrupt(context.Cause(ctx))
	})
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		if !errors.Is(err, errReported) {
			printError(os.Stderr, err)
		}
		os.Exit(1)
	}
}

func printError(output io.Writer, err error) { fmt.Fprintln(output, "proofjoin:", err) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "proofjoin",
		Short:         "A replicated document store that proves every answer",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	if build, hasBuildInfo := debug.ReadBuildInfo(); hasBuildInfo {
		root.Version = build.Main.Version
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %q", err, command.CommandPath()+" --help")
	})
	root.AddCommand(
		newAccountCommand(),
		newArchiveCommand(),
		newBackupCommand(),
		newBenchCommand(),
		newChangesCommand(),
		newCheckCommand(),
		newClusterCommand(),
		newDeleteCommand(),
		newDemoCommand(),
		newExportCommand(),
		newFeedCommand(),
		newImportCommand(),
		newMemberCommand(),
		newProfileCommand(),
		newPutCommand(),
		newUpdateCommand(),
		newIncrementCommand(),
		newQueryCommand(),
		newResolveCommand(),
		newRestoreCommand(),
		newSchemaCommand(),
		newServeCommand(),
		newStatusCommand(),
		newVerifyConflictCommand(),
		newWitnessCommand(),
	)
	return root
}

// requireFlags marks flags that command defines as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// newCommandGroup returns a command that only holds subcommands. Cobra checks the arguments of
// runnable commands only, so a misspelled subcommand would otherwise succeed.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
