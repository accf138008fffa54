package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/proofjoin/proofjoin/internal/bench"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

// benchFlags holds the flags of `bench`. Those that need no conversion are stored in options and local.
type benchFlags struct {
	options                               bench.Options
	local                                 bench.LocalCluster
	workloadFile, readRate, start, caFile string
	reportFile, cpuProfileFile            string
	scale                                 float64
	printsJSON                            bool
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	command := &cobra.Command{
		Use:   "bench (--cluster FILE --key FILE | --replicas N)",
		Short: "Measure verified feed reads under live writes",
		Long: "Send the traffic of a workload file with open-loop arrivals, verify every answer, and compare a sample\n" +
			"with a reference model at the same height. The exit status is 1 if an answer was wrong or a write lost.",
		Example: "  proofjoin bench --replicas 4 --read-rate max --write-rate 5000",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	f.define(command.Flags())
	command.MarkFlagsOneRequired("cluster", "replicas")
	command.MarkFlagsRequiredTogether("cluster", "key")
	for _, name := range []string{"replicas", "schema", "memory", "tls"} {
		command.MarkFlagsMutuallyExclusive("cluster", name)
	}
	for _, name := range []string{"endpoints", "ca-file", "generators", "start"} {
		command.MarkFlagsMutuallyExclusive("replicas", name)
	}
	command.AddCommand(newBenchMergeCommand())
	return command
}

func (f *benchFlags) define(flags *pflag.FlagSet) {
	o := &f.options
	flags.SortFlags = false
	flags.StringVar(&o.ClusterFile, "cluster", "", "cluster.json of a running cluster that holds the workload's dataset")
	flags.StringVar(&o.AdminKeyFile, "key", "", "that cluster's admin.key")
	flags.IntVar(&f.local.ReplicaCount, "replicas", 0, "start a temporary local cluster with this many replicas")
	flags.StringVar(&f.workloadFile, "workload", "", "workload file (default: the built-in social.json)")
	flags.Float64Var(&f.scale, "scale", 1, "factor on the workload's document counts")
	flags.StringVar(&f.readRate, "read-rate", "1000", `feeds per second, or "max" for the highest rate with p99 <= 50 ms`)
	flags.Float64Var(&o.WriteRate, "write-rate", 0, "writes per second")
	flags.DurationVar(&o.Duration, "duration", 30*time.Second, "length of the measurement")
	flags.DurationVar(&o.WarmUp, "warm-up", 5*time.Second, "unmeasured traffic before the measurement")
	flags.BoolVar(&f.printsJSON, "json", false, "print one line of JSON")
	flags.IntVar(&o.ReadReplicaCount, "read-replicas", 0, "send reads to only the first K replicas (default: all)")
	flags.BoolVar(&o.CompressResponses, "compress-responses", false, "ask the replicas to compress their answers")
	flags.IntVar(&o.ProofCacheBytes, "proof-cache-bytes", 256<<20, "memory for the recent proofs of all sessions of this process; -1 makes every response whole")
	flags.BoolVar(&o.BypassJoinIndex, "bypass-join-index", false, "prove every joined document from its own tree")
	flags.IntVar(&o.SampleCount, "samples", 5000, "answers to compare with the reference model; 0 keeps no write history")
	flags.BoolVar(&o.AuditsAllWrites, "audit-all-writes", false, "at the end, read back every applied write, and not only as many as --samples")
	flags.DurationVar(&o.Timeout, "timeout", 10*time.Second, "time from the scheduled arrival after which a call has timed out")
	flags.IntVar(&o.MaxAttempts, "max-attempts", 0, "HTTP requests for one call; 1 disables retries and hedging (default: unlimited)")
	flags.StringSliceVar(&o.Endpoints, "endpoints", nil, "URLs that replace those of cluster.json")
	flags.IntVar(&o.ActiveEndpoints, "active-endpoints", 64, "endpoints among which this process spreads its calls")
	flags.StringVar(&f.caFile, "ca-file", "", "PEM certificates to verify HTTPS endpoints against (default: the system's)")
	flags.StringVar(&f.local.SchemaFile, "schema", "", "with --replicas: a variant of the social schema")
	flags.Var(&f.local.Memory, "memory", "with --replicas: each replica's memory setting, such as 8GiB")
	flags.BoolVar(&f.local.UsesTLS, "tls", false, "with --replicas: serve clients over HTTPS")
	flags.IntVar(&o.Process.Count, "generators", 1, "number of generator processes that share the rates")
	flags.IntVar(&o.Process.Index, "generator-index", 0, "index of this process, from 0")
	flags.StringVar(&f.start, "start", "", "when all generators start, as RFC 3339 or Unix seconds (default: now)")
	flags.Uint32Var(&o.Process.Run, "run", 0, "selects other random streams, for a later run on the same cluster")
	flags.StringVar(&f.reportFile, "report", "", `write this process's report, for "bench merge"`)
	flags.StringVar(&f.cpuProfileFile, "cpu-profile", "", "write a CPU profile of the generator")
}

// completeOptions converts and validates the flags.
func (f *benchFlags) completeOptions() (err error) {
	o, spec := &f.options, workload.Default()
	if f.workloadFile != "" {
		if spec, err = workload.Load(f.workloadFile); err != nil {
			return err
		}
	}
	if o.Dataset, err = workload.NewDataset(spec, f.scale); err != nil {
		return err
	}
	if o.SearchesReadRate = f.readRate == "max"; !o.SearchesReadRate {
		if o.ReadRate, err = strconv.ParseFloat(f.readRate, 64); err != nil {
			return fmt.Errorf(`--read-rate is %q, expected a number or "max"`, f.readRate)
		}
	}
	if seconds, err := strconv.ParseInt(f.start, 10, 34); err == nil {
		o.Start = time.Unix(seconds, 0)
	} else if o.Start, err = time.Parse(time.RFC3339, f.start); err != nil && f.start != "" {
		return fmt.Errorf("--start is %q, expected an RFC 3339 time or Unix seconds", f.start)
	}
	if f.caFile != "" {
		if o.TLSConfig, err = configfile.LoadTLSConfig(f.caFile); err != nil {
			return err
		}
	}
	if o.Process.Count > 1 && f.reportFile == "" {
		return errors.New("--generators needs --report")
	}
	if _, err := os.Stat(filepath.Dir(f.reportFile)); err != nil {
		return fmt.Errorf("directory of --report: %w", err)
	}
	return o.Validate()
}

func (f *benchFlags) run(command *cobra.Command) error {
	f.options.Progress = command.ErrOrStderr()
	if err := f.completeOptions(); err != nil {
		return err
	}
	if f.cpuProfileFile != "" {
		profile, err := os.Create(f.cpuProfileFile)
		if err != nil {
			return err
		}
		defer profile.Close()
		f.options.OnStart = func() error { return pprof.StartCPUProfile(profile) }
	}
	generate := bench.Generate
	if command.Flags().Changed("replicas") {
		generate = f.local.Generate
	}
	report, err := generate(command.Context(), f.options)
	pprof.StopCPUProfile()
	if err != nil {
		return err
	}
	if f.reportFile != "" {
		if err := report.Save(f.reportFile); err != nil || f.options.Process.Count > 1 {
			return err
		}
	}
	return mergeAndPrint(command, []*bench.Report{report}, bench.MergeOptions{}, f.printsJSON)
}

func newBenchMergeCommand() *cobra.Command {
	var options bench.MergeOptions
	var earlierPatterns []string
	var isolatedGenerators, isolatedSeconds []int
	var printsJSON bool
	command := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Merge and check the reports of a run's generator processes",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if isolatedGenerators != nil {
				if len(isolatedGenerators) != 2 || len(isolatedSeconds) != 2 {
					return fmt.Errorf("--isolated-generators is %v and --isolated-seconds is %v, expected two numbers each", isolatedGenerators, isolatedSeconds)
				}
				options.Isolation.FirstGenerator, options.Isolation.EndGenerator = isolatedGenerators[0], isolatedGenerators[1]+1
				options.Isolation.StartSecond, options.Isolation.EndSecond = isolatedSeconds[0], isolatedSeconds[1]
			}
			reports, err := bench.LoadReports(paths)
			if err != nil {
				return err
			}
			for _, pattern := range earlierPatterns {
				matches, _ := filepath.Glob(pattern) // A malformed pattern matches nothing.
				if len(matches) == 0 {
					return fmt.Errorf("--earlier %q matches no file", pattern)
				}
				earlier, err := bench.LoadReports(matches)
				if err != nil {
					return err
				}
				options.Earlier = append(options.Earlier, earlier...)
			}
			return mergeAndPrint(command, reports, options, printsJSON)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&earlierPatterns, "earlier", nil, "glob of the reports of earlier runs on the same cluster (repeatable)")
	flags.BoolVar(&options.AllowMissing, "allow-missing", false, "merge an incomplete set, without comparing answers with the model")
	flags.IntSliceVar(&isolatedGenerators, "isolated-generators", nil, "FIRST,LAST: the generators that a partition cut off from the quorum")
	flags.IntSliceVar(&isolatedSeconds, "isolated-seconds", nil, "START,END: the seconds of the measurement in which it did")
	flags.IntVar(&options.Isolation.MarginSeconds, "isolation-margin", 0, "seconds by which those times may be wrong")
	command.MarkFlagsRequiredTogether("isolated-generators", "isolated-seconds")
	flags.BoolVar(&printsJSON, "json", false, "print one line of JSON")
	return command
}

func mergeAndPrint(command *cobra.Command, reports []*bench.Report, options bench.MergeOptions, printsJSON bool) error {
	command.PrintErrln("checking the history against the reference model")
	summary, err := bench.Merge(reports, options)
	if err != nil {
		return err
	}
	if !printsJSON {
		return errors.Join(summary.WriteText(command.OutOrStdout()), summary.Err())
	}
	if summary.ComparisonSkipped != "" {
		command.PrintErrln("no answer was compared with the model:", summary.ComparisonSkipped)
	}
	return errors.Join(json.NewEncoder(command.OutOrStdout()).Encode(summary), summary.Err())
}
