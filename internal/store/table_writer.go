package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	maxTableBytes = 64 << 20
	// lowestLevel holds most of the database, and receives a bulk load.
	lowestLevel = 6
)

// tableWriter writes records with increasing keys to staged tables. It keeps its first error.
type tableWriter struct {
	disk *disk
	// level is the level of the database whose format the tables have.
	level int
	table *sstable.Writer
	paths []string
	err   error
}

// add appends a record. kind is a set, a merge or a delete.
func (w *tableWriter) add(kind pebble.InternalKeyKind, key, record []byte) {
	if w.err == nil && w.table == nil {
		w.createTable()
	}
	if w.err != nil {
		return
	}
	switch kind {
	case pebble.InternalKeyKindMerge:
		w.err = w.table.Merge(key, record)
	case pebble.InternalKeyKindDelete:
		w.err = w.table.Delete(key)
	default:
		w.err = w.table.Set(key, record)
	}
	if w.err == nil && w.table.Raw().EstimatedSize() >= maxTableBytes {
		w.closeTable()
	}
}

func (w *tableWriter) createTable() {
	options := w.disk.options
	path := options.FS.PathJoin(w.disk.stagingDirectory, fmt.Sprintf("%d.sst", w.disk.tableCount.Add(1)))
	var file vfs.File
	if file, w.err = options.FS.Create(path, vfs.WriteCategoryUnspecified); w.err != nil {
		return
	}
	// Syncing in steps keeps a large table from delaying the fsync of the consensus log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	w.paths = append(w.paths, path)
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(w.level, options.FormatMajorVersion.MaxTableFormat()))
}

// closeTable syncs and closes the current table, if there is one.
func (w *tableWriter) closeTable() {
	if w.table != nil {
		if err := w.table.Close(); w.err == nil {
			w.err = err
		}
		w.table = nil
	}
}

// finish returns the paths of the tables. After an error it removes them.
func (w *tableWriter) finish() ([]string, error) {
	if w.closeTable(); w.err != nil {
		w.abort()
		return nil, fmt.Errorf("write table: %w", classifyError(w.err))
	}
	return w.paths, nil
}

// abort removes the tables.
func (w *tableWriter) abort() {
	w.closeTable()
	w.disk.removeTables(w.paths)
	w.paths = nil
}
