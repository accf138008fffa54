package operations

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestRestoreCompletesAnInterruptedReplacement(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		voterCount, quorum int
		isPerHost          bool
	}{
		"1 voter":              {1, 1, false},
		"2 voters":             {2, 2, false},
		"3 voters of quorum 2": {3, 2, false},
		"2 voters on 2 hosts":  {2, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.InitOptions{Replicas: test.voterCount, Quorum: test.quorum, NonVoting: 1})
			f.mustWriteProfiles(10)
			backupPath, incoming := f.takeBackup(), test.voterCount
			remaining := []int{1, 2, 3}[:incoming]
			f.Kill()
			// Replica 1 has executed the write of `member replace 0 <incoming>`, and epoch 0 has no last certificate.
			roster, err := membership.LoadRoster(f.getRosterPath(1))
			requireNoError(t, err)
			change := membership.Change{Member: roster.Genesis.Members[incoming], Quorum: test.quorum, Replaces: new(uint32(0))}
			change.Member.Role = membership.Voter
			roster.Changes = []membership.Change{change}
			requireNoError(t, roster.Save(f.Replicas[1].Directory))

			f.removeData(remaining...)
			requireCommandError(t, f.Replicas[0].DataDirectory()+" is not empty", "restore", "--dir", f.Directory, backupPath)
			mustRunCommand(t, "check", "--dir", f.Replicas[0].Directory)
			f.removeData(0)
			if test.isPerHost {
				for _, process := range f.Replicas {
					requireNoError(t, roster.Save(process.Directory))
				}
				requireCommandError(t, "restore the outgoing voters [0] first", "restore", "--dir", f.Replicas[1].Directory, backupPath)
				height := findRestoreHeight(mustRunCommand(t, "restore", "--dir", f.Replicas[0].Directory, backupPath))
				for _, process := range f.Replicas[1:] {
					requireContains(t, mustRunCommand(t, "restore", "--dir", process.Directory, "--height", height, backupPath), "removal of voter 0 is not certified")
				}
			} else {
				mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
			}
			requireNoError(t, f.Replicas[0].Start())
			f.startReplicas(remaining...)
			f.waitUntilKeyIsErased(0)
			f.requireAcknowledged(remaining...)
		})
	}
}
