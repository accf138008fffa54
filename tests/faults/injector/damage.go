package injector

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

// sectorBytes is the length of the damage that stands for a lost sector.
const sectorBytes = 4096

func getStoreFaults() map[string]injectFunc {
	return map[string]injectFunc{
		"damage":              func(r *round) (func() error, error) { return damageReplicas(r, r.minority, false) },
		"damage-all":          func(r *round) (func() error, error) { return damageReplicas(r, r.order, false) },
		"damage-kill":         func(r *round) (func() error, error) { return damageReplicas(r, r.minority, true) },
		"damage-all-kill-all": func(r *round) (func() error, error) { return damageReplicas(r, r.order, true) },
		"takedown":            func(r *round) (func() error, error) { return takeDownPosts(r, false) },
		"takedown-kill-all":   func(r *round) (func() error, error) { return takeDownPosts(r, true) },
	}
}

// speedUpMaintenance restarts replicas, one after another, with a scrubber and purges that take seconds and not hours.
// The result restores their settings in the same way.
func (r *round) speedUpMaintenance(replicas []int) (restore func() error, err error) {
	restartWith := func(settings config.Settings) error {
		for _, replica := range replicas {
			process := r.cluster.Replicas[replica]
			loaded, err := config.Load(process.Directory)
			if err != nil {
				return err
			}
			loaded.ScrubRate, loaded.CheckpointInterval, loaded.PurgeInterval = settings.ScrubRate, settings.CheckpointInterval, settings.PurgeInterval
			if err := errors.Join(process.Stop(), loaded.Save(process.Directory), process.Start()); err != nil {
				return err
			}
			if _, err := r.waitUntilRecovered(r.ctx); err != nil {
				return err
			}
		}
		return nil
	}
	fast := config.Settings{ScrubRate: 64 << 20, CheckpointInterval: config.Duration(time.Second), PurgeInterval: config.Duration(2 * time.Second)}
	return func() error { return restartWith(r.Settings) }, restartWith(fast)
}

func listSegments(process *cluster.Process) []string {
	paths, _ := filepath.Glob(filepath.Join(getCurrentPath(checkpoint.GetPaths(process.Directory).GetStateDirectory()), "*.segment")) // The pattern is valid.
	return paths
}

// damageReplicas damages another segment of each of the running replicas. If kills is set, they crash while they may be repairing
// that. Otherwise none may restart its store or sync.
func damageReplicas(r *round, replicas []int, kills bool) (func() error, error) {
	restore, err := r.speedUpMaintenance(replicas)
	if err != nil {
		return restore, err
	}
	r.expectsErrors, r.duration = kills, r.duration/4
	damages := map[int]*segmentDamage{}
	for _, replica := range replicas {
		if damages[replica], err = r.damageSegment(r.cluster.Replicas[replica]); err != nil {
			return restore, err
		}
	}
	start := r.killAfterDelay(replicas, kills, 1500*time.Millisecond)
	return func() error {
		err := start()
		for _, replica := range replicas {
			err = errors.Join(err, r.waitUntilRepaired(r.cluster.Replicas[replica], damages[replica], !kills))
		}
		return errors.Join(err, restore())
	}, nil
}

// killAfterDelay kills replicas after up to maxDelay if kills is set, and returns the function that starts them again.
func (r *round) killAfterDelay(replicas []int, kills bool, maxDelay time.Duration) (start func() error) {
	if !kills {
		return func() error { return nil }
	}
	traffic.Sleep(r.ctx, r.drawDuration(0, maxDelay))
	r.fault.IsQuorumLost = r.fault.IsQuorumLost || len(replicas) == r.ReplicaCount
	for _, replica := range replicas {
		r.cluster.Replicas[replica].Kill()
	}
	return func() (err error) {
		for _, replica := range replicas {
			err = errors.Join(err, r.cluster.Replicas[replica].Start())
		}
		return err
	}
}

// segmentDamage is a damaged file, with the metrics of its replica from before.
type segmentDamage struct {
	path string
	// file stays open, so that no later segment gets its inode.
	file    *os.File
	metrics map[string]float64
}

// damageSegment flips a bit, or inverts a sector, in a random segment of the running process.
func (r *round) damageSegment(process *cluster.Process) (*segmentDamage, error) {
	metrics, err := fetchMetrics(r.ctx, process)
	if err != nil {
		return nil, err
	}
	paths := listSegments(process)
	for _, index := range r.random.Perm(len(paths)) {
		// The replica may have removed the file since. A sealed one ends with the length of a footer, and an open one with zeros.
		content, _ := os.ReadFile(paths[index])
		if len(content) < sectorBytes || binary.LittleEndian.Uint32(content[len(content)-4:]) == 0 {
			continue
		}
		file, err := os.OpenFile(paths[index], os.O_RDWR, 0)
		if err != nil {
			continue
		}
		offset := r.random.IntN(len(content))
		damaged := []byte{content[offset] ^ 1<<r.random.IntN(8)}
		if r.random.IntN(2) == 0 {
			offset -= offset % sectorBytes
			damaged = slices.Clone(content[offset:][:sectorBytes])
			for index := range damaged {
				damaged[index] ^= 0xff
			}
		}
		r.addDetail("%d bytes at %d of %s on %s", len(damaged), offset, filepath.Base(paths[index]), filepath.Base(process.Directory))
		_, err = file.WriteAt(damaged, int64(offset))
		return &segmentDamage{paths[index], file, metrics}, errors.Join(err, file.Sync())
	}
	return nil, fmt.Errorf("%s has no sealed segment to damage", process.Directory)
}

// waitUntilRepaired waits until the damaged file is gone.
func (r *round) waitUntilRepaired(process *cluster.Process, damage *segmentDamage, isUninterrupted bool) error {
	defer damage.file.Close()
	damaged, err := damage.file.Stat()
	if err != nil {
		return err
	}
	var status api.Status
	if err := waitUntil(r.ctx, func() (err error) {
		if present, err := os.Stat(damage.path); err == nil && os.SameFile(present, damaged) {
			return fmt.Errorf("the damaged segment %s is still in use", damage.path)
		}
		status, err = fetchProcessStatus(r.ctx, process)
		return err
	}); err != nil {
		return err
	}
	metrics, err := fetchMetrics(r.ctx, process)
	getGrowth := func(name string) float64 { return metrics["proofjoin_"+name] - damage.metrics["proofjoin_"+name] }
	if err != nil || !isUninterrupted {
		r.addDetail("%s synced %.0f times", filepath.Base(process.Directory), metrics["proofjoin_state_syncs_total"])
		return err
	}
	const maxFetchedBytes = 1e6
	fetchedBytes := getGrowth("store_repair_fetched_bytes_total")
	r.addDetail("%s fetched %.0f bytes", filepath.Base(process.Directory), fetchedBytes)
	if restartCount := getGrowth("recoveries_total") + getGrowth("state_syncs_total"); restartCount > 0 || status.State != api.Serving || fetchedBytes >= maxFetchedBytes {
		return fmt.Errorf("%s is %s after %.0f recoveries and syncs, and fetched %.0f bytes; expected it to serve after none, and under %.0f",
			process.Directory, status.State, restartCount, fetchedBytes, maxFetchedBytes)
	}
	return nil
}
