package operations

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// startWithoutCheckpoints returns a cluster in which only a backup or a state sync causes a checkpoint.
func startWithoutCheckpoints(t *testing.T, options cluster.InitOptions) *fixture {
	options.Settings.CheckpointInterval = config.Duration(10 * clustertest.ReadyTimeout)
	return startFixture(t, options)
}

// waitUntilWritesAreCommitted waits until a replica has stored that the acknowledged writes are committed.
func (f *fixture) waitUntilWritesAreCommitted(index int) {
	f.t.Helper()
	seen := f.waitForStatus(index, "serves the writes", func(status api.Status) bool { return status.CertifiedHeight >= f.session.Height() })
	f.waitForStatus(index, "has stored later blocks", func(status api.Status) bool { return status.CertifiedHeight >= seen.CommittedHeight+3 })
}

// restartSurvivor kills all replicas, calls alterDisk, and starts replica 0.
func (f *fixture) restartSurvivor(alterDisk func(checkpoint.Paths)) {
	f.t.Helper()
	f.waitUntilWritesAreCommitted(0)
	f.Kill()
	alterDisk(checkpoint.GetPaths(f.Replicas[0].Directory))
	requireNoError(f.t, f.Replicas[0].Start())
	f.waitForStatus(0, "has opened its state", func(status api.Status) bool { return status.ExecutedHeight > 0 })
}

// backUpSoleSurvivor returns the backup of replica 0, which lacks no write of its own log, and cannot know those of the others.
func (f *fixture) backUpSoleSurvivor() string {
	path := filepath.Join(f.t.TempDir(), "backup")
	requireCommandError(f.t, "1 of the 4 voters confirm that they have no later write", "backup", "--dir", f.Replicas[0].Directory, path)
	mustRunCommand(f.t, "backup", "--allow-loss", "--dir", f.Replicas[0].Directory, path)
	return path
}

func TestBackupOfARestartedSurvivorHasTheWritesAfterItsCheckpoint(t *testing.T) {
	t.Parallel()
	f := startWithoutCheckpoints(t, cluster.InitOptions{})
	mustRunCommand(t, "backup", "--dir", f.Replicas[0].Directory, filepath.Join(t.TempDir(), "backup"))
	f.mustWriteProfiles(20)
	f.restartSurvivor(func(checkpoint.Paths) {})
	path := f.backUpSoleSurvivor()
	f.Kill()
	f.removeData(0, 1, 2, 3)
	mustRunCommand(t, "restore", "--dir", f.Directory, path)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
}

func TestBackupThatWouldLackLoggedWritesIsRefused(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		getLostPath  func(checkpoint.Paths) string
		expectedText string
	}{
		"without certificates": {func(paths checkpoint.Paths) string { return paths.Certificates }, "later writes, at heights"},
		"without a log":        {func(paths checkpoint.Paths) string { return paths.Log }, "certificate of another state"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startWithoutCheckpoints(t, cluster.InitOptions{})
			mustRunCommand(t, "backup", "--dir", f.Replicas[0].Directory, filepath.Join(t.TempDir(), "backup"))
			f.mustWriteProfiles(20)
			f.restartSurvivor(func(paths checkpoint.Paths) { requireNoError(t, os.RemoveAll(scenario.getLostPath(paths))) })
			path := filepath.Join(t.TempDir(), "backup")
			requireCommandError(t, scenario.expectedText, "backup", "--dir", f.Replicas[0].Directory, path)
			mustRunCommand(t, "backup", "--allow-loss", "--dir", f.Replicas[0].Directory, path)
		})
	}
}

func TestEmptyDiskSyncsBeforeTheFirstCheckpoint(t *testing.T) {
	t.Parallel()
	f := startWithoutCheckpoints(t, cluster.InitOptions{Replicas: 3, Quorum: 3})
	f.mustWriteProfiles(20)
	f.waitUntilWritesAreCommitted(0)
	f.Kill()
	f.removeData(2)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0, 1, 2)
}

func TestEmptyDiskSyncsBeforeTheFirstCertificate(t *testing.T) {
	t.Parallel()
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 3, Quorum: 3})
	f := newFixture(t, created, proofjoin.Options{})
	requireNoError(t, f.Replicas[2].Start())
	clustertest.WaitUntil(t, "replica 2 has opened its state", func() error {
		_, err := os.Stat(checkpoint.GetPaths(f.Replicas[2].Directory).Signed)
		return err
	})
	f.Kill()
	f.removeData(2)
	clustertest.StartAll(t, f.Cluster)
	f.mustWriteProfiles(20)

	// The same after a restore, with a state of a later epoch.
	f.replaceWithNewMember(0)
	path := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, "backup", "--dir", f.Replicas[1].Directory, path)
	f.Kill()
	f.removeData(1, 2, 3)
	mustRunCommand(t, "restore", "--dir", f.Directory, path)
	f.removeData(2)
	f.startReplicas(1, 2, 3)
	f.requireAcknowledged(2)
}

// Releases before 57db603 stored neither certificates nor genesis_digest. This is the repair that docs/upgrading.md gives.
func TestKnownIssueHaltWithoutACertifiedCheckpointOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	f := startWithoutCheckpoints(t, cluster.InitOptions{Replicas: 3, Quorum: 3})
	f.mustWriteProfiles(20)
	f.Kill()
	for _, process := range f.Replicas {
		roster, err := membership.LoadRoster(filepath.Join(process.Directory, membership.RosterFileName))
		requireNoError(t, err)
		roster.GenesisDigest = nil
		requireNoError(t, errors.Join(roster.Save(process.Directory), os.Remove(checkpoint.GetPaths(process.Directory).Certificates)))
	}
	f.removeData(2)
	for _, process := range f.Replicas {
		requireNoError(t, process.Start())
	}
	replayed := f.waitForStatus(0, "has replayed its log", func(status api.Status) bool { return status.ExecutedHeight >= f.session.Height() })
	if status := f.waitForStatus(0, "has executed 40 more blocks", func(status api.Status) bool {
		return status.ExecutedHeight > replayed.ExecutedHeight+40
	}); status.CertifiedHeight != 0 {
		t.Fatalf("the certified height is %d, expected a halt", status.CertifiedHeight)
	}

	f.Kill()
	f.removeData(2)
	requireNoError(t, os.CopyFS(checkpoint.GetPaths(f.Replicas[2].Directory).State, os.DirFS(checkpoint.GetPaths(f.Replicas[0].Directory).State)))
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0, 1, 2)
}

func TestBackupIsRefusedBelowTheCertificateOfAnotherSurvivor(t *testing.T) {
	t.Parallel()
	checkStaleBackupIsRefused(t, "it has lost its log", func(f *fixture) {
		f.restartSurvivor(func(paths checkpoint.Paths) { requireNoError(t, os.RemoveAll(paths.Log)) })
	})
}

func TestBackupIsRefusedBelowTheCertificateOfASurvivorWithoutAState(t *testing.T) {
	t.Parallel()
	checkStaleBackupIsRefused(t, "replica 0 cannot tell", func(f *fixture) {
		f.waitUntilWritesAreCommitted(0)
		f.Kill()
		paths := checkpoint.GetPaths(f.Replicas[0].Directory)
		requireNoError(t, os.RemoveAll(paths.Log))
		requireNoError(t, os.RemoveAll(paths.State))
		requireNoError(t, f.Replicas[0].Start())
		f.waitForStatus(0, "has started its node", func(status api.Status) bool { return status.State != api.Starting || status.ExecutedHeight > 0 })
	})
}

func TestBackupIsRefusedBesideTheLogOfASurvivorWithoutAStateOrCertificates(t *testing.T) {
	t.Parallel()
	checkStaleBackupIsRefused(t, "its state is syncing", func(f *fixture) {
		f.waitUntilWritesAreCommitted(0)
		f.Kill()
		paths := checkpoint.GetPaths(f.Replicas[0].Directory)
		requireNoError(t, os.Remove(paths.Certificates))
		requireNoError(t, os.RemoveAll(paths.State))
		// Replica 1 accepts no block that is ahead of its clock. Otherwise it may fetch the writes first, and refuse for its own log.
		requireNoError(t, f.Replicas[1].SetFaults(config.Faults{ClockOffset: -time.Hour}))
		requireNoError(t, f.Replicas[0].Start())
		f.waitForStatus(0, "waits for a state", func(status api.Status) bool { return status.State == api.Syncing })
	})
}

// checkStaleBackupIsRefused leaves replica 1 behind. restartSurvivor kills all replicas, and starts replica 0 with a damaged disk.
func checkStaleBackupIsRefused(t *testing.T, expectedText string, restartSurvivor func(*fixture)) {
	f := startWithoutCheckpoints(t, cluster.InitOptions{})
	mustRunCommand(t, "backup", "--dir", f.Replicas[0].Directory, filepath.Join(t.TempDir(), "backup"))
	requireNoError(t, f.Replicas[1].Stop())
	f.mustWriteProfiles(20)
	restartSurvivor(f)
	requireNoError(t, f.Replicas[1].Start())
	f.waitForStatus(1, "can supply a backup", func(status api.Status) bool { return status.BackupHeight > 0 })
	path := filepath.Join(t.TempDir(), "backup")
	requireCommandError(t, expectedText, "backup", "--dir", f.Directory, path)
	mustRunCommand(t, "backup", "--allow-loss", "--dir", f.Directory, path)
}

// killAfterReceipt writes, and kills all replicas before the next block stores the commit index.
func (f *fixture) killAfterReceipt() {
	f.t.Helper()
	_, err := f.session.Write(f.t.Context(), f.key, social.PutProfile("last", "name", ""))
	requireNoError(f.t, err)
	f.waitForStatus(0, "has the certificate", func(status api.Status) bool { return status.CertifiedHeight >= f.session.Height() })
	f.Kill()
}

func startWithLongBlockInterval(t *testing.T) *fixture {
	var options cluster.InitOptions
	options.Settings.BlockInterval = config.Duration(consensus.MaxBlockInterval)
	f := startWithoutCheckpoints(t, options)
	mustRunCommand(t, "backup", "--dir", f.Replicas[0].Directory, filepath.Join(t.TempDir(), "backup"))
	return f
}

func TestBackupIsRefusedBelowTheLogOfAnotherSurvivor(t *testing.T) {
	t.Parallel()
	f := startWithLongBlockInterval(t)
	f.waitUntilWritesAreCommitted(1)
	requireNoError(t, f.Replicas[1].Stop())
	f.killAfterReceipt()
	requireNoError(t, os.Remove(checkpoint.GetPaths(f.Replicas[0].Directory).Certificates))
	for index := range 2 {
		requireNoError(t, f.Replicas[index].Start())
		f.waitForStatus(index, "can supply a backup", func(status api.Status) bool { return status.BackupHeight > 0 })
	}
	path := filepath.Join(t.TempDir(), "backup")
	requireCommandError(t, "--allow-loss", "backup", "--dir", f.Replicas[1].Directory, path)
	mustRunCommand(t, "backup", "--allow-loss", "--dir", f.Replicas[1].Directory, path)
}

func TestBackupOfASurvivorHasTheLastCertifiedBlock(t *testing.T) {
	t.Parallel()
	f := startWithLongBlockInterval(t)
	f.acknowledged = []string{"last"}
	_, err := f.session.Write(t.Context(), f.key, social.PutProfile("last", "name", ""))
	requireNoError(t, err)
	// The kill precedes the next block, with which the log would store its commit index.
	clustertest.WaitUntil(t, "replica 0 has stored the certificate", func() error {
		file, certificates, err := checkpoint.OpenCertificateFile(checkpoint.GetPaths(f.Replicas[0].Directory).Certificates)
		requireNoError(t, err)
		defer file.Close()
		if height := slices.Max(slices.AppendSeq([]uint64{0}, maps.Keys(certificates))); height < f.session.Height() {
			return fmt.Errorf("the highest stored certificate has height %d, expected at least %d", height, f.session.Height())
		}
		return nil
	})
	f.waitForStatus(0, "serves the write", func(status api.Status) bool { return status.CertifiedHeight >= f.session.Height() })
	f.Kill()
	requireNoError(t, f.Replicas[0].Start())
	f.waitForStatus(0, "can supply a backup", func(status api.Status) bool { return status.BackupHeight > 0 })
	path := f.backUpSoleSurvivor()
	f.Kill()
	f.removeData(0, 1, 2, 3)
	mustRunCommand(t, "restore", "--dir", f.Directory, path)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
}
