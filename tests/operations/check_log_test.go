package operations

import (
	"os"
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
