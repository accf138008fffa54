package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

// directory is the path of a Store with one file for each object.
type directory string

func (d directory) getPath(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

func (d directory) Put(ctx context.Context, name string, content []byte) error {
	return d.writeFile(ctx, name, content, os.Rename)
}

func (d directory) Create(ctx context.Context, name string, content []byte) error {
	return d.writeFile(ctx, name, content, os.Link)
}

// writeFile syncs content in a temporary file, and then has publish give it its name.
func (d directory) writeFile(ctx context.Context, name string, content []byte, publish func(oldPath, newPath string) error) error {
	path := d.getPath(name)
	if err := errors.Join(ctx.Err(), configfile.CreateDirectory(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+TemporarySuffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name()) // It is absent after a rename, and pruning removes it otherwise.
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	// An earlier write may have failed, or been killed, between the creation of a directory and the sync of its parent.
	for range 1 + strings.Count(name, "/") {
		path = filepath.Dir(path)
		if err := configfile.SyncDirectory(path); err != nil {
			return err
		}
	}
	return nil
}

func (d directory) Get(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.ReadFile(d.getPath(name))
}

func (d directory) List(ctx context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	err := fs.WalkDir(os.DirFS(d.getPath(prefix)), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var information fs.FileInfo
			if information, err = entry.Info(); err == nil {
				sizes[prefix+name] = information.Size()
			}
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			return ctx.Err()
		}
		return &fs.PathError{Op: "list", Path: d.getPath(prefix), Err: err}
	})
	return sizes, err
}

// Delete syncs the removal, because callers rely on the order of their deletions. It also removes a directory below the top
// level that it has emptied, which may fail a concurrent write to that.
func (d directory) Delete(ctx context.Context, name string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	path := d.getPath(name)
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// A concurrent Delete may have removed the directory.
	if err := configfile.SyncDirectory(filepath.Dir(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The removal fails while other objects remain.
	if strings.Count(name, "/") > 1 && os.Remove(filepath.Dir(path)) == nil {
		removeEmptyPredecessors(filepath.Dir(path))
	}
	return nil
}

// removeEmptyPredecessors removes the empty directories beside path that have lower names. A killed Delete or write
// leaves one, which no later Delete would reach. A higher name may be that of a running write. A failure only wastes space.
func removeEmptyPredecessors(path string) {
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if entry.IsDir() && entry.Name() < filepath.Base(path) {
			_ = os.Remove(filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
}
