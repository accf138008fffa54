package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func newClusterUpCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: "up", Short: "Run one process for each replica of a cluster directory, until SIGTERM", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runDaemon(command, func(environment daemon) error {
				ctx, cancel := context.WithCancel(command.Context())
				defer cancel()
				return cluster.RunUntilCanceled(ctx, directory, selectReloads(environment.hangups, cancel), environment.output, environment.log)
			})
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "cluster `directory`")
	requireFlags(command, "dir")
	return command
}

// selectReloads returns the hangups that ask for a reload. For one that reports the end of the process's terminal
// it calls stop, because nobody could then stop the replicas with Ctrl-C. A closed terminal fails every ioctl.
func selectReloads(hangups <-chan os.Signal, stop func()) <-chan os.Signal {
	hasTerminal := func() bool {
		return term.IsTerminal(int(os.Stdin.Fd())) || term.IsTerminal(int(os.Stderr.Fd()))
	}
	hadTerminal := hasTerminal()
	reloads := make(chan os.Signal, 1)
	go func() {
		for hangup := range hangups {
			if hadTerminal && !hasTerminal() {
				stop()
				return
			}
			select {
			case reloads <- hangup:
			default:
			}
		}
	}()
	return reloads
}
