package operations

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestCheckFindsCorruptionOfADeadRecord(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	directory := f.Replicas[0].Directory
	f.mustWriteProfiles(1000)
	requireNoError(t, f.Stop())
	earlierPaths, err := filepath.Glob(checkpoint.GetPaths(directory).State + "/*.segment")
	requireNoError(t, err)
	clustertest.StartAll(t, f.Cluster)
	f.mustWriteProfiles(1000)
	requireNoError(t, f.Stop())
	mustRunCommand(t, "check", "--dir", directory)

	// The last record of the first run is the top page of a tree that the second has changed.
	path := slices.Max(earlierPaths)
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[len(bytes.TrimRight(content, "\x00"))-1] ^= 1
	requireNoError(t, os.WriteFile(path, content, 0o600))
	requireCommandError(t, "corrupt", "check", "--dir", directory)
}
