package membership

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// restoreMarkPrefix starts the name of the empty file that says which restore a data directory follows. Only the
// roster identifies a restore to the peers, and the logs before and after one use the same Raft indexes and terms.
// So a replica with the data of another restore could give its peers blocks that they must never execute.
const restoreMarkPrefix = "restore-"

// ErrOtherRestore is wrapped by the errors of CheckRestoreMark and CheckStateHeight.
var ErrOtherRestore = errors.New("the data and " + RosterFileName + " are from different sides of a restore")

const otherRestoreAdvice = "move the data directory away and use a restored replica's " + RosterFileName + ", or put back the " + RosterFileName + " of this data"

func (r *Roster) getRestoreMarkName() string {
	return fmt.Sprintf("%s%d-%x", restoreMarkPrefix, r.RestoreHeight, r.RestoreDigest)
}

// CreateRestoreMark records in dataDirectory that its content follows the last restore of r, or none.
func (r *Roster) CreateRestoreMark(dataDirectory string) error {
	return os.WriteFile(filepath.Join(dataDirectory, r.getRestoreMarkName()), nil, 0o600)
}

// CheckRestoreMark refuses a dataDirectory that is marked with another restore than that of r.
func (r *Roster) CheckRestoreMark(dataDirectory string) error {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		if name, expected := entry.Name(), r.getRestoreMarkName(); strings.HasPrefix(name, restoreMarkPrefix) && name != expected {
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
