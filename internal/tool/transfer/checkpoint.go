package transfer

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

const checkpointVersion = 1

// checkpoint is the content of the file from which an interrupted import resumes.
type checkpoint struct {
	Version int `json:"version"`
	Progress
	// FirstHeight is that of the first receipt of Progress, or 0 if it is not known.
	FirstHeight uint64 `json:"first_height,omitempty"`
	// Session lets the next run supersede the batches that were in flight, so that none of them can
	// execute after a later line with the same key.
	Session json.RawMessage `json:"session"`
}

// GetCheckpointPath returns the default checkpoint of the import of inputPath into a cluster.
func GetCheckpointPath(clusterID, inputPath string) (string, error) {
	directory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	absolutePath, err := filepath.Abs(inputPath)
	if err != nil {
		return "", err
	}
	hash := sha256.Sum256([]byte(clusterID + absolutePath))
	directory = filepath.Join(directory, "proofjoin")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	return filepath.Join(directory, fmt.Sprintf("import-%x.json", hash[:12])), nil
}

// checkpointFile stores the progress and the session of an import. The session saves each batch before it sends it.
type checkpointFile struct {
	// path is empty if the import has no checkpoint.
	path string
	// mutex guards the fields below, because the session also saves on the goroutine that receives a result.
	mutex   sync.Mutex
	content checkpoint
	// isStarted is false until the run has decided where it resumes, which needs the file as it was.
	isStarted bool
	savedData []byte
}

// openCheckpoint reads the file at path if it exists, and returns the session that it stores.
func openCheckpoint(path string, client *proofjoin.Client) (*checkpointFile, *proofjoin.Session, error) {
	file := &checkpointFile{path: path, content: checkpoint{Version: checkpointVersion}}
	if path == "" {
		return file, client.NewSession(), nil
	}
	session := client.NewSharedSession(file.updateSession)
	data, err := configfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, session, nil
	}
	if err == nil {
		err = configfile.DecodeVersioned(data, checkpointVersion, &file.content)
	}
	if err == nil && file.content.Session == nil {
		return nil, nil, fmt.Errorf("%s has no session, expected the checkpoint of an import; choose another path", path)
	}
	if err == nil {
		err = session.SyncShared()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("checkpoint %s: %w; if that is an import's checkpoint, delete it to import from the first line", path, err)
	}
	return file, session, nil
}

func (f *checkpointFile) updateSession(merge func(stored []byte) ([]byte, error)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	merged, err := merge(f.content.Session)
	if err != nil {
		return err
	}
	f.content.Session = merged
	return f.saveLocked()
}

func (f *checkpointFile) saveProgress(progress Progress, firstHeight uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	progress.LaterDocuments, progress.SentBatches = maps.Clone(progress.LaterDocuments), slices.Clone(progress.SentBatches)
	f.content.Progress, f.content.FirstHeight, f.isStarted = progress, firstHeight, true
	return f.saveLocked()
}

// setSentBatches leaves it to the next updateSession to save them.
func (f *checkpointFile) setSentBatches(sentBatches []SentBatch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.content.SentBatches = slices.Clone(sentBatches)
}

func (f *checkpointFile) saveLocked() error {
	if f.path == "" || !f.isStarted {
		return nil
	}
	data, err := json.Marshal(f.content)
	if err != nil || bytes.Equal(data, f.savedData) {
		return err
	}
	if err := errors.Join(atomicfile.Write(f.path, data, 0o600), configfile.SyncDirectory(filepath.Dir(f.path))); err != nil {
		return fmt.Errorf("save the checkpoint: %w", err)
	}
	f.savedData = data
	return nil
}

func (f *checkpointFile) remove() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isStarted = false
	if err := os.Remove(f.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
