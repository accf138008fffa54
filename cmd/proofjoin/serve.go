package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/server"
)

func newServeCommand() *cobra.Command {
	var directory string
	var level slog.Level
	var lostVoterArguments []string
	var isJSON, shouldWatchInput bool
	command := &cobra.Command{
		Use: "serve", Short: "Run one replica, until SIGTERM; SIGHUP reloads its TLS certificate", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			lostVoters := make([]uint32, len(lostVoterArguments))
			for position, argument := range lostVoterArguments {
				var err error
				if lostVoters[position], err = parseReplicaIndex(argument); err != nil {
					return fmt.Errorf("--lost-voters: %w", err)
				}
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if shouldWatchInput {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin()) // An error also means that the input has ended.
					cancel()
				}()
			}
			return runDaemon(command, func(environment daemon) error {
				options := &slog.HandlerOptions{Level: level}
				var handler slog.Handler = slog.NewTextHandler(environment.log, options)
				if isJSON {
					handler = slog.NewJSONHandler(environment.log, options)
				}
				slog.SetDefault(slog.New(handler)) // Libraries that use package log would otherwise bypass the queue.
				return server.Run(ctx, server.Options{
					Directory: directory, Logger: slog.Default(), LostVoters: lostVoters,
					Reloads: environment.hangups, GetDroppedLogLineCount: environment.log.GetDroppedCount,
				})
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "the replica's `directory`")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "lowest `level` that is logged: debug, info, warn or error")
	flags.BoolVar(&isJSON, "log-json", false, "log JSON objects instead of key=value lines")
	flags.BoolVar(&shouldWatchInput, "stop-on-stdin-close", false, "stop when standard input ends, so that the replica does not outlive its parent")
	flags.StringSliceVar(&lostVoterArguments, "lost-voters", nil, "comma-separated `indexes` of voters that are gone permanently, so that this start does not wait for them")
	requireFlags(command, "dir")
	return command
}
