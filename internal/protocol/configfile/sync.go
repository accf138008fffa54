package configfile

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// SyncDirectory makes the creations and renames in directory durable. Windows has no such call.
func SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// CreateDirectory is an os.MkdirAll that makes the name of each directory that it creates durable, unless its parent is unreadable.
// It does not clean path, which would make "" or "absent/../name" succeed without existing afterwards.
func CreateDirectory(path string, mode fs.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == "" {
		return os.MkdirAll(path, mode) // It reports a path that is no directory.
	}
	path = strings.TrimRight(filepath.FromSlash(path), string(filepath.Separator))
	parent, _ := filepath.Split(path)
	if parent = cmp.Or(parent, "."); len(parent) < len(path) {
		if err := CreateDirectory(parent, mode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	if err := SyncDirectory(parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}
