package transfer

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

// GetEarlierCheckpointPath returns where earlier releases recorded the progress of the import of inputPath into a
// cluster by default, or "" if they had no such path.
func GetEarlierCheckpointPath(clusterID, inputPath string) string {
	directory, directoryErr := os.UserCacheDir()
	absolutePath, pathErr := filepath.Abs(inputPath)
	if directoryErr != nil || pathErr != nil {
		return ""
	}
	hash := sha256.Sum256([]byte(clusterID + absolutePath))
	return filepath.Join(directory, "proofjoin", fmt.Sprintf("import-%x.json", hash[:12]))
}

// CheckNoEarlierCheckpoint fails if path is the checkpoint file of an earlier release. The cluster has no position for
// that unfinished import, so a run would start at line 1 and overwrite each edit of the written lines.
func CheckNoEarlierCheckpoint(path string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil //nolint:nilerr // The name of an import need not be a file.
	}
	var checkpoint struct{ Position, Session json.RawMessage }
	data, err := configfile.Read(path)
	if isCheckpoint := err == nil && json.Unmarshal(data, &checkpoint) == nil && checkpoint.Position != nil && checkpoint.Session != nil; !isCheckpoint {
		return nil
	}
	return fmt.Errorf("%s is the checkpoint of an unfinished import of an earlier release; finish the import with that release's command, "+
		"or delete the file or pass --restart to import from line 1, which replaces any later edit of the written documents", path)
}
