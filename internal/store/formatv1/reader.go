// Package formatv1 reads a store of format 1, so that it can be migrated. That format is a Pebble
// database with one record for each page, and one state record:
//
//	'p', tree name, 0x00, section (2 bytes), page id, 0x00 if inner  ->  items
//	's'  ->  version, metadata, each tree's root item
//
// Section 0 holds the leaf pages in key order, whose items are entries with their stripped values.
package formatv1

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// stagingName names the directory in which format 1 built tables.
const stagingName = "staging"

var fileNamePattern = regexp.MustCompile(`^(LOCK|\d+\.(sst|log)|(MANIFEST|OPTIONS)-\d+|marker\.(format-version|manifest)\.\d+\..+|(temporary|CURRENT)\.\d+\.dbtmp)$`)

// ListFiles returns the names in directory that belong to a store of format 1. stagingName counts only beside
// the others, because an operator may use it too, and comes first, so that an interrupted deletion still finds it.
func ListFiles(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	hasStaging := slices.Contains(names, stagingName)
	names = slices.DeleteFunc(names, func(name string) bool { return !IsFileName(name) })
	if hasStaging && len(names) > 0 {
		names = slices.Insert(names, 0, stagingName)
	}
	return names, err
}

// IsFileName reports whether name is that of a file of a store of format 1.
func IsFileName(name string) bool { return fileNamePattern.MatchString(name) }

// CheckUnlocked returns an error if a process has a store of format 1 open in directory, which need not exist.
func CheckUnlocked(fileSystem vfs.FS, directory string) error {
	path := fileSystem.PathJoin(directory, "LOCK")
	if _, err := fileSystem.Stat(path); err != nil {
		return nil //nolint:nilerr // segment.Open classifies a fault of the directory, and Open takes the lock too.
	}
	lock, err := fileSystem.Lock(path)
	if err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	return lock.Close()
}

// Reader reads the last checkpoint of a store, and changes none of its files.
type Reader struct{ database *pebble.DB }

// Open opens the store in directory.
func Open(fileSystem vfs.FS, directory string) (*Reader, error) {
	database, err := pebble.Open(directory, &pebble.Options{
		FS: fileSystem, ReadOnly: true, Logger: silentLogger{}, Merger: &pebble.Merger{Name: "proofjoin.page.v1", Merge: newRecordMerger},
		// The default handler ends the process. The failed read reports the error too.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		// Pebble does not mark a missing manifest, or a missing or truncated table, as corruption.
		if message := err.Error(); errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist) ||
			strings.Contains(message, "unknown to the objstorage provider") || strings.Contains(message, "object size mismatch") {
			err = fmt.Errorf("%w: %w", segment.ErrCorrupt, err)
		}
		return nil, classifyError(err)
	}
	return &Reader{database}, nil
}

// Close releases the database.
func (r *Reader) Close() error { return r.database.Close() }

// ReadState returns the state record, or nil if there is no checkpoint.
func (r *Reader) ReadState() ([]byte, error) {
	state, closer, err := r.database.Get([]byte("s"))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, classifyError(err)
	}
	return bytes.Clone(state), closer.Close()
}

// VisitEntries calls visit for the entries of a tree in key order. Calls may be concurrent.
func (r *Reader) VisitEntries(tree string, visit func(key []byte, value trie.Value) error) error {
	section := trie.NewPrefixRange([]byte("p" + tree + "\x00\x00\x00"))
	iterator, err := r.database.NewIter(&pebble.IterOptions{LowerBound: section.Start, UpperBound: section.End})
	if err != nil {
		return classifyError(err)
	}
	var items record.Reader
	var value trie.Value
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		if !isLeafPageKey(iterator.Key()) {
			continue
		}
		// The iterator's error, which Close returns, covers a value that could not be read.
		list, _ := iterator.ValueAndErr()
		for items.Reset(list); err == nil && items.Next(); {
			if value, err = trie.AppendRehashed(value[:0], items.Payload); err != nil {
				items.Failf("%v", err)
			} else {
				err = visit(items.Key, value)
			}
		}
		if items.Err() != nil {
			err = fmt.Errorf("%w: page record: %w", segment.ErrCorrupt, items.Err())
		}
	}
	return errors.Join(err, classifyError(iterator.Close()))
}

func isLeafPageKey(key []byte) bool { return key[len(key)-1] != 0 }

func classifyError(err error) error {
	if err != nil && pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", segment.ErrCorrupt, err)
	}
	return err
}

// silentLogger drops Pebble's messages, because each failure is also returned.
type silentLogger struct{}

func (silentLogger) Infof(string, ...any)  {}
func (silentLogger) Errorf(string, ...any) {}

// Fatalf must not return.
func (silentLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
