package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestTemporaryDirectoryIsRemovedAfterAKillAtAnyStep(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	// The file "123" is a lock that an earlier release had yet to rename.
	for index, names := range [][]string{nil, {"123"}, {"123", temporaryContentName}, {temporaryLockName}} {
		root := filepath.Join(parent, temporaryPrefix+string(rune('a'+index)))
		err := os.Mkdir(root, 0o700)
		for _, name := range names {
			err = errors.Join(err, os.WriteFile(filepath.Join(root, name), nil, 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	removeAbandonedDirectories(parent)
	if entries, err := os.ReadDir(parent); err != nil || len(entries) > 0 {
		t.Errorf("the parent has %v and the error %v, expected no entry", entries, err)
	}
}

func TestConcurrentTemporaryDirectoriesKeepTheirContent(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	var group errgroup.Group
	for range 8 {
		group.Go(func() error {
			for range 200 {
				d, err := createTemporaryDirectory(parent)
				if err != nil {
					return err
				}
				removeAbandonedDirectories(parent)
				if _, err := os.Stat(d.getPath()); err != nil {
					return err
				}
				if err := d.remove(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}
