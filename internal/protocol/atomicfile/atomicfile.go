// Package atomicfile replaces files so that a reader sees either the old content or the new one.
package atomicfile

import (
	"io/fs"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Write replaces the file at path with data. It does not sync the directory. The temporary file is
// beside path, because renameio's default is TMPDIR, where a killed process would leave a copy of data.
func Write(path string, data []byte, mode fs.FileMode) error {
	return renameio.WriteFile(path, data, mode, renameio.WithTempDir(filepath.Dir(path)))
}
