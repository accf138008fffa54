package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
)

// clusterFlags are the flags of every command that reaches a running cluster.
type clusterFlags struct{ clusterPath, caPath string }

func (f *clusterFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.clusterPath, "cluster", "", "the cluster's cluster.json")
	command.Flags().StringVar(&f.caPath, "ca-file", "", "PEM certificates to trust for https endpoints, in place of the system's")
	requireFlags(command, "cluster")
}

// loadTLSConfig returns nil without --ca-file.
func (f *clusterFlags) loadTLSConfig() (config *tls.Config, err error) {
	if f.caPath != "" {
		if config, err = configfile.LoadTLSConfig(f.caPath); err != nil {
			return nil, fmt.Errorf("--ca-file: %w", err)
		}
	}
	return config, nil
}

func (f *clusterFlags) openRemote() (*cluster.Remote, error) {
	target, err := manifest.Load(f.clusterPath)
	if err != nil {
		return nil, err
	}
	config, err := f.loadTLSConfig()
	return cluster.NewRemote(target, config), err
}

// clientFlags are the flags of every command that uses the SDK.
type clientFlags struct {
	clusterFlags
	sessionPath string
	// getContext returns the context of the command that has --session.
	getContext func() context.Context
	options    proofjoin.Options
}

func (f *clientFlags) register(command *cobra.Command) {
	f.clusterFlags.register(command)
	flags := command.Flags()
	flags.StringSliceVar(&f.options.Endpoints, "endpoints", nil, "base URLs to use in place of those in cluster.json")
	flags.DurationVar(&f.options.MaxAge, "max-age", proofjoin.DefaultMaxAge, "refuse a root that is older than this")
	flags.BoolVar(&f.options.TrustWallClock, "trust-clock", false, "skip the nonce exchange that checks this machine's clock, which takes about one block")
	// See Options.NoncePerRead for why this is off, and when to turn it on.
	flags.BoolVar(&f.options.NoncePerRead, "nonce-per-read", false, "accept only a root that is newer than the read, even if this machine's clocks stop; each read takes one to two blocks longer")
	command.MarkFlagsMutuallyExclusive("trust-clock", "nonce-per-read")
	flags.DurationVar(&f.options.Timeout, "timeout", cmp.Or(f.options.Timeout, proofjoin.DefaultTimeout), "time limit of each request, retries included")
}

// registerWithSession is register for a command that calls runSession.
func (f *clientFlags) registerWithSession(command *cobra.Command) {
	f.register(command)
	f.getContext = command.Context
	command.Flags().StringVar(&f.sessionPath, "session", "", "file that carries the session from one command to the next, so that its height never decreases")
}

func (f *clientFlags) openClient() (*proofjoin.Client, error) {
	if f.options.MaxAge <= 0 || f.options.Timeout <= 0 {
		return nil, fmt.Errorf("--max-age is %v and --timeout is %v, expected both to be more than 0", f.options.MaxAge, f.options.Timeout)
	}
	var err error
	if f.options.TLSConfig, err = f.loadTLSConfig(); err != nil {
		return nil, err
	}
	return proofjoin.Open(f.clusterPath, f.options)
}

// runSession calls function with the session of --session, or a new one.
func (f *clientFlags) runSession(function func(*proofjoin.Client, *proofjoin.Session) error) error {
	client, err := f.openClient()
	if err != nil {
		return err
	}
	defer client.Close()
	if f.sessionPath == "" {
		return function(client, client.NewSession())
	}
	session := client.NewSharedSession(sessionFile{f.sessionPath, f.options.Timeout, f.getContext()}.update)
	if err := session.SyncShared(); err != nil {
		return err
	}
	return errors.Join(function(client, session), session.SyncShared())
}

// readFlags are the flags of the commands that run one query.
type readFlags struct {
	clientFlags
	height uint64
}

func (f *readFlags) register(command *cobra.Command) {
	f.registerWithSession(command)
	command.Flags().Uint64Var(&f.height, "height", 0, "read at this recent height, however old its root is")
}

func (f *readFlags) runQuerier(function func(proofjoin.Querier) error) error {
	return f.runSession(func(client *proofjoin.Client, session *proofjoin.Session) error {
		if f.height != 0 {
			return function(client.AtHeight(f.height))
		}
		return function(session)
	})
}

// readInput returns the content of the file at path, or of standard input if path is "-".
func readInput(command *cobra.Command, path string) ([]byte, error) {
	read := configfile.Read
	if path == "-" {
		read = func(string) ([]byte, error) { return configfile.ReadAll(command.InOrStdin(), "standard input") }
	}
	return configfile.RunInterruptibly(read, path)
}

// printJSON prints value on one line, or indented for a person.
func printJSON(command *cobra.Command, value any, isCompact bool) error {
	return terminal.WriteJSON(command.OutOrStdout(), value, !isCompact)
}
