// Command faultcheck checks a cluster's promises under load and faults. See docs/faultcheck.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/tests/faults/history"
	"github.com/proofjoin/proofjoin/tests/faults/injector"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

func main() {
	root := &cobra.Command{Use: "faultcheck", Short: "Check a cluster's promises under load and faults", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newRecordCommand(), newCheckCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		os.Exit(1)
	}
}

// loadFlags describes the dataset and the clients.
type loadFlags struct {
	workloadPath               string
	scale, readRate, writeRate float64
	seed                       uint32
}

func addLoadFlags(command *cobra.Command) *loadFlags {
	load, flags := &loadFlags{}, command.Flags()
	flags.StringVar(&load.workloadPath, "workload", "", "workload file (default: the bundled workloads/social.json)")
	flags.Float64Var(&load.scale, "scale", 0.01, "scale of the dataset")
	flags.Float64Var(&load.readRate, "read-rate", 100, "new feed sessions per second")
	flags.Float64Var(&load.writeRate, "write-rate", 300, "writes per second")
	flags.Uint32Var(&load.seed, "seed", 1, "seed of the workload and the faults")
	return load
}

func (l *loadFlags) createDataset() (_ *workload.Dataset, err error) {
	if !(l.readRate > 0 && l.writeRate > 0) {
		return nil, fmt.Errorf("the read rate is %g and the write rate %g, expected both above 0", l.readRate, l.writeRate)
	}
	spec := workload.Default()
	if l.workloadPath != "" {
		if spec, err = workload.Load(l.workloadPath); err != nil {
			return nil, err
		}
	}
	if spec.Dataset.HasFollows() {
		return nil, fmt.Errorf("workload %q has dataset.follows, expected one without: only bench checks following timelines", spec.Name)
	}
	return workload.NewDataset(spec, l.scale)
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run a local cluster under load and seeded faults, and check its history", Args: cobra.NoArgs}
	load, flags := addLoadFlags(command), command.Flags()
	options := injector.Options{Progress: os.Stderr, Settings: config.Settings{Memory: 512 << 20}}
	flags.StringVar(&options.Directory, "dir", "", "new directory for the cluster, its logs and the history (required)")
	flags.IntVar(&options.ReplicaCount, "replicas", 4, "number of voters")
	flags.Var(&options.Settings.Memory, "memory", "memory setting of each replica")
	flags.DurationVar(&options.WriteCost, "write-cost", 0, "time added to the execution of each write; 1ms limits the capacity to under 1,000 writes/s")
	flags.DurationVar(&options.Interval, "interval", 0, "time from each recovery to the next fault")
	flags.Float64Var(&options.SingleReplicaRate, "single-replica-rate", 8, "reads per second, and writes, of each client that knows one replica")
	flags.DurationVar((*time.Duration)(&options.Settings.BlockInterval), "block-interval", 0, "time between blocks (default: by the number of replicas)")
	processorCount := flags.Int("processors", 2, "GOMAXPROCS of each replica")
	logRetention := flags.Duration("log-retention", 0, "log retention of each replica; a short one forces state syncs")
	flags.StringVar(&options.Start.Executable, "binary", "", "proofjoin built with -tags faultinjection (default: build it in this checkout)")
	flags.StringSliceVar(&options.Kinds, "kinds", injector.ListDefaultKinds(), `kinds of fault, or patterns such as "member-*"; also "overload", "write-overload", and "a/b" for b during a`)
	flags.IntVar(&options.FaultCount, "faults", 0, "number of faults (default: one of each kind)")
	_ = command.MarkFlagRequired("dir") // The flag exists.
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Dataset, err = load.createDataset(); err != nil {
			return err
		}
		options.ReadRate, options.WriteRate, options.Seed = load.readRate, load.writeRate, load.seed
		options.Settings.LogRetention, options.Start.Environment = config.Duration(*logRetention), []string{fmt.Sprint("GOMAXPROCS=", *processorCount)}
		if options.Kinds = injector.ExpandKinds(options.Kinds); options.FaultCount == 0 {
			options.FaultCount = len(options.Kinds)
		}
		if err := os.Mkdir(options.Directory, 0o755); err != nil {
			return err
		}
		if options.Start.Executable == "" {
			if options.Start.Executable, err = buildReplica(options.Directory); err != nil {
				return err
			}
		}
		if err := injector.Run(command.Context(), options); err != nil {
			return err
		}
		return checkHistory(filepath.Join(options.Directory, injector.HistoryFileName), nil)
	}
	return command
}

func buildReplica(directory string) (string, error) {
	executable, err := filepath.Abs(filepath.Join(directory, "proofjoin"))
	if err != nil {
		return "", err
	}
	output, err := exec.Command("go", "build", "-tags", "faultinjection", "-o", executable, "github.com/proofjoin/proofjoin/cmd/proofjoin").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build the replica: %w: %s", err, output)
	}
	return executable, nil
}

func newRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "record HISTORY", Short: "Record clients of a cluster into which something else injects faults", Args: cobra.ExactArgs(1),
		Long: "Record clients of a cluster into which something else injects faults.\n\n" +
			"The cluster must have been created with the same workload and scale, and never written to.\n" +
			"Inject faults only after the line \"recording\", and end them before the duration does.",
	}
	load, flags := addLoadFlags(command), command.Flags()
	clusterPath, keyPath := flags.String("cluster", "cluster.json", "the cluster's manifest"), flags.String("key", "admin.key", "the admin's key file")
	duration := flags.Duration("duration", time.Minute, "time for which the clients write")
	hasMaintenance := flags.Bool("maintenance", false, "also change the schema and delete accounts without a pause")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		options := traffic.Options{Seed: load.seed, ReadRate: load.readRate, WriteRate: load.writeRate, StallDirectory: filepath.Dir(arguments[0])}
		if options.Dataset, err = load.createDataset(); err != nil {
			return err
		}
		if options.Manifest, err = manifest.Load(*clusterPath); err != nil {
			return err
		}
		if options.AdminKey, err = proofjoin.LoadKey(*keyPath); err != nil {
			return err
		}
		if options.Recorder, err = history.Create(arguments[0], history.Header{Workload: options.Dataset.Spec, Scale: load.scale}); err != nil {
			return err
		}
		// A signal ends only the duration, so that reads outlast the last write and the audit runs.
		ctx := context.WithoutCancel(command.Context())
		running, err := traffic.Start(ctx, options)
		if err != nil {
			return errors.Join(err, options.Recorder.Close())
		}
		finishMaintenance := func() error { return nil }
		if *hasMaintenance {
			finishMaintenance, err = injector.StartMaintenance(ctx, options)
		}
		if err == nil {
			fmt.Println("recording")
			traffic.Sleep(command.Context(), *duration)
			if err := finishMaintenance(); err != nil {
				options.Recorder.RecordFailure(err)
			}
		}
		running.Finish(ctx)
		return errors.Join(err, options.Recorder.Close())
	}
	return command
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check HISTORY", Short: "Check a recorded history against the promises", Args: cobra.ExactArgs(1)}
	faultsPath := command.Flags().String("faults", "", `JSON array of {"kind", "start", "end" (Unix seconds), "quorum_connected", "isolated" (replica indexes)}`)
	margin := command.Flags().Duration("margin", 0, "how wrong each time in the faults file may be")
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		var faults []history.Fault
		if *faultsPath != "" {
			if faults, err = history.LoadFaults(*faultsPath, *margin); err != nil {
				return err
			}
		}
		return checkHistory(arguments[0], faults)
	}
	return command
}

func checkHistory(path string, externalFaults []history.Fault) error {
	recorded, err := history.Load(path)
	if err != nil {
		return err
	}
	recorded.Faults = append(recorded.Faults, externalFaults...)
	report, err := history.Check(recorded)
	if err != nil {
		return err
	}
	if fmt.Print(report); !report.IsPassed() {
		return fmt.Errorf("the history in %s violates a promise", path)
	}
	return nil
}
