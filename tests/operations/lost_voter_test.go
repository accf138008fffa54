package operations

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// restartReplicas stops the replicas, starts them with more arguments of `serve`, and waits until they vote.
func (f *fixture) restartReplicas(arguments []string, indexes ...int) {
	for _, index := range indexes {
		requireNoError(f.t, f.Replicas[index].Stop())
		f.Replicas[index] = cluster.NewProcess(f.Replicas[index].Directory, cluster.StartOptions{Executable: clustertest.GetExecutable(f.t), Arguments: arguments})
	}
	f.startReplicas(indexes...)
}

func (f *fixture) waitForWarning(index int, text string) {
	f.t.Helper()
	f.waitForStatus(index, "serves with the reason "+text, func(status api.Status) bool {
		return status.State == api.Serving && strings.Contains(status.Reason, text)
	})
}

func TestThreeVotersRestartWithoutALostOneAndReplaceIt(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"restart", "restore"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.InitOptions{Replicas: 3, Quorum: 2})
			f.Replicas[2].Kill()
			requireNoError(t, os.RemoveAll(f.Replicas[2].Directory))
			f.requireAcknowledged(0, 1)
			if name == "restore" {
				backupPath := filepath.Join(t.TempDir(), "backup")
				mustRunCommand(t, "backup", "--dir", f.Replicas[1].Directory, backupPath)
				f.Kill()
				f.removeData(0, 1)
				mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
				requireNoError(t, f.Replicas[1].Start())
			}
			requireNoError(t, errors.Join(f.Replicas[0].Stop(), f.Replicas[0].Start()))
			f.waitForReason(0, "voters [2]")
			requireContains(t, mustRunCommand(t, "status", "--cluster", f.ManifestPath()), "serve --lost-voters")

			f.restartReplicas([]string{"--lost-voters", "2"}, 0, 1)
			f.requireAcknowledged(0, 1)
			f.waitForWarning(0, "--lost-voters names the voters [2]")

			requireNoError(t, f.Replicas[f.addMember()].Start())
			f.waitForStatus(3, "serves", func(status api.Status) bool { return status.State == api.Serving })
			mustRunCommand(t, f.getMemberArguments("replace", "2", "3")...)
			f.waitForStatus(0, "has no warning", func(status api.Status) bool { return status.Reason == "" })
			f.requireAcknowledged(0, 1, 3)

			// The flag has no effect on the new voters.
			f.Kill()
			requireNoError(t, errors.Join(f.Replicas[0].Start(), f.Replicas[1].Start()))
			f.waitForReason(1, "voters [3]")
		})
	}
}

func TestLostVoterThatReturnsIsReported(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 3, Quorum: 2})
	f.Kill()
	f.restartReplicas([]string{"--lost-voters", "2"}, 0, 1)
	f.mustWriteProfiles(1)
	f.startReplicas(2)
	f.waitForWarning(0, "names replica 2, which has run since")
	f.requireAcknowledged(0, 1, 2)
}

func TestLostVotersMustBeOtherVoters(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2, NonVoting: 1})
	f.Kill()
	arguments := []string{"serve", "--dir", f.Replicas[0].Directory, "--lost-voters"}
	for value, expected := range map[string]string{"0": "names replica 0", "1,2": "names replica 2", "7": "names replica 7", "2": "start once without the flag", "-1": `index is "-1"`} {
		requireCommandError(t, expected, append(slices.Clone(arguments), value)...)
	}
}
