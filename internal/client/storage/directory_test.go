package storage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/storage"
)

// The save of a page can outlast its query, after which an app may close the storage.
func TestCloseWaitsForAChangeInProgress(t *testing.T) {
	directory, err := storage.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	closeErrors := make(chan error, 1)
	saveErr := storage.GetLocks(directory).RunLocked(func() error {
		go func() { closeErrors <- directory.Close() }()
		time.Sleep(50 * time.Millisecond)
		return directory.Save("page", []byte("data"))
	})
	if err := errors.Join(saveErr, <-closeErrors); err != nil {
		t.Errorf("error is %v, expected a save before the close", err)
	}
}
