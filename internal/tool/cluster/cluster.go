// Package cluster creates the directories of a cluster and runs its replicas
// as local processes. A cluster directory holds:
//
//	cluster.json   the manifest that clients trust
//	admin.key      the admin account's signing key, mode 0600
//	replica-N/     one directory per replica, as package config describes
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

const replicaDirectoryPrefix = "replica-"

// ManifestPath returns the path of cluster.json in a cluster directory.
func ManifestPath(directory string) string { return filepath.Join(directory, "cluster.json") }

// AdminKeyPath returns the path of admin.key in a cluster directory.
func AdminKeyPath(directory string) string { return filepath.Join(directory, "admin.key") }

// ReplicaDirectory returns the directory of the replica with the given index.
func ReplicaDirectory(directory string, index int) string {
	return filepath.Join(directory, replicaDirectoryPrefix+strconv.Itoa(index))
}

// hasReplica reports false for a directory that is absent, or that has only the keys of an unfinished `member add`.
func hasReplica(directory string) bool {
	return slices.ContainsFunc([]string{config.FileName, membership.RosterFileName}, func(name string) bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// StartOptions configures how replica processes are launched.
type StartOptions struct {
	// Executable is the proofjoin binary. Default: the running executable.
	Executable string
	// Environment holds extra NAME=value entries, such as GOMAXPROCS=1.
	Environment []string
	// Arguments are added to those of `serve`.
	Arguments []string
}

// Cluster is a set of local replica processes.
type Cluster struct {
	// Directory is the cluster directory.
	Directory string
	// Replicas holds the processes in ascending order of replica index. It has no entry for an index
	// whose directory is absent.
	Replicas []*Process
}

// Open returns the cluster in directory without starting any process.
func Open(directory string, options StartOptions) (*Cluster, error) {
	entries, err := os.ReadDir(directory)
	var indexes []int
	for _, entry := range entries {
		index, err := strconv.Atoi(strings.TrimPrefix(entry.Name(), replicaDirectoryPrefix))
		if err == nil && entry.Name() == replicaDirectoryPrefix+strconv.Itoa(index) && hasReplica(ReplicaDirectory(directory, index)) {
			indexes = append(indexes, index)
		}
	}
	if err != nil || len(indexes) == 0 {
		return nil, errors.Join(fmt.Errorf("%s is not a cluster directory; create one with `proofjoin cluster init`", directory), err)
	}
	slices.Sort(indexes)
	cluster := &Cluster{Directory: directory}
	for _, index := range indexes {
		cluster.Replicas = append(cluster.Replicas, NewProcess(ReplicaDirectory(directory, index), options))
	}
	return cluster, nil
}

// Start launches every replica in directory and returns once all of them serve
// a fresh root. ctx bounds only the wait; the processes run until Stop or Kill,
// or until the calling process exits.
func Start(ctx context.Context, directory string, options StartOptions) (*Cluster, error) {
	cluster, err := Open(directory, options)
	if err != nil {
		return nil, err
	}
	if err := cluster.StartAll(ctx); err != nil {
		cluster.Kill()
		return nil, err
	}
	return cluster, nil
}

// StartAll launches the replicas that are not running and waits until all are ready.
func (c *Cluster) StartAll(ctx context.Context) error {
	for _, process := range c.Replicas {
		if process.IsRunning() {
			continue
		}
		if err := process.Start(); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx)
}

// WaitUntilReady returns once every replica has served a fresh root, or as
// soon as one has exited.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range c.Replicas {
		group.Go(func() error { return process.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

// Stop stops all replicas concurrently with SIGTERM and waits for them.
func (c *Cluster) Stop() error {
	failures := make([]error, len(c.Replicas))
	var group sync.WaitGroup
	for index, process := range c.Replicas {
		group.Go(func() { failures[index] = process.Stop() })
	}
	group.Wait()
	return errors.Join(failures...)
}

// Kill sends SIGKILL to all replicas concurrently and waits for them.
func (c *Cluster) Kill() {
	var group sync.WaitGroup
	for _, process := range c.Replicas {
		group.Go(process.Kill)
	}
	group.Wait()
}

// ManifestPath returns the path of the cluster's cluster.json.
func (c *Cluster) ManifestPath() string { return ManifestPath(c.Directory) }

// AdminKeyPath returns the path of the cluster's admin.key.
func (c *Cluster) AdminKeyPath() string { return AdminKeyPath(c.Directory) }
