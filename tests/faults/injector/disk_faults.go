package injector

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/replaceable"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

func getDiskFaults() map[string]injectFunc {
	return map[string]injectFunc{
		"empty-disk":       applyToMinority(emptyDisk),
		"interrupted-sync": applyToMinority(interruptSync),
		"old-disk":         applyToMinority(rollBackDisk),
		"corrupt-state":    applyToMinority(corruptFile(func(paths checkpoint.Paths) string { return getCurrentPath(paths.GetStateDirectory()) })),
		"corrupt-checkpoint": applyToMinority(corruptFile(func(paths checkpoint.Paths) string {
			return filepath.Join(getCurrentPath(paths.GetStateDirectory()), "checkpoint")
		})),
		"corrupt-log":    applyToMinority(corruptFile(func(paths checkpoint.Paths) string { return getCurrentPath(paths.GetLogDirectory()) })),
		"corrupt-signed": applyToMinority(corruptFile(func(paths checkpoint.Paths) string { return paths.Signed })),
		"full-disk":      fillDisk,
		// A write that only a minority had stored when it was acknowledged would be lost here.
		"kill-all-empty-disk": func(r *round) (func() error, error) {
			heal, err := killAll(r)
			for _, replica := range r.minority {
				err = errors.Join(err, os.RemoveAll(r.cluster.Replicas[replica].DataDirectory()))
			}
			return heal, err
		},
		"kill-all-old-disk": func(r *round) (func() error, error) {
			rollBack, err := applyToMinority(rollBackDisk)(r)
			traffic.Sleep(r.ctx, r.duration/2)
			r.fault.IsQuorumLost, r.duration = true, 0
			r.cluster.Kill()
			return func() error {
				err := rollBack()
				for _, replica := range r.order[len(r.minority):] {
					err = errors.Join(err, r.cluster.Replicas[replica].Start())
				}
				return err
			}, err
		},
	}
}

func emptyDisk(r *round, replica int) (func() error, error) {
	process := r.cluster.Replicas[replica]
	process.Kill()
	r.duration /= 2
	return process.Start, os.RemoveAll(process.DataDirectory())
}

// startStateSync restarts a replica with an empty disk at once, so that it recovers during other faults.
func startStateSync(r *round, replica int) (func() error, error) {
	start, err := emptyDisk(r, replica)
	return nil, errors.Join(err, start())
}

// interruptSync kills a replica several times while it recovers from an empty disk.
func interruptSync(r *round, replica int) (func() error, error) {
	start, err := emptyDisk(r, replica)
	for range 4 {
		err = errors.Join(err, start())
		traffic.Sleep(r.ctx, r.drawDuration(50*time.Millisecond, 900*time.Millisecond))
		r.cluster.Replicas[replica].Kill()
	}
	return start, err
}

// rollBackDisk copies a replica's data, lets it run on, and then restarts it from the copy.
func rollBackDisk(r *round, replica int) (func() error, error) {
	process := r.cluster.Replicas[replica]
	copyDirectory := process.DataDirectory() + ".old"
	process.Kill()
	err := errors.Join(os.CopyFS(copyDirectory, os.DirFS(process.DataDirectory())), process.Start())
	return func() error {
		process.Kill()
		return errors.Join(os.RemoveAll(process.DataDirectory()), os.Rename(copyDirectory, process.DataDirectory()), process.Start())
	}, err
}

// getCurrentPath returns "" after an error, which corruptFile reports.
func getCurrentPath(directory replaceable.Directory) string {
	versions, _ := directory.ListVersions()
	return versions.CurrentPath
}

// corruptFile damages one random file at or below the path that getPath selects.
func corruptFile(getPath func(checkpoint.Paths) string) replicaFault {
	return func(r *round, replica int) (func() error, error) {
		process := r.cluster.Replicas[replica]
		process.Kill()
		r.duration /= 4
		var paths []string
		err := filepath.Walk(getPath(checkpoint.GetPaths(process.Directory)), func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() && info.Size() > 0 && info.Name() != "reserve" { // Nothing reads that file.
				paths = append(paths, path)
			}
			return err
		})
		if err != nil || len(paths) == 0 {
			return process.Start, errors.Join(fmt.Errorf("replica %d has no file to damage", replica), err)
		}
		r.mayHaveUnreadDamage[replica], r.expectsErrors = true, true
		return process.Start, r.damageFile(paths[r.random.IntN(len(paths))])
	}
}

func (r *round) damageFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	offset := r.random.IntN(len(content))
	damage := []string{"flip a bit of", "zero 4 KiB of", "truncate", "delete"}[r.random.IntN(4)]
	r.addDetail("%s %s at %d of %d", damage, filepath.Base(path), offset, len(content))
	switch damage {
	case "flip a bit of":
		content[offset] ^= 1 << r.random.IntN(8)
	case "zero 4 KiB of":
		clear(content[offset:min(offset+4096, len(content))])
	case "truncate":
		content = content[:offset]
	default:
		return os.Remove(path)
	}
	return os.WriteFile(path, content, 0o600)
}

// removeUnreadDamage empties the disk of each replica that has not read its damaged bytes yet. It
// would otherwise fail during a later fault, when its failure could cost the quorum.
func (r *round) removeUnreadDamage() error {
	for replica := range r.mayHaveUnreadDamage {
		process := r.cluster.Replicas[replica]
		err := process.Stop()
		if damage := cluster.Check(r.ctx, process.Directory, io.Discard, io.Discard); damage != nil {
			r.addDetail("replica %d had not read the damage: %v", replica, damage)
			err = errors.Join(err, os.RemoveAll(process.DataDirectory()))
		}
		if err = errors.Join(err, process.Start()); err != nil {
			return err
		}
	}
	return nil
}

// fillDisk moves one replica's data to a tmpfs, which needs the privilege to mount, and fills that.
// The replica must recover without a restart once there is space.
func fillDisk(r *round) (func() error, error) {
	process := r.cluster.Replicas[r.order[0]]
	r.expectsErrors = true
	data, saved := process.DataDirectory(), process.DataDirectory()+".saved"
	if err := errors.Join(process.Stop(), os.Rename(data, saved), os.Mkdir(data, 0o700)); err != nil {
		return nil, err
	}
	if err := runCommand("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", data); err != nil {
		return nil, errors.Join(err, os.Remove(data), os.Rename(saved, data), process.Start())
	}
	heal := func() error {
		err := runCommand("mount", "-o", "remount,size=1g", data)
		_, recoveryErr := r.waitUntilRecovered(r.ctx)
		return errors.Join(err, recoveryErr, process.Stop(), os.CopyFS(saved, os.DirFS(data)),
			runCommand("umount", data), os.Remove(data), os.Rename(saved, data), process.Start())
	}
	if err := errors.Join(os.CopyFS(data, os.DirFS(saved)), os.RemoveAll(saved), process.Start()); err != nil {
		return heal, err
	}
	if err := r.moveLeadership(r.order[0], r.order[0] == r.leader); err != nil {
		return heal, err
	}
	// The size cannot be set below the usage, which grows meanwhile.
	return heal, waitUntil(r.ctx, func() error {
		var usage syscall.Statfs_t
		if err := syscall.Statfs(data, &usage); err != nil {
			return err
		}
		return runCommand("mount", "-o", fmt.Sprintf("remount,nr_blocks=%d", usage.Blocks-usage.Bfree), data)
	})
}

// moveLeadership waits for all replicas and, if isToLead, restarts leaders until replica is the leader.
func (r *round) moveLeadership(replica int, isToLead bool) error {
	for attempt := 0; ; attempt++ {
		leader, err := r.waitUntilRecovered(r.ctx)
		if err != nil || !isToLead || leader == replica || attempt == 2*r.ReplicaCount {
			r.addDetail("then leader %d", leader)
			return err
		}
		if err := errors.Join(r.cluster.Replicas[leader].Stop(), r.cluster.Replicas[leader].Start()); err != nil {
			return err
		}
	}
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}
