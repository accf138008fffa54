package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func newClusterCommand() *cobra.Command {
	return newCommandGroup("cluster", "Create a cluster and run it on this machine",
		newClusterInitCommand(), newClusterLoadCommand(), newClusterUpCommand(), newClusterKeygenCommand())
}

// addSettingsFlags defines the flags that set a new replica's config.Settings.
func addSettingsFlags(command *cobra.Command, settings *config.Settings) {
	flags := command.Flags()
	flags.Var(&settings.Memory, "memory", "memory of each replica, such as 16GiB (default: three quarters of a host's, divided among its replicas)")
	flags.Lookup("memory").DefValue = "0"
	flags.StringVar(&settings.TLSCertificateFile, "tls-certificate", "", "PEM `file` for HTTPS, as a path on each host, absolute or within the replica's directory")
	flags.StringVar(&settings.TLSKeyFile, "tls-key", "", "PEM `file` of that certificate's key")
	flags.StringSliceVar(&settings.TrustedProxies, "trusted-proxies", nil, "`addresses` or networks of the load balancers whose X-Forwarded-For names the client")
}

// genesisFlags name the files from which a new cluster is made.
type genesisFlags struct {
	schemaPath, importPath, workloadPath string
	backupPath, backupMembersPath        string
	scale                                float64
	identityPaths                        []string
	// seed is set by apply if there is a backup, until close.
	seed *cluster.Seed
}

func newClusterInitCommand() *cobra.Command {
	var options cluster.InitOptions
	var genesis genesisFlags
	command := &cobra.Command{
		Use: "init", Short: "Create the directories, keys and initial state of a cluster", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer genesis.close()
			if err := genesis.apply(command, &options); err != nil {
				return err
			}
			options.Progress = command.ErrOrStderr()
			options.Summary = command.OutOrStdout()
			return cluster.Init(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "cluster `directory` to create")
	flags.IntVar(&options.Replicas, "replicas", 4, "number of voting replicas")
	flags.IntVar(&options.NonVoting, "non-voting", 0, "number of further replicas that only serve")
	flags.IntVar(&options.Quorum, "quorum", 0, "signatures in a certificate (default: a majority; required for an odd number of replicas)")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "`hosts` that the replicas are assigned to in turn (default: loopback)")
	flags.IntVar(&options.BasePort, "base-port", 0, fmt.Sprintf("first port on each host; a replica takes three (default: %d with --hosts, else free ports)", cluster.DefaultBasePort))
	flags.BoolVar(&options.LinkState, "link-state", false, "hard-link the replicas' initial tables instead of copying them; for benchmarks")
	flags.BoolVar(&options.SkipState, "skip-state", false, "create no state; run \"cluster load\" on each host instead")
	flags.StringSliceVar(&genesis.identityPaths, "identities", nil, "identity.json `files` from \"cluster keygen\", one for each replica (default: generate the keys here)")
	addSettingsFlags(command, &options.Settings)
	requireFlags(command, "dir")
	genesis.define(command)
	command.MarkFlagsMutuallyExclusive("skip-state", "import", "workload", "backup")
	command.MarkFlagsMutuallyExclusive("skip-state", "schema")
	command.MarkFlagsMutuallyExclusive("skip-state", "link-state")
	return command
}

func newClusterLoadCommand() *cobra.Command {
	var directory, keyPath string
	var genesis genesisFlags
	command := &cobra.Command{
		Use: "load", Short: "Build the initial state of one replica of a cluster that was created with --skip-state", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options := cluster.InitOptions{Progress: command.ErrOrStderr(), Summary: command.OutOrStdout()}
			defer genesis.close()
			if err := genesis.apply(command, &options); err != nil {
				return err
			}
			adminKey, err := manifest.LoadKey(keyPath)
			if err != nil {
				return err
			}
			return cluster.LoadState(command.Context(), directory, adminKey, options)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the replica's `directory`")
	command.Flags().StringVar(&keyPath, "key", "", "the cluster's admin.key `file`")
	requireFlags(command, "dir", "key")
	genesis.define(command)
	return command
}

func (g *genesisFlags) define(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&g.schemaPath, "schema", "", "schema `file` (default: the bundled social schema)")
	flags.StringVar(&g.importPath, "import", "", "JSON Lines `file` of initial documents, plain or gzip")
	flags.StringVar(&g.workloadPath, "workload", "", "workload `file` from which to generate initial documents")
	flags.Float64Var(&g.scale, "scale", 0, "fraction of the workload's size")
	flags.StringVar(&g.backupPath, "backup", "", "backup `file` of another cluster, whose schema and documents the new one starts with")
	flags.StringVar(&g.backupMembersPath, "backup-members", "", "that cluster's members.json `file`, against which the backup is verified")
	command.MarkFlagsMutuallyExclusive("import", "workload", "backup")
	command.MarkFlagsMutuallyExclusive("schema", "backup")
	command.MarkFlagsRequiredTogether("backup", "backup-members")
	command.MarkFlagsRequiredTogether("workload", "scale")
}

func (g *genesisFlags) close() {
	if g.seed != nil {
		_ = g.seed.Close() // It only removes temporary files.
	}
}

// apply sets options from the flags. The caller calls close, also after an error.
func (g *genesisFlags) apply(command *cobra.Command, options *cluster.InitOptions) (err error) {
	if g.backupPath != "" {
		if g.seed, err = cluster.OpenSeed(command.Context(), g.backupPath, g.backupMembersPath); err != nil {
			return err
		}
		options.SchemaJSON, options.IsSchemaInUse, options.Genesis = g.seed.SchemaJSON, true, g.seed.ListShards
	}
	for _, path := range g.identityPaths {
		identity, err := membership.LoadIdentity(path)
		if err != nil {
			return err
		}
		options.Identities = append(options.Identities, identity)
	}
	if g.schemaPath != "" {
		if options.SchemaJSON, err = configfile.Read(g.schemaPath); err != nil {
			return err
		}
	}
	if g.importPath != "" {
		file, err := configfile.RunInterruptibly(os.Open, g.importPath)
		if err != nil {
			return err
		}
		context.AfterFunc(command.Context(), func() { file.Close() })
		options.Genesis = func(dataSchema *schema.Schema, adminKey ed25519.PrivateKey) ([]bulkload.Shard, error) {
			reader, err := jsonl.NewReader(file, dataSchema, write.NewAdminAccount(write.GetPublicKey(adminKey)))
			if err != nil {
				return nil, err
			}
			return []bulkload.Shard{reader.All()}, nil
		}
	}
	if g.workloadPath != "" {
		spec, err := workload.Load(g.workloadPath)
		if err != nil {
			return err
		}
		dataset, err := workload.NewDataset(spec, g.scale)
		if err != nil {
			return err
		}
		options.Genesis = dataset.Genesis
		if g.schemaPath == "" {
			options.SchemaJSON = dataset.GetSchemaJSON()
		}
	}
	return nil
}

func newClusterKeygenCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: "keygen", Short: "Generate one replica's keys on its own host", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := membership.CreateKeys(directory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created %s, which stays on this host, and %s, which is public.\n",
				filepath.Join(directory, membership.KeyFileName), filepath.Join(directory, membership.IdentityFileName))
			return nil
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the replica's `directory`")
	requireFlags(command, "dir")
	return command
}
