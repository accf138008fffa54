package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
)

// watchFlags are the flags of the commands that can repeat their query.
type watchFlags struct {
	readFlags
	isWatching bool
}

func (f *watchFlags) register(command *cobra.Command) {
	f.readFlags.register(command)
	command.Flags().BoolVar(&f.isWatching, "watch", false, "print the answer again whenever it changes, until interrupted")
	command.MarkFlagsMutuallyExclusive("height", "watch")
}

// printAnswers passes the answer of query to printAnswer and, with --watch, each later one that differs.
func (f *watchFlags) printAnswers(ctx context.Context, query proofjoin.Query, printAnswer func(*proofjoin.Result) error) error {
	if !f.isWatching {
		return f.runQuerier(func(querier proofjoin.Querier) error {
			result, err := querier.Query(ctx, query)
			if err != nil {
				return err
			}
			return printAnswer(result)
		})
	}
	return f.runSession(func(_ *proofjoin.Client, session *proofjoin.Session) error {
		for result, err := range session.Watch(ctx, query) {
			if err != nil {
				return ignoreInterrupt(ctx, err)
			}
			if err := printAnswer(result); err != nil {
				return err
			}
		}
		return nil
	})
}

// ignoreInterrupt returns nil for the error with which a signal ends a command that has no other end.
func ignoreInterrupt(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}
