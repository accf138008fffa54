package operations

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// loadRosterWithReplacements returns the roster of a replica that has executed the writes of `member replace` for the
// first count voters and non-voters, and has no last certificate of epoch 0.
func (f *fixture) loadRosterWithReplacements(count int) *membership.Roster {
	roster, err := membership.LoadRoster(f.getRosterPath(1))
	requireNoError(f.t, err)
	for index, member := range roster.Genesis.Members[len(roster.Genesis.ListIndexes(membership.Voter)):][:count] {
		member.Role = membership.Voter
		roster.Changes = append(roster.Changes, membership.Change{Member: member, Quorum: roster.Genesis.Quorum, Replaces: new(uint32(index))})
	}
	return roster
}

// crashDuringReplacements returns a cluster without data, in which count of 2 voters are outgoing, and its backup.
func crashDuringReplacements(t *testing.T, count int) (f *fixture, backupPath string) {
	f = startFixture(t, cluster.InitOptions{Replicas: 2, Quorum: 2, NonVoting: count})
	f.mustWriteProfiles(10)
	backupPath = f.takeBackup()
	f.Kill()
	roster := f.loadRosterWithReplacements(count)
	for index, process := range f.Replicas {
		f.removeData(index)
		requireNoError(t, roster.Save(process.Directory))
	}
	return f, backupPath
}

func TestRestoreCompletesTwoInterruptedReplacementsOnDifferentHosts(t *testing.T) {
	t.Parallel()
	checkRestoreOfTwoReplacements(t, func(f *fixture) { f.startReplicas(2, 3) })
}

// The first incoming voter gets a proof of the first epoch's end, while the joint configuration still needs voter 0.
func TestIncomingVoterThatStartsLateCompletesTwoReplacements(t *testing.T) {
	t.Parallel()
	checkRestoreOfTwoReplacements(t, func(f *fixture) {
		f.waitForStatus(1, "has certified the end of its epoch", func(status api.Status) bool { return status.Epoch == 1 })
		// Only a proof can then give it that certificate, and the answer of voter 0 comes later.
		f.Replicas[0].Kill()
		requireNoError(t, errors.Join(f.Replicas[2].SetFaults(config.Faults{TransitionDelay: time.Hour}), f.Replicas[2].Start()))
		f.waitUntilLogContains(2, "learned of membership changes from a proof")
		requireNoError(t, errors.Join(f.Replicas[2].SetFaults(config.Faults{}), f.Replicas[0].Start()))
		f.startReplicas(3)
		f.waitUntilVoting(2)
	})
}

// The members.json of voter 1 has the first epoch's end and a later change, while the joint configuration still needs voter 0.
func TestVoterThatRestartsCompletesTwoReplacements(t *testing.T) {
	t.Parallel()
	checkRestoreOfTwoReplacements(t, func(f *fixture) {
		f.waitUntilFirstEpochEndIsStored(1)
		f.Replicas[1].Kill()
		requireNoError(t, f.Replicas[1].Start())
		f.startReplicas(2, 3)
	})
}

func TestClusterUpStartsTheOutgoingVotersOfTwoReplacements(t *testing.T) {
	t.Parallel()
	checkRestoreOfTwoReplacements(t, func(f *fixture) {
		f.waitUntilFirstEpochEndIsStored(1)
		f.Kill()
		up := startClusterUp(t, f.Directory)
		f.waitUntilKeyIsErased(0)
		f.waitUntilKeyIsErased(1)
		requireNoError(t, errors.Join(up.Process.Signal(os.Interrupt), up.Wait()))
		f.startReplicas(2, 3)
	})
}

func (f *fixture) waitUntilFirstEpochEndIsStored(index int) {
	f.t.Helper()
	f.waitForStatus(index, "has stored the certificate of the first epoch's end", func(api.Status) bool {
		roster, err := membership.LoadRoster(f.getRosterPath(index))
		return err == nil && len(roster.EpochCertificates) > 0
	})
}

func checkRestoreOfTwoReplacements(t *testing.T, startIncomingVoters func(*fixture)) {
	f, backupPath := crashDuringReplacements(t, 2)
	requireCommandError(t, "restore one of the outgoing voters [0 1] first", "restore", "--dir", f.Replicas[2].Directory, backupPath)
	height := findRestoreHeight(mustRunCommand(t, "restore", "--dir", f.Replicas[0].Directory, backupPath))
	for _, process := range f.Replicas[1:] {
		mustRunCommand(t, "restore", "--dir", process.Directory, "--height", height, backupPath)
	}
	requireNoError(t, errors.Join(f.Replicas[0].Start(), f.Replicas[1].Start()))
	startIncomingVoters(f)
	f.waitUntilKeyIsErased(0)
	f.waitUntilKeyIsErased(1)
	f.requireAcknowledged(2, 3)
}

// Clients accept a new signer set only from a quorum of the last certified epoch, so fewer keys can only seed a new cluster.
func TestKnownIssueRestoreNeedsTheKeysOfAQuorum(t *testing.T) {
	t.Parallel()
	f, backupPath := crashDuringReplacements(t, 1)
	requireNoError(t, os.Remove(filepath.Join(f.Replicas[0].Directory, membership.KeyFileName)))
	requireCommandError(t, "remaining voters [1] are fewer than its quorum of 2", "restore", "--dir", f.Directory, backupPath)
	mustRunCommand(t, "cluster", "init", "--dir", t.TempDir(), "--replicas", "4", "--backup", backupPath, "--backup-members", f.getRosterPath(1))
}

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
			roster := f.loadRosterWithReplacements(1)
			requireNoError(t, roster.Save(f.Replicas[1].Directory))

			f.removeData(remaining...)
			requireCommandError(t, f.Replicas[0].DataDirectory()+" is not empty", "restore", "--dir", f.Directory, backupPath)
			mustRunCommand(t, "check", "--dir", f.Replicas[0].Directory)
			f.removeData(0)
			if test.isPerHost {
				for _, process := range f.Replicas {
					requireNoError(t, roster.Save(process.Directory))
				}
				requireCommandError(t, "restore one of the outgoing voters [0] first", "restore", "--dir", f.Replicas[1].Directory, backupPath)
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
