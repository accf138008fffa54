package membership_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

func TestCreateKeysReplacesTheIdentityOfAnErasedKey(t *testing.T) {
	directory, removedDirectory := t.TempDir(), t.TempDir()
	expected, err := membership.CreateKeys(directory)
	_, removedErr := membership.CreateKeys(removedDirectory)
	if err := errors.Join(err, removedErr, os.Rename(filepath.Join(removedDirectory, membership.IdentityFileName), filepath.Join(directory, membership.IdentityFileName))); err != nil {
		t.Fatal(err)
	}
	if actual, err := membership.CreateKeys(directory); err != nil || actual != expected {
		t.Errorf("identity is %v (%v), expected %v", actual.PeerKey, err, expected.PeerKey)
	}
}
