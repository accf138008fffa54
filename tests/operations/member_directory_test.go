package operations

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// A replica.json in the cluster's directory would make backup, restore and check take it for one replica's.
func TestNewMemberCannotUseTheClusterDirectory(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	requireCommandError(t, "is a cluster's directory", "member", "add", "--dir", f.Directory, "--base-port", "1",
		"--cluster", filepath.Join(f.Directory, "cluster.json"), "--key", filepath.Join(f.Directory, "admin.key"))
	f.takeBackup()
}

// `member add` creates the keys, records the change, and only then writes members.json and replica.json.
func TestBackupAndRestoreSkipTheDirectoryOfAnUnfinishedAdd(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	directory := cluster.ReplicaDirectory(f.Directory, 1)
	_, err := membership.CreateKeys(directory)
	requireNoError(t, err)
	f.mustWriteProfiles(10)
	f.takeBackup()

	f.addMember()
	requireNoError(t, errors.Join(os.Remove(f.getRosterPath(1)), os.Remove(filepath.Join(directory, config.FileName))))
	backupPath := f.takeBackup()
	f.Kill()
	f.removeData(0)
	requireContains(t, mustRunCommand(t, "restore", "--dir", f.Directory, backupPath), "The replicas [1] have no directory here")
	mustRunCommand(t, "check", "--dir", f.Directory)
	f.startReplicas(0)

	f.Replicas = f.Replicas[:1]
	f.addMember()
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0, 1)
}

// `member add` of cc41a0b records its change without a condition, and would then save the roster without restore_digest.
func TestOldMemberAddIsRefusedAndARosterWithoutTheRestoreDigestCanBeRepaired(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(1)
	backupPath := f.takeBackup()
	f.Kill()
	f.removeData(0)
	mustRunCommand(t, "restore", "--dir", f.Directory, backupPath)
	f.startReplicas(0)
	client, key := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{})
	_, err := client.NewSession().Write(t.Context(), key, proofjoin.NewEncodedOperation(write.Operation{Kind: write.SetMembership, Body: []byte("{}")}))
	if !errors.Is(err, proofjoin.ErrUpgradeRequired) {
		t.Fatalf("error is %v, expected ErrUpgradeRequired", err)
	}

	index := f.addMember()
	added := f.Replicas[index]
	roster, err := membership.LoadRoster(f.getRosterPath(index))
	requireNoError(t, err)
	incomplete := *roster
	incomplete.RestoreDigest = nil
	requireNoError(t, errors.Join(incomplete.Save(added.Directory), added.Start()))
	f.waitForReason(index, "differ in their cluster or last restore")

	added.Kill()
	f.removeData(index)
	requireNoError(t, roster.Save(added.Directory))
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(index)
}
