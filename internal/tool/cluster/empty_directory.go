package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

// lostAndFoundName is the directory at the root of a new ext4 file system. Only root can list it.
const lostAndFoundName = "lost+found"

// emptyTree lists the directories of a tree without files. An operator prepares such a tree to put replicas, states or
// logs on other volumes, so any of them may be a mount point or a symbolic link.
type emptyTree []string

// readEmptyTree returns an error if the tree at root has a file outside of the directories with ignoredNames. root need not exist.
func readEmptyTree(root string, ignoredNames ...string) (emptyTree, error) {
	if _, err := os.Lstat(root); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	tree := emptyTree{filepath.Clean(root)}
	for index := 0; index < len(tree); index++ {
		entries, err := os.ReadDir(tree[index])
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if entry.Name() == lostAndFoundName || slices.Contains(ignoredNames, entry.Name()) {
				continue
			}
			path := filepath.Join(tree[index], entry.Name())
			if information, err := os.Stat(path); err != nil || !information.IsDir() {
				relativePath, _ := filepath.Rel(root, path) // path is under root.
				return nil, errors.Join(fmt.Errorf("%s is not empty: it contains %s", root, relativePath), err)
			}
			tree = append(tree, path)
		}
	}
	return tree, nil
}

// createEmptyTree creates root if necessary, and refuses one that has files.
func createEmptyTree(root string) (emptyTree, error) {
	if err := configfile.CreateDirectory(root, 0o755); err != nil {
		return nil, err
	}
	tree, err := readEmptyTree(root)
	if err != nil {
		return nil, err
	}
	return tree, configfile.SyncDirectory(filepath.Dir(filepath.Clean(root)))
}

// removeAdditions removes all that was created in t since it was read.
func (t emptyTree) removeAdditions() (err error) {
	for _, directory := range t {
		entries, readErr := os.ReadDir(directory)
		err = errors.Join(err, readErr)
		for _, entry := range entries {
			if path := filepath.Join(directory, entry.Name()); entry.Name() != lostAndFoundName && !slices.Contains(t, path) {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
	}
	return err
}
