package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// The intact voter is paused until the others, which are a quorum, have heard each other. Replica 0 is the intact one,
// the last has missed the write, and the rest start from copies that precede it.
func TestOldDisksLoseNoWriteOfAVoterThatAnswersLast(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options   cluster.InitOptions
		arguments []string
	}{
		"two old disks":              {cluster.InitOptions{Replicas: 4}, nil},
		"old disk and --lost-voters": {cluster.InitOptions{Replicas: 3, Quorum: 2}, []string{"--lost-voters", "0"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, copyDirectory := startFixture(t, test.options), t.TempDir()
			stale := len(f.Replicas) - 1
			rolledBack := f.Replicas[1:stale]
			requireNoError(t, f.Stop())
			for _, process := range rolledBack {
				requireNoError(t, os.CopyFS(filepath.Join(copyDirectory, filepath.Base(process.Directory)), os.DirFS(process.DataDirectory())))
			}
			clustertest.StartAll(t, f.Cluster)
			requireNoError(t, f.Replicas[stale].Stop())
			f.mustWriteProfiles(1)
			f.waitUntilWritesAreCommitted(0)
			f.Kill()
			requireNoError(t, f.Replicas[0].Start())
			f.waitForReason(0, "to answer")
			f.Replicas[0].Pause()
			for _, process := range rolledBack {
				requireNoError(t, errors.Join(os.RemoveAll(process.DataDirectory()), os.Rename(filepath.Join(copyDirectory, filepath.Base(process.Directory)), process.DataDirectory())))
			}
			for index := 1; index <= stale; index++ {
				f.Replicas[index] = cluster.NewProcess(f.Replicas[index].Directory, cluster.StartOptions{Executable: clustertest.GetExecutable(t), Arguments: test.arguments})
				requireNoError(t, f.Replicas[index].Start())
			}
			f.waitForStatus(stale, "has heard a quorum", func(status api.Status) bool {
				return status.State == api.Serving || strings.Contains(status.Reason, "waiting up to")
			})
			f.Replicas[0].Resume()
			for index := range f.Replicas {
				f.waitUntilVoting(index)
			}
			f.requireAcknowledged(0, 1, stale)
		})
	}
}
