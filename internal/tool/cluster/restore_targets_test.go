package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// Without a staged state, the installation stops at its rename. Nothing reverts it, as after a kill at that system call.
func TestKnownIssueRestoreKilledInItsLastStepChangesTheRoster(t *testing.T) {
	directory := t.TempDir()
	replicaDirectory, targets := ReplicaDirectory(directory, 0), &restoreTargets{}
	defer targets.removeStagingDirectories()
	err := errors.Join(Init(t.Context(), InitOptions{Directory: directory, Replicas: 1}),
		os.RemoveAll(checkpoint.GetPaths(replicaDirectory).Data), targets.addDirectories([]string{replicaDirectory}))
	if err != nil {
		t.Fatal(err)
	}
	loadRoster := func() *membership.Roster {
		roster, err := membership.LoadRoster(filepath.Join(replicaDirectory, membership.RosterFileName))
		if err != nil {
			t.Fatal(err)
		}
		return roster
	}
	const oldHeight = 1
	restored := loadRoster()
	restored.RestoreHeight = oldHeight + 1
	if err := targets.installStagedStates(restored, consensus.Position{}); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the error of the installation is %v, expected %v", err, fs.ErrNotExist)
	}
	if err := loadRoster().CheckStateHeight(oldHeight); !errors.Is(err, membership.ErrOtherRestore) {
		t.Errorf("the check of the old state returned %v, expected the known issue", err)
	}
}
