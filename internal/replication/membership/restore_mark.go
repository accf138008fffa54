package membership

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// restoreMarkPrefix starts the name of the empty file that says which cluster and restore a data directory belongs to.
// Only the roster identifies those to the peers, and all logs use the same Raft indexes and terms.
// So a replica with the data of another could give its peers blocks that they must never execute.
const restoreMarkPrefix = "restore-"

// ErrOtherRestore is wrapped by the errors of CheckRestoreMark and CheckStateHeight.
var ErrOtherRestore = errors.New("the data and " + RosterFileName + " are from different sides of a restore")

// ErrOtherCluster is wrapped by the errors of CheckRestoreMark and CheckStateCluster.
var ErrOtherCluster = errors.New("the data and " + RosterFileName + " are from different clusters")

const otherRestoreAdvice = "move the data directory away and use a restored replica's " + RosterFileName + ", or put back the " + RosterFileName + " of this data"

func (r *Roster) getRestoreMarkName() string {
	return fmt.Sprintf("%s%s-%d-%x", restoreMarkPrefix, r.ClusterID, r.RestoreHeight, r.RestoreDigest)
}

// CreateRestoreMark records in dataDirectory that its content follows the last restore of r, or none.
func (r *Roster) CreateRestoreMark(dataDirectory string) error {
	return os.WriteFile(filepath.Join(dataDirectory, r.getRestoreMarkName()), nil, 0o600)
}

// CheckRestoreMark refuses a dataDirectory that is marked with another cluster or restore than that of r.
func (r *Roster) CheckRestoreMark(dataDirectory string) error {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		if name, expected := entry.Name(), r.getRestoreMarkName(); strings.HasPrefix(name, restoreMarkPrefix) && name != expected {
			clusterID, _, _ := strings.Cut(strings.TrimPrefix(name, restoreMarkPrefix), "-")
			if err := r.CheckStateCluster(clusterID); err != nil {
				return err
			}
			return fmt.Errorf("%w: the directory has %s, expected %s; %s", ErrOtherRestore, name, expected, otherRestoreAdvice)
		}
	}
	return err
}

// CheckStateHeight refuses a state from before the last restore of r. Earlier releases wrote no mark.
func (r *Roster) CheckStateHeight(height uint64) error {
	if height < r.RestoreHeight {
		return fmt.Errorf("%w: the state has height %d, expected at least restore_height, %d; %s", ErrOtherRestore, height, r.RestoreHeight, otherRestoreAdvice)
	}
	return nil
}

// CheckStateCluster refuses a state whose cluster id, in hexadecimal, is not that of r.
func (r *Roster) CheckStateCluster(clusterID string) error {
	if clusterID != r.ClusterID.String() {
		return fmt.Errorf("%w: the data has cluster id %s, expected %s; move the data directory away", ErrOtherCluster, clusterID, r.ClusterID)
	}
	return nil
}
