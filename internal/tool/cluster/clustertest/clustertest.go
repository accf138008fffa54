// Package clustertest runs clusters of real replica processes in tests.
package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// ReadyTimeout limits each wait for a replica. It is generous, because tests share their machine.
const ReadyTimeout = 60 * time.Second

// buildExecutable builds into a fixed path in the checkout, so that the go command can skip an
// unchanged binary. The lock serializes test packages that run in parallel.
var buildExecutable = sync.OnceValues(func() (string, error) {
	_, file, _, _ := runtime.Caller(0)
	moduleDirectory := filepath.Join(filepath.Dir(file), "..", "..", "..", "..")
	executable := filepath.Join(moduleDirectory, "bin", "proofjoin-faultinjection")
	if err := os.MkdirAll(filepath.Dir(executable), 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(filepath.Dir(executable))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	command := exec.Command("go", "build", "-buildvcs=false", "-tags", "faultinjection", "-o", executable, "./cmd/proofjoin")
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w:\n%s", err, output)
	}
	return executable, nil
})

// GetExecutable returns the path of a proofjoin binary that obeys cluster.Process.SetFaults.
// It first waits for a test of another package that has called GetExecutableExclusively.
func GetExecutable(t testing.TB) string {
	t.Helper()
	return lockExecutable(t, syscall.LOCK_SH)
}

// GetExecutableExclusively is GetExecutable for a test that checks deadlines: until t ends, no other
// test of this checkout runs a cluster. Such a test must not call GetExecutable or Init.
func GetExecutableExclusively(t testing.TB) string {
	t.Helper()
	return lockExecutable(t, syscall.LOCK_EX)
}

func lockExecutable(t testing.TB, mode int) string {
	t.Helper()
	skipUnlessIncluded(t)
	executable, err := buildExecutable()
	if err != nil {
		t.Fatalf("build cmd/proofjoin: %v", err)
	}
	lock, err := os.OpenFile(executable+".lock", os.O_CREATE|os.O_RDONLY, 0o644)
	if err == nil {
		t.Cleanup(func() { lock.Close() })
		err = syscall.Flock(int(lock.Fd()), mode)
	}
	if err != nil {
		t.Fatalf("lock %s: %v", executable, err)
	}
	return executable
}

// Init creates a cluster that is not running yet. Directory defaults to a temporary one, Replicas
// to 4 and the memory setting to 512 MiB. When the test ends, the replicas are killed, and the ends
// of their logs are shown if it failed.
func Init(t testing.TB, options cluster.InitOptions) *cluster.Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	options.Replicas = cmp.Or(options.Replicas, 4)
	options.Settings.Memory = cmp.Or(options.Settings.Memory, 512<<20)
	startOptions := cluster.StartOptions{Executable: GetExecutable(t)}
	if err := cluster.Init(t.Context(), options); err != nil {
		t.Fatalf("initialize the cluster: %v", err)
	}
	created, err := cluster.Open(options.Directory, startOptions)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		created.Kill()
		for index, process := range created.Replicas {
			// With GOFLAGS=-race, the replicas are built with the race detector too.
			log, _ := os.ReadFile(filepath.Join(process.Directory, cluster.LogFileName)) // One that never ran has none.
			if _, report, hasRace := strings.Cut(string(log), "WARNING: DATA RACE"); hasRace {
				t.Errorf("replica %d has a data race: %.4000s", index, report)
			}
			if t.Failed() {
				t.Logf("log of replica %d:\n%s", index, strings.TrimSpace(process.ReadLogTail()))
			}
		}
	})
	return created
}

// Start is Init followed by StartAll.
func Start(t testing.TB, options cluster.InitOptions) *cluster.Cluster {
	t.Helper()
	created := Init(t, options)
	StartAll(t, created)
	return created
}

// StartAll starts the replicas that are not running, and waits until all are ready.
func StartAll(t testing.TB, started *cluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), ReadyTimeout)
	defer cancel()
	if err := started.StartAll(ctx); err != nil {
		t.Fatal(err)
	}
}

// OpenClient returns a client of the cluster, which is closed when the test ends, and the admin's key.
func OpenClient(t testing.TB, target *cluster.Cluster, options proofjoin.Options) (*proofjoin.Client, *proofjoin.Key) {
	t.Helper()
	client, err := proofjoin.Open(target.ManifestPath(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	key, err := proofjoin.LoadKey(target.AdminKeyPath())
	if err != nil {
		t.Fatal(err)
	}
	return client, key
}
