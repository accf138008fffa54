package operations

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestCheckFindsCorruptionOfTheLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	logDirectory := checkpoint.GetPaths(f.Replicas[0].Directory).Log
	f.mustWriteProfiles(100)
	f.Kill()
	requireContains(t, mustRunCommand(t, "check", "--dir", f.Directory), "every synced record")
	corruptFiles(t, logDirectory+"/*.raft", 1024)
	requireCommandError(t, "raft log is corrupt", "check", "--dir", f.Directory)
	requireNoError(t, os.RemoveAll(logDirectory))
	requireContains(t, mustRunCommand(t, "check", "--dir", f.Directory), "log:          none")
	requireNoError(t, os.Mkdir(logDirectory, 0o700))
	requireContains(t, mustRunCommand(t, "check", "--dir", f.Directory), "log:          none")
}

func TestCheckFindsDamageToOneOfTwoCopies(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	paths := checkpoint.GetPaths(f.Replicas[0].Directory)
	f.mustWriteProfiles(10)
	requireNoError(t, f.Stop())
	for _, path := range []string{filepath.Join(paths.State, "checkpoint"), filepath.Join(paths.Log, "end")} {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		for _, offset := range []int{10, len(content)/2 + 10} {
			damaged := bytes.Clone(content)
			damaged[offset] ^= 1
			requireNoError(t, os.WriteFile(path, damaged, 0o600))
			requireCommandError(t, path+" is damaged", "check", "--dir", f.Directory)
		}
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
	mustRunCommand(t, "check", "--dir", f.Directory)
}
