package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/tool/witness"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

const (
	// linkAttemptCount lets a following witness outlast a failed request before it reports a gap.
	linkAttemptCount = 3
	progressInterval = time.Minute
)

type witnessFlags struct {
	clusterFlags
	endpoints               []string
	evidencePath, statePath string
	interval                time.Duration
	isOnce                  bool
	logger                  *slog.Logger
}

func newWitnessCommand() *cobra.Command {
	var f witnessFlags
	command := &cobra.Command{
		Use:   "witness --cluster FILE [CERTIFICATE...]",
		Short: "Follow the replicas, and exit with evidence if they certify two histories",
		Long:  "Follow the replicas, and exit with evidence if they certify two histories. Each CERTIFICATE, as a result has it, is compared too.",
		Example: `  proofjoin witness --cluster c/cluster.json --state witness.json
  proofjoin verify-conflict --cluster c/cluster.json evidence.json`,
		RunE: func(command *cobra.Command, certificates []string) error {
			f.logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			follower, err := f.openWitness(command.Context(), certificates)
			if err != nil {
				return err
			}
			if f.isOnce {
				err = f.checkOnce(command, follower)
			} else {
				err = f.followReplicas(command.Context(), follower)
			}
			if fork, isFork := errors.AsType[*witness.ForkError](err); isFork {
				return f.saveEvidence(command, fork)
			}
			return err
		},
	}
	f.register(command)
	flags := command.Flags()
	flags.StringSliceVar(&f.endpoints, "endpoints", nil, "base URLs to follow in place of the members")
	flags.StringVar(&f.evidencePath, "evidence", "evidence.json", "new file for the evidence of two histories")
	flags.StringVar(&f.statePath, "state", "", "file that carries the highest certificate, the unlinked ones and the members from one run to the next")
	flags.DurationVar(&f.interval, "interval", time.Second, "time between two requests for a replica's certificate")
	flags.BoolVar(&f.isOnce, "once", false, "compare once, and fail unless every replica answers and all certificates are linked")
	return command
}

func (f *witnessFlags) openWitness(ctx context.Context, certificates []string) (*witness.Witness, error) {
	if err := f.checkFlags(); err != nil {
		return nil, err
	}
	remote, err := f.openRemote()
	if err != nil {
		return nil, err
	}
	signers, err := remote.Manifest.NewSignerSet()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.clusterPath, err)
	}
	endpoints := f.endpoints
	if len(endpoints) == 0 {
		endpoints = remote.Manifest.Endpoints
	}
	if len(endpoints) == 0 {
		return nil, fmt.Errorf("%s has no endpoints, expected some there or in --endpoints", f.clusterPath)
	}
	attemptCount := linkAttemptCount
	if f.isOnce {
		attemptCount = 1
	}
	follower := witness.New(remote.PostMessage, endpoints, trust.NewEpochChain(remote.Manifest.ClusterID, signers), attemptCount)
	if len(f.endpoints) == 0 {
		follower.FollowMembers()
	}
	if err := f.loadState(follower); err != nil {
		return nil, fmt.Errorf("--state: %w", err)
	}
	for index, text := range certificates {
		decoded, err := trust.DecodeCertificate(text)
		if err == nil {
			err = follower.AddCertificate(ctx, decoded)
		}
		if err != nil {
			return nil, fmt.Errorf("certificate %d: %w", index+1, err)
		}
	}
	return follower, nil
}

// checkFlags refuses existing evidence, so that a supervisor's restart cannot replace it.
func (f *witnessFlags) checkFlags() error {
	if f.interval <= 0 {
		return fmt.Errorf("--interval is %v, expected more than 0", f.interval)
	}
	statePath, stateErr := filepath.Abs(f.statePath)
	evidencePath, evidenceErr := filepath.Abs(f.evidencePath)
	if err := errors.Join(stateErr, evidenceErr); err != nil {
		return err
	}
	if f.evidencePath == "" || statePath == evidencePath {
		return fmt.Errorf("--evidence is %q, expected the path of a file other than --state", f.evidencePath)
	}
	if _, err := os.Lstat(f.evidencePath); err == nil {
		return fmt.Errorf("--evidence %s already exists; check it with verify-conflict, and then move it away", f.evidencePath)
	}
	if _, err := os.Stat(filepath.Dir(f.evidencePath)); err != nil {
		return fmt.Errorf("--evidence: %w", err)
	}
	return nil
}

func (f *witnessFlags) loadState(follower *witness.Witness) error {
	if f.statePath == "" {
		return nil
	}
	state, err := witness.ReadFile(f.statePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return follower.LoadState(state)
}

// pollReplicas is Witness.Poll, after which it logs the gaps and saves the state.
func (f *witnessFlags) pollReplicas(ctx context.Context, follower *witness.Witness) (*witness.Report, error) {
	report, err := follower.Poll(ctx)
	if err != nil {
		return nil, err
	}
	for _, gap := range report.Gaps {
		f.logger.Warn("not linked", "lower_height", gap.LowerHeight, "higher_height", gap.HigherHeight, "cause", gap.Cause)
	}
	if f.statePath == "" {
		return report, nil
	}
	if state := follower.SaveState(); state != nil {
		if err := witness.WriteFile(f.statePath, state); err != nil {
			return nil, fmt.Errorf("--state: %w", err)
		}
	}
	return report, nil
}

// logChanges logs the endpoints that have begun or ceased to fail.
func (f *witnessFlags) logChanges(endpoints []string, previous, current map[string]error) {
	for _, endpoint := range endpoints {
		if err := current[endpoint]; err != nil && previous[endpoint] == nil {
			f.logger.Warn("no valid certificate", "endpoint", endpoint, "error", err)
		} else if err == nil && previous[endpoint] != nil {
			f.logger.Info("valid certificate again", "endpoint", endpoint)
		}
	}
}

func (f *witnessFlags) checkOnce(command *cobra.Command, follower *witness.Witness) error {
	report, err := f.pollReplicas(command.Context(), follower)
	if err != nil {
		return err
	}
	f.logChanges(follower.GetEndpoints(), nil, report.Failures)
	if len(report.Failures) > 0 || len(report.Gaps) > 0 {
		return fmt.Errorf("no conflict was found, but the check is incomplete: %d of %d endpoints supplied no valid certificate, and %d pairs of certificates are not linked",
			len(report.Failures), len(follower.GetEndpoints()), len(report.Gaps))
	}
	lowest, highest := follower.GetHeights()
	_, err = fmt.Fprintf(command.OutOrStdout(), "All certificates, from height %d to %d, belong to one history.\n", lowest, highest)
	return err
}

// followReplicas returns nil after a signal.
func (f *witnessFlags) followReplicas(ctx context.Context, follower *witness.Witness) error {
	var failures map[string]error
	var progressTime time.Time
	for ticks := time.Tick(f.interval); ctx.Err() == nil; {
		report, err := f.pollReplicas(ctx, follower)
		if errors.Is(err, context.Canceled) {
			break
		} else if err != nil {
			return err
		}
		f.logChanges(follower.GetEndpoints(), failures, report.Failures)
		if failures = report.Failures; time.Since(progressTime) >= progressInterval {
			_, highest := follower.GetHeights()
			f.logger.Info("following", "height", highest, "endpoints", len(follower.GetEndpoints()), "failing", len(failures))
			progressTime = time.Now()
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
	return nil
}

// saveEvidence prints the evidence if it cannot write the file, because the replicas may never serve it again.
func (f *witnessFlags) saveEvidence(command *cobra.Command, fork *witness.ForkError) error {
	if err := witness.WriteFile(f.evidencePath, &witness.File{Evidence: *fork.Evidence}); err != nil {
		return errors.Join(fmt.Errorf("%w; the evidence is on standard output, because --evidence failed: %w", fork, err), printJSON(command, fork.Evidence, false))
	}
	return fmt.Errorf("%w; the evidence is in %s, which `proofjoin verify-conflict` checks", fork, f.evidencePath)
}
