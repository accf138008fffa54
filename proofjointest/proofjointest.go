// Package proofjointest starts a temporary cluster for an app's tests:
//
//	cluster := proofjointest.Start(t, proofjointest.Options{})
//	alice := cluster.CreateAccount("alice")
//	_, err := cluster.Session.Write(t.Context(), alice, social.PutProfile("alice", "Alice", ""))
//
// The replicas are real processes on loopback. They are copies of the test binary, so no proofjoin binary is needed.
// The package builds wherever a replica does.
package proofjointest

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/server"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

const (
	// replicaVariable is set in the environment of a copy of the test binary that must run a replica.
	replicaVariable = "PROOFJOINTEST_REPLICA"
	replicaMemory   = 512 << 20
	startTimeout    = time.Minute
)

// init takes over a process that Start launched, before any test or TestMain runs in it.
func init() {
	index := slices.Index(os.Args, "--dir") + 1
	if os.Getenv(replicaVariable) == "" || index == 0 || index == len(os.Args) {
		return
	}
	go func() {
		// The input ends when the test process does, however that happens.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	logger.Error("the replica ended", "error", server.Run(context.Background(), server.Options{Directory: os.Args[index], Logger: logger}))
	os.Exit(1)
}

// Options configures a cluster. The zero value gives one replica with the bundled social schema.
type Options struct {
	// Schema is the content of a schema file.
	Schema []byte
	// Replicas is 1 or an even number.
	Replicas int
}

// Cluster is a running cluster. It is removed when its test ends.
type Cluster struct {
	Client *proofjoin.Client
	// Session is the one in which CreateAccount writes.
	Session  *proofjoin.Session
	AdminKey *proofjoin.Key
	// ManifestPath is the path of cluster.json, for proofjoin.Open or for another process.
	ManifestPath string
	t            testing.TB
}

// Start returns a new cluster once it serves, or fails t. If t fails later, its output has the end of each replica's log.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("start a proofjoin cluster: %v", err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	directory := t.TempDir()
	requireNoError(cluster.Init(ctx, cluster.InitOptions{
		Directory: directory, Replicas: cmp.Or(options.Replicas, 1), SchemaJSON: options.Schema, Settings: config.Settings{Memory: replicaMemory},
	}))
	running, err := cluster.Start(ctx, directory, cluster.StartOptions{Environment: []string{replicaVariable + "=1"}})
	requireNoError(err)
	t.Cleanup(func() {
		running.Kill()
		for index, process := range running.Replicas {
			if t.Failed() {
				t.Logf("log of replica %d:\n%s", index, strings.TrimSpace(process.ReadLogTail()))
			}
		}
	})
	client, err := proofjoin.Open(running.ManifestPath(), proofjoin.Options{})
	requireNoError(err)
	t.Cleanup(client.Close)
	adminKey, err := proofjoin.LoadKey(running.AdminKeyPath())
	requireNoError(err)
	return &Cluster{Client: client, Session: client.NewSession(), AdminKey: adminKey, ManifestPath: running.ManifestPath(), t: t}
}

// CreateAccount creates the account owner and returns its key, or fails the test that started c.
func (c *Cluster) CreateAccount(owner string, roles ...string) *proofjoin.Key {
	c.t.Helper()
	key := proofjoin.GenerateKey(owner)
	account := proofjoin.Account{Owner: owner, Keys: []proofjoin.PublicKey{key.PublicKey()}, Roles: roles}
	if _, err := c.Session.Write(c.t.Context(), c.AdminKey, proofjoin.CreateAccount(account)); err != nil {
		c.t.Fatalf("create account %q: %v", owner, err)
	}
	return key
}
