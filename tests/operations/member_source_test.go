package operations

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestReplicaThatMissedARestoreCanBeRemoved(t *testing.T) {
	t.Parallel()
	for name, hasLaterRestore := range map[string]bool{"no restore": false, "later restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.InitOptions{})
			backupPath := f.takeBackup()
			f.Kill()
			f.removeData(0, 1, 2)
			height := findRestoreHeight(mustRunCommand(t, "restore", "--dir", f.Replicas[0].Directory, backupPath))
			for _, process := range f.Replicas[1:3] {
				mustRunCommand(t, "restore", "--dir", process.Directory, "--height", height, backupPath)
			}
			if hasLaterRestore {
				f.removeData(3)
				mustRunCommand(t, "restore", "--dir", f.Replicas[3].Directory, backupPath)
			}
			requireNoError(t, f.Replicas[3].Start())
			f.startReplicas(0, 1, 2)
			f.waitForStatus(3, "answers", func(api.Status) bool { return true })
			f.addMember()
			mustRunCommand(t, f.getMemberArguments("remove", "3", "--quorum", "3")...)
		})
	}
}
