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

// rollBackAroundAWrite acknowledges a write without the last replica, and kills all. Only replica 0 keeps the write, because
// the rest get copies that precede it.
func (f *fixture) rollBackAroundAWrite() {
	t, copyDirectory, stale := f.t, f.t.TempDir(), len(f.Replicas)-1
	getCopyPath := func(process *cluster.Process) string {
		return filepath.Join(copyDirectory, filepath.Base(process.Directory))
	}
	requireNoError(t, f.Stop())
	for _, process := range f.Replicas[1:stale] {
		requireNoError(t, os.CopyFS(getCopyPath(process), os.DirFS(process.DataDirectory())))
	}
	clustertest.StartAll(t, f.Cluster)
	requireNoError(t, f.Replicas[stale].Stop())
	f.mustWriteProfiles(1)
	f.waitUntilWritesAreCommitted(0)
	f.Kill()
	for _, process := range f.Replicas[1:stale] {
		requireNoError(t, errors.Join(os.RemoveAll(process.DataDirectory()), os.Rename(getCopyPath(process), process.DataDirectory())))
	}
}

// The intact voter repeats the read of its state for over 6 s before it opens its log.
func TestOldDisksLoseNoWriteOfAVoterThatOpensItsFilesSlowly(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.rollBackAroundAWrite()
	repair := f.startWithUnreadableState(0)
	requireNoError(t, errors.Join(f.Replicas[1].Start(), f.Replicas[2].Start(), f.Replicas[3].Start()))
	f.waitUntilVoting(3)
	repair()
	f.requireAcknowledged(3)
}

// The intact voter is paused until the others, which are a quorum, have heard each other.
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
			f, stale := startFixture(t, test.options), test.options.Replicas-1
			f.rollBackAroundAWrite()
			requireNoError(t, f.Replicas[0].Start())
			f.waitForReason(0, "to answer")
			f.Replicas[0].Pause()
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
