package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestClusterLoadBuildsOneStateOnEachHost(t *testing.T) {
	t.Parallel()
	directory, importPath := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "import.jsonl")
	const post = `{"collection":"posts","id":"p1","owner":"ann","topic":"go","created_at":"2024-01-02T03:04:05Z","text":"loaded text"}` + "\n"
	getLoadArguments := func(index int) []string {
		return []string{"cluster", "load", "--dir", cluster.ReplicaDirectory(directory, index), "--key", cluster.AdminKeyPath(directory), "--import", importPath}
	}
	mustRunCommand(t, "cluster", "init", "--dir", directory, "--replicas", "2", "--memory", "256MiB", "--skip-state")
	requireNoError(t, os.WriteFile(importPath, []byte(post+"{"), 0o600))
	requireCommandError(t, "line 2", getLoadArguments(0)...)
	requireNoError(t, os.WriteFile(importPath, []byte(post), 0o600))
	for index := range 2 {
		requireContains(t, mustRunCommand(t, getLoadArguments(index)...), "has 2 documents")
	}
	requireCommandError(t, "is not empty", getLoadArguments(0)...)

	running, err := cluster.Start(t.Context(), directory, cluster.StartOptions{Executable: clustertest.GetExecutable(t)})
	requireNoError(t, err)
	defer running.Kill()
	requireContains(t, mustRunCommand(t, "feed", "--cluster", cluster.ManifestPath(directory), "--topic", "go"), "loaded text")

	running.Kill()
	requireNoError(t, os.RemoveAll(running.Replicas[0].DataDirectory()))
	requireCommandError(t, "shows that the cluster has run", getLoadArguments(0)...)
}

func TestClusterLoadRefusesAnUpgradedReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(1)
	requireNoError(t, f.Stop())
	directory := f.Replicas[0].Directory
	roster, err := membership.LoadRoster(filepath.Join(directory, membership.RosterFileName))
	requireNoError(t, err)
	// The releases saved only these fields.
	requireNoError(t, (&membership.Roster{ClusterID: roster.ClusterID, Genesis: roster.Genesis}).Save(directory))
	clustertest.StartAll(t, f.Cluster)
	f.Kill()
	f.removeData(0)
	requireCommandError(t, "shows that the cluster has run", "cluster", "load", "--dir", directory, "--key", cluster.AdminKeyPath(f.Directory))
}
