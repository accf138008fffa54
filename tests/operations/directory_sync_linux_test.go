package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// traceCommand returns the links, renames, new directories and syncs of a command. On ext4 any sync commits all names, so an image cannot show a missing one.
func traceCommand(t *testing.T, arguments ...string) []byte {
	tracePath := filepath.Join(t.TempDir(), "trace")
	prefix := []string{"-f", "-y", "-o", tracePath, "-e", "trace=/^(link|rename|mkdir|fsync)"}
	if output, err := exec.CommandContext(t.Context(), "strace", append(prefix, "true")...).CombinedOutput(); err != nil {
		t.Skipf("the test needs strace: %v: %s", err, output)
	}
	if output, err := exec.CommandContext(t.Context(), "strace", append(append(prefix, clustertest.GetExecutable(t)), arguments...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", arguments, err, output)
	}
	trace, err := os.ReadFile(tracePath)
	requireNoError(t, err)
	return trace
}

// requireSyncAfterName fails unless trace has a sync of directory after a link, a rename or the creation of a path that starts with pathPrefix.
func requireSyncAfterName(t *testing.T, trace []byte, pathPrefix, directory string) {
	t.Helper()
	if !regexp.MustCompile(`(?s)"` + regexp.QuoteMeta(pathPrefix) + `.*fsync\(\d+<` + regexp.QuoteMeta(directory) + `>`).Match(trace) {
		t.Errorf("no sync of %s follows the creation of %s:\n%s", directory, pathPrefix, trace)
	}
}

func TestInitWithoutAStateSyncsItsLinks(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	trace := traceCommand(t, "cluster", "init", "--dir", directory, "--replicas", "2", "--skip-state")
	requireSyncAfterName(t, trace, filepath.Join(cluster.ReplicaDirectory(directory, 1), "members.json"), cluster.ReplicaDirectory(directory, 1))
}

func TestArchiveSyncsADirectoryThatAnInterruptedWriteCreated(t *testing.T) {
	t.Parallel()
	f, archive := startFixture(t, cluster.InitOptions{Replicas: 1}), t.TempDir()
	f.mustWriteProfiles(1)
	mustRunCommand(t, "archive", "snapshot", "--dir", f.Directory, archive)
	f.mustWriteProfiles(1)
	requireNoError(t, os.MkdirAll(filepath.Join(archive, "blocks"), 0o700))
	trace := traceCommand(t, "archive", "blocks", "--dir", f.Directory, archive)
	requireSyncAfterName(t, trace, filepath.Join(archive, "blocks"), archive)
}

func TestCommandsSyncEachDirectoryThatTheyCreate(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	for _, arguments := range [][]string{{"cluster", "init", "--replicas", "1"}, {"cluster", "keygen"}, f.getMemberArguments("add")} {
		root := t.TempDir()
		trace := traceCommand(t, append(arguments, "--dir", filepath.Join(root, "a", "b", "c"))...)
		for path := filepath.Join(root, "a", "b", "c"); path != root; path = filepath.Dir(path) {
			requireSyncAfterName(t, trace, path+`"`, filepath.Dir(path))
		}
	}
}
