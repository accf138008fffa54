package operations

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

const newClusterAdvice = "cluster init --backup"

// requireSoleVoterIsKept checks that neither the commands nor the replicas promote the non-voter 1 beside the voter 0.
func (f *fixture) requireSoleVoterIsKept() {
	f.t.Helper()
	requireCommandError(f.t, newClusterAdvice, f.getMemberArguments("promote", "1", "--force")...)
	requireCommandError(f.t, newClusterAdvice, f.getMemberArguments("replace", "0", "1")...)
	for _, err := range []error{f.recordPromotion(2, nil), f.recordPromotion(1, new(uint32(0)))} {
		if rejected, isRejected := errors.AsType[*proofjoin.RejectedError](err); !isRejected || rejected.Reason != write.InvalidMembership.String() {
			f.t.Fatalf("the promotion's write ended with %v, expected the rejection %s", err, write.InvalidMembership)
		}
	}
	f.requireAcknowledged(0, 1)
}

func TestSoleVoterIsNeitherJoinedNorReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	requireNoError(t, f.Replicas[f.addMember()].Start())
	f.requireSoleVoterIsKept()
}

func TestUpgradeKeepsASoleVoter(t *testing.T) {
	t.Parallel()
	f := startSoleVoterOfRulesVersion3(t, 1)
	f.mustWriteProfiles(1)
	requireNoError(t, errors.Join(f.Replicas[0].Stop(), f.Replicas[0].SetFaults(config.Faults{})))
	f.startReplicas(0)
	f.requireSoleVoterIsKept()
}

func TestRemovalThatLeavesOneVoterNeedsAnExplicitQuorum(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2, NonVoting: 1})
	requireCommandError(t, "pass --quorum 1 to confirm", f.getMemberArguments("remove", "1", "--force")...)
	mustRunCommand(t, f.getMemberArguments("remove", "1", "--quorum", "1")...)
	requireCommandError(t, newClusterAdvice, f.getMemberArguments("promote", "2")...)
}

// startClusterFromBackup starts a new cluster of four voters from a backup of f's, and expects the writes that f has acknowledged in it.
func (f *fixture) startClusterFromBackup(backupPath string) *fixture {
	directory := filepath.Join(f.t.TempDir(), "grown")
	mustRunCommand(f.t, "cluster", "init", "--dir", directory, "--replicas", "4", "--memory", "512MiB", "--backup", backupPath, "--backup-members", f.getRosterPath(0))
	opened, err := cluster.Open(directory, cluster.StartOptions{Executable: clustertest.GetExecutable(f.t)})
	requireNoError(f.t, err)
	f.t.Cleanup(opened.Kill)
	clustertest.StartAll(f.t, opened)
	grown := newFixture(f.t, opened, proofjoin.Options{})
	grown.nextNumber, grown.acknowledged = f.nextNumber, slices.Clone(f.acknowledged)
	return grown
}

// These are the steps of "Growing a cluster of one voter" in docs/operations.md, while clients write.
func TestSoleVoterMovesToANewClusterWithEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, cluster.InitOptions{Replicas: 1, NonVoting: 1}), proofjoin.Options{Timeout: 3 * time.Second})
	userKey := proofjoin.GenerateKey("ada")
	_, err := f.session.Write(t.Context(), f.key, proofjoin.CreateAccount(proofjoin.Account{Owner: "ada", Keys: []proofjoin.PublicKey{userKey.PublicKey()}}))
	requireNoError(t, err)
	f.mustWriteProfiles(100)
	savedSession, err := f.session.Save()
	requireNoError(t, err)
	writerDone := make(chan struct{})
	go func() {
		defer close(writerDone)
		for session := f.client.NewSession(); f.writeProfiles(session, 1) == nil; {
			continue
		}
	}()
	f.waitForStatus(0, "has certified later blocks", func(status api.Status) bool { return status.CertifiedHeight > f.session.Height()+5 })

	requireNoError(t, f.Stop())
	settings := loadConfig(t, f.Replicas[0])
	settings.ClientListen = "127.0.0.1:0"
	requireNoError(t, settings.Save(f.Replicas[0].Directory))
	f.startReplicas(0)
	backupPath := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, "backup", "--dir", f.Replicas[0].Directory, backupPath)
	<-writerDone
	requireNoError(t, f.Stop())
	grown := f.startClusterFromBackup(backupPath)

	// The writer's last write has an unknown outcome.
	owners, err := listOwners(t.Context(), grown.session)
	requireNoError(t, err)
	if len(owners) == len(grown.acknowledged)+1 {
		grown.acknowledged = append(grown.acknowledged, owners[len(owners)-1])
	}
	grown.Replicas[0].Kill()
	grown.requireAcknowledged(1, 2, 3)
	_, err = grown.session.Write(t.Context(), userKey, social.PutProfile("ada", "Ada", ""))
	requireNoError(t, err)
	if _, err := grown.client.RestoreSession(savedSession); err == nil {
		t.Error("the new cluster's client restored a session of the old cluster, expected an error")
	}
}

func TestNewClusterRecoversTheDataOfASoleVoterThatCertifiedAFutureTime(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(10)
	restartWithClockOffset := func(offset time.Duration) {
		requireNoError(t, errors.Join(f.Replicas[0].Stop(), f.Replicas[0].SetFaults(config.Faults{ClockOffset: offset}), f.Replicas[0].Start()))
	}
	// A stop between the commit of a block and its certificate leaves a future block to replay, which a backup refuses to omit.
	clustertest.WaitUntil(t, "the last checkpoint has every committed block", func() error {
		restartWithClockOffset(24 * time.Hour)
		f.waitUntilVoting(0)
		restartWithClockOffset(0)
		f.waitForReason(0, "ahead of the clock")
		status := f.waitForStatus(0, "has opened its state", func(status api.Status) bool { return status.ExecutedHeight > 0 })
		if status.ExecutedHeight < status.CommittedHeight {
			return fmt.Errorf("the executed height is %d, expected %d", status.ExecutedHeight, status.CommittedHeight)
		}
		return nil
	})
	f.startClusterFromBackup(f.takeBackup()).requireAcknowledged(0)
}

func TestSoleVoterOnAnOldCopyStopsWhileANonVoterHasLaterBlocks(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, NonVoting: 1})
	rollBack := f.copyReplicaDirectory(f.Replicas[0].DataDirectory())
	// A crash leaves certified blocks above the stored commit, which are no rollback.
	for range 2 {
		f.requireAcknowledged(1)
		f.Replicas[0].Kill()
		f.startReplicas(0)
	}
	f.requireAcknowledged(1)
	f.Replicas[0].Kill()
	rollBack()
	requireNoError(t, f.Replicas[0].Start())
	f.waitForReason(0, "the data directory is an old copy")
	path := filepath.Join(t.TempDir(), "backup")
	mustRunCommand(t, "backup", "--allow-loss", "--dir", f.Replicas[1].Directory, path)
	f.Kill()
	f.removeData(0, 1)
	mustRunCommand(t, "restore", "--dir", f.Directory, path)
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0, 1)
}
