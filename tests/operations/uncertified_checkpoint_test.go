package operations

import (
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// removeCheckpointCertificate gives a stopped replica the kind of checkpoint that a long replay saves.
func (f *fixture) removeCheckpointCertificate(index int) {
	versions, err := checkpoint.GetPaths(f.Replicas[index].Directory).GetStateDirectory().ListVersions()
	requireNoError(f.t, err)
	opened, err := store.Open(versions.CurrentPath, store.Options{Schema: state.NewSchemaEntry()})
	requireNoError(f.t, err)
	metadata, err := checkpoint.DecodeMetadata(opened.Metadata())
	requireNoError(f.t, err)
	metadata.Certificate = nil
	requireNoError(f.t, errors.Join(opened.Checkpoint(opened.Latest(), metadata.Encode()), opened.Close()))
	requireContains(f.t, mustRunCommand(f.t, "check", "--dir", f.Replicas[index].Directory), "none is stored with this checkpoint")
}

// Such a voter signs nothing below its highest certificate, and the quorum needs it. So it must get that block from the other survivor.
func TestUncertifiedCheckpointWithACertificateBeyondTheLogRestartsBesideALostVoter(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 3, Quorum: 2})
	f.mustWriteProfiles(1)
	paths := checkpoint.GetPaths(f.Replicas[0].Directory)
	rollBackState := f.copyReplicaDirectory(paths.State)
	rollBackLog := f.copyReplicaDirectory(paths.Log)
	for range checkpoint.CertificateSlotCount {
		f.mustWriteProfiles(1)
	}
	f.requireAcknowledged(0)
	requireNoError(t, f.Replicas[0].Stop())
	f.requireAcknowledged(1) // Its log then has the block of each certificate that replica 0 has stored.
	f.Kill()
	rollBackState()
	rollBackLog()
	f.removeCheckpointCertificate(0)

	f.restartReplicas([]string{"--lost-voters", "2"}, 0, 1)
	f.requireAcknowledged(0, 1)
}
