package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func (f *fixture) removeData(indexes ...int) {
	for _, index := range indexes {
		requireNoError(f.t, os.RemoveAll(f.Replicas[index].DataDirectory()))
	}
}

func TestRestoreKeepsInstalledClientsWorking(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(1000)
	f.requireAcknowledged(0)
	backupPath, backedUp := filepath.Join(t.TempDir(), "backup"), slices.Clone(f.acknowledged)
	mustRunCommand(t, "backup", "--dir", f.Directory, backupPath)
	requireCommandError(t, "already exists", "backup", "--dir", f.Directory, backupPath)

	// Each round leaves the session at a height above the backup's, and loses its writes.
	for range 2 {
		f.mustWriteProfiles(10)
		position := proofjoin.AfterHeight(f.session.Height())
		f.Kill()
		requireCommandError(t, "is not empty", "restore", "--dir", f.Directory, backupPath)
		f.removeData(0, 1, 2, 3)
		mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
		clustertest.StartAll(t, f.Cluster)
		f.acknowledged = slices.Clone(backedUp)
		f.requireAcknowledged(0, 3)
		// A reader of the change stream may have seen the lost writes.
		_, err := f.session.ReadChanges(t.Context(), proofjoin.ChangeQuery{After: position, Collections: []string{"added_later"}})
		if pruned, isPruned := errors.AsType[*proofjoin.PrunedError](err); !isPruned || !errors.Is(err, proofjoin.ErrNotRetained) || !pruned.IsBeforeRestore {
			t.Fatalf("error is %#v, expected a PrunedError of a position before the restore", err)
		}
		requireContains(t, err.Error(), "discard the copy")
	}
}

func TestRestoreOnEachHostAfterAMembershipChange(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 4, NonVoting: 1})
	backupPath := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, f.getMemberArguments("promote", "4", "--quorum", "4")...)
	f.requireAcknowledged(0, 2)
	mustRunCommand(t, "backup", "--dir", f.Replicas[2].Directory, backupPath)
	f.Kill()
	f.removeData(0, 1, 2, 3)

	height := regexp.MustCompile(`--height (\d+)`).FindStringSubmatch(mustRunCommand(t, "restore", "--dir", f.Replicas[0].Directory, backupPath))[1]
	for _, process := range f.Replicas[1:4] {
		mustRunCommand(t, "restore", "--dir", process.Directory, "--height", height, backupPath)
	}
	// Replica 4 has missed the restore. It must neither join nor disturb the others.
	for _, process := range f.Replicas {
		requireNoError(t, process.Start())
	}
	f.waitUntilVoting(0)
	f.requireAcknowledged(0, 3)
	f.waitForStatus(4, "is still starting", func(status api.Status) bool { return status.State == api.Starting })
}

func TestBackupFromBeforeMembershipChangesIsRestorable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	f.mustWriteProfiles(100)
	f.requireAcknowledged(0)
	backupPath, backedUp := filepath.Join(t.TempDir(), "backup"), slices.Clone(f.acknowledged)
	mustRunCommand(t, "backup", "--dir", f.Replicas[0].Directory, backupPath)
	crashAndRemoveData := func() {
		f.mustWriteProfiles(10) // The session follows the epochs, and the write is lost.
		f.Kill()
		f.removeData(0, 1, 2)
		f.acknowledged = slices.Clone(backedUp)
	}

	f.addMember()
	crashAndRemoveData()
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0, 2)

	// The backup's voters no longer have the keys of a quorum.
	mustRunCommand(t, f.getMemberArguments("replace", "0", "2")...)
	f.waitUntilKeyIsErased(0)
	crashAndRemoveData()
	roster, err := membership.LoadRoster(filepath.Join(f.Replicas[1].Directory, membership.RosterFileName))
	requireNoError(t, err)
	roster.EpochCertificates = nil
	requireNoError(t, roster.Save(f.Replicas[1].Directory))
	requireCommandError(t, "has the last certificate of epoch 0", "restore", "--dir", f.Replicas[1].Directory, backupPath)
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
	f.startReplicas(1, 2)
	f.requireAcknowledged(1, 2)
	// The restored state has both changes, so it accepts the next.
	f.addMember()
}

func TestRestoreAndCheckContinueAfterAnAbsentReplicaDirectory(t *testing.T) {
	t.Parallel()
	for _, absent := range []int{0, 1} {
		t.Run(fmt.Sprint("replica ", absent), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.InitOptions{})
			backupPath, present := filepath.Join(t.TempDir(), "backup"), []int{1 - absent, 2, 3}
			mustRunCommand(t, "backup", "--dir", f.Directory, backupPath)
			f.Kill()
			f.removeData(present...)
			requireNoError(t, os.RemoveAll(f.Replicas[absent].Directory))
			note := fmt.Sprintf("The replicas [%d] have no directory here", absent)
			output := mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
			requireContains(t, mustRunCommand(t, "check", "--dir", f.Directory), f.Replicas[3].Directory, note)
			requireContains(t, output, note)
			f.startReplicas(present...)
			f.requireAcknowledged(3)

			f.Kill()
			f.removeData(2, 3)
			requireCommandError(t, f.Replicas[3].Directory+": the replica has no state", "check", "--dir", f.Directory)
		})
	}
}

func TestRestoreRefusesADamagedOrForeignBackup(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(200)
	backupPath := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, "backup", "--dir", f.Directory, backupPath)
	content, err := os.ReadFile(backupPath)
	requireNoError(t, errors.Join(err, f.Stop()))
	f.removeData(0)

	invertByte := func(offset int) []byte {
		damaged := slices.Clone(content)
		damaged[offset] ^= 0xff
		return damaged
	}
	for expectedText, damaged := range map[string][]byte{
		"not a proofjoin backup":       {},
		"backup format version is 250": invertByte(len("proofjoin backup\n")),
		"backup header":                invertByte(150),
		"invalid state chunk":          invertByte(len(content) - 100),
		"unexpected EOF":               content[:len(content)-1],
		"does not end":                 append(slices.Clone(content), 0),
	} {
		damagedPath := filepath.Join(t.TempDir(), "damaged")
		requireNoError(t, os.WriteFile(damagedPath, damaged, 0o600))
		requireCommandError(t, expectedText, "restore", "--dir", f.Directory, damagedPath)
	}
	other := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	requireNoError(t, os.RemoveAll(other.Replicas[0].DataDirectory()))
	requireCommandError(t, "invalid certificate", "restore", "--dir", other.Directory, backupPath)

	// The failed attempts have left nothing behind.
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
}

// The releases accept only version 1, so they cannot restore a state whose trees they do not maintain.
func TestBackupHasTheVersionOfTheRules(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(1)
	backupPath := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, "backup", "--dir", f.Directory, backupPath)
	content, err := os.ReadFile(backupPath)
	requireNoError(t, err)
	if version := content[len("proofjoin backup\n")]; state.RulesVersion(version) != state.CurrentRulesVersion {
		t.Errorf("the backup has version %d, expected %d", version, state.CurrentRulesVersion)
	}
}

func TestCheckFindsCorruption(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(1000)
	directory := f.Replicas[0].Directory
	requireCommandError(t, "replica is stopped", "check", "--dir", directory)
	requireNoError(t, f.Stop())
	requireContains(t, mustRunCommand(t, "check", "--dir", directory), "1 voters of epoch 0 signed", "1001 documents")
	corruptFiles(t, checkpoint.GetPaths(directory).State+"/*.segment", 2000)
	requireCommandError(t, "corrupt", "check", "--dir", directory)
}

func TestInterruptedBackupMakesTheReplicaLogNoError(t *testing.T) {
	t.Parallel()
	f := startLargeTransferFixture(t, largeRowCount) // The state exceeds the buffers of the connection.
	body, err := cluster.OpenAdminPath(t.Context(), f.Replicas[0].Directory, api.BackupPath)
	requireNoError(t, err)
	requireNoError(t, body.Close())
	f.waitUntilLogContains(0, `level=WARN msg="backup failed"`)
}
