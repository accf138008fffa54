package injector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

// These faults strike while a state sync runs. A kill loses what the process has not written. The tests of the store's
// importer also drop what it has not synced.

const syncStartTimeout = 30 * time.Second

func getSyncFaults() map[string]injectFunc {
	return map[string]injectFunc{
		"sync-in-place":             syncAfter(suspectState, nil),
		"sync-in-place-interrupted": syncAfter(suspectState, killReplica),
		"sync-in-place-kill-all":    syncAfter(suspectState, killCluster),
		"sync-empty-interrupted":    syncAfter(emptyDisk, killReplica),
		"sync-empty-kill-all":       syncAfter(emptyDisk, killCluster),
	}
}

// suspectState stops a replica, which then syncs from its own state however much log its peers have.
func suspectState(r *round, replica int) (func() error, error) {
	process := r.cluster.Replicas[replica]
	process.Kill()
	r.duration /= 2
	return process.Start, checkpoint.MarkCorrupt(getCurrentPath(checkpoint.GetPaths(process.Directory).GetStateDirectory()))
}

// killCluster also ends the leases of the sources, so the sync continues towards another state.
func killCluster(r *round, _ int) (func() error, error) { return killAll(r) }

// syncAfter applies prepare to one replica, and starts that again. It applies interrupt, unless that is nil, soon after the
// sync has begun.
func syncAfter(prepare, interrupt replicaFault) injectFunc {
	return func(r *round) (func() error, error) {
		replica := r.minority[0]
		logPath := filepath.Join(r.cluster.Replicas[replica].Directory, cluster.LogFileName)
		start, prepareErr := prepare(r, replica)
		traffic.Sleep(r.ctx, r.duration)
		before, err := os.ReadFile(logPath)
		if err = errors.Join(prepareErr, err, start()); err != nil {
			return nil, err
		}
		if err := waitForLogLine(r.ctx, logPath, len(before), "state sync started"); err != nil || interrupt == nil {
			return nil, err
		}
		traffic.Sleep(r.ctx, r.drawDuration(0, 20*time.Millisecond))
		heal, interruptErr := interrupt(r, replica)
		logged, err := os.ReadFile(logPath)
		r.addDetail("the sync had finished: %t", strings.Contains(string(logged[min(len(before), len(logged)):]), "state sync finished"))
		return heal, errors.Join(interruptErr, err)
	}
}

func waitForLogLine(ctx context.Context, path string, offset int, message string) error {
	ctx, cancel := context.WithTimeout(ctx, syncStartTimeout)
	defer cancel()
	for traffic.Sleep(ctx, time.Millisecond) {
		content, err := os.ReadFile(path)
		if err != nil || strings.Contains(string(content[offset:]), message) {
			return err
		}
	}
	return fmt.Errorf("%s has no line %q within %v", path, message, syncStartTimeout)
}
