package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Format is the version of a directory, which covers the caller's records and state.
type Format uint8

// The formats. Format 1 had no segments.
const (
	PageFormat Format = 2
	NodeFormat Format = 3
)

// parityVersion stands for NodeFormat in each manifest that this release writes. 39b53940 has that format without parity, and refuses
// this version. Its purge would leave the erased records in the parity.
const parityVersion = 5

func (f Format) getVersion() byte {
	if f == NodeFormat {
		return parityVersion
	}
	return byte(f)
}

// The manifest is one frame: the version of the Format, the number of segments, each one's number, length and tags
// in ascending order of number, and the caller's state. In NodeFormat, each half of the file has a copy, padded to whole
// sectors, because no peer can supply it.
const (
	// ManifestName is the name of the manifest's file.
	ManifestName  = "checkpoint"
	segmentSuffix = ".segment"
	lockName      = "lock.pid"
)

type manifestEntry struct {
	number uint32
	length int64
	tags   uint64
}

func getSegmentName(number uint32) string { return fmt.Sprintf("%06d%s", number, segmentSuffix) }
func isSegmentName(name string) bool      { return strings.HasSuffix(name, segmentSuffix) }

// IsFileName reports whether name is that of a file that a Set creates.
func IsFileName(name string) bool {
	return isSegmentName(name) || isZeroIntentName(name) || name == ManifestName || name == ManifestName+".new" || name == lockName
}

func (s *Set) getPath(number uint32) string {
	return s.fs.PathJoin(s.directory, getSegmentName(number))
}

func (s *Set) readManifest() ([]manifestEntry, []byte, error) {
	var data []byte
	err := retryRead(context.Background(), func() error {
		handle, err := s.fs.Open(s.fs.PathJoin(s.directory, ManifestName))
		if err != nil {
			return err
		}
		defer handle.Close()
		if data, err = io.ReadAll(handle); err == nil {
			data, err = parseFrame(data)
		}
		if err == nil {
			return nil
		}
		damage := fmt.Errorf("manifest: %w", err)
		if data = readIntactHalf(handle); data == nil {
			return damage
		}
		s.logger.Warn("one copy of the manifest is damaged", "directory", s.directory, "error", damage)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return s.parseManifest(data)
}

// VerifyManifest returns ErrCorrupt unless both copies of the manifest are intact, where Open needs only one.
func (s *Set) VerifyManifest() error {
	path := s.fs.PathJoin(s.directory, ManifestName)
	handle, err := s.fs.Open(path)
	if err != nil {
		return err
	}
	defer handle.Close()
	data, err := io.ReadAll(handle)
	if err != nil {
		return err
	}
	if _, err := parseFrame(data); err != nil || !bytes.Equal(data[:len(data)/2], data[len(data)/2:]) {
		return fmt.Errorf("%w: one of the two copies in %s is damaged; the replica's next checkpoint replaces both", ErrCorrupt, path)
	}
	return nil
}

// readIntactHalf returns the content of a copy of the manifest, or nil.
func readIntactHalf(handle vfs.File) []byte {
	info, err := handle.Stat()
	if err != nil {
		return nil
	}
	half := make([]byte, info.Size()/2)
	for _, offset := range []int{0, len(half)} {
		if _, err := handle.ReadAt(half, int64(offset)); err != nil {
			continue
		}
		if content, err := parseFrame(half); err == nil {
			return content
		}
	}
	return nil
}

func (s *Set) parseManifest(data []byte) ([]manifestEntry, []byte, error) {
	reader := codec.NewReader(data)
	version := Format(reader.ReadUint8())
	if byte(version) == s.format.getVersion() {
		version = s.format
	}
	if version < PageFormat || version > s.format {
		return nil, nil, fmt.Errorf("%w: version is %d, expected %d", ErrUnknownVersion, version, s.format.getVersion())
	}
	s.openedFormat = min(s.openedFormat, version)
	entries := make([]manifestEntry, reader.ReadCount("segment count", reader.Remaining()))
	for index := range entries {
		entries[index] = manifestEntry{uint32(reader.ReadCount("segment number", maxSegmentCount-1)), int64(reader.ReadCount("segment length", 1<<offsetBitCount)), reader.ReadUint64()}
		if index > 0 && entries[index].number <= entries[index-1].number {
			reader.Failf("segment %d follows segment %d, expected increasing numbers", entries[index].number, entries[index-1].number)
		}
	}
	state := reader.ReadBytes(reader.Remaining())
	if err := reader.Finish(); err != nil {
		return nil, nil, fmt.Errorf("%w: manifest: %w", ErrCorrupt, err)
	}
	return entries, state, nil
}

// Commit makes every record appended so far durable, and then state, atomically. It unlinks the sealed
// segments in removed, which stay readable until Release. After an error, a crash recovers either state
// or that of the previous commit. The call can be repeated, unless a segment failed to sync: the kernel
// may then have dropped its records and reports that only once, so the set must be opened again.
func (s *Set) Commit(state []byte, removed []uint32) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.syncErr != nil {
		return s.syncErr
	}
	for _, stream := range s.listStreams() {
		if err := stream.flush(false); err != nil {
			return err
		}
	}
	return classifyError(s.use(func() error {
		var listed, unlisted []*file
		s.mutex.Lock()
		for _, candidate := range *s.files.Load() {
			switch {
			case candidate == nil || candidate.isRemoved:
			case slices.Contains(removed, candidate.number):
				unlisted = append(unlisted, candidate)
			default:
				listed = append(listed, candidate)
			}
		}
		s.mutex.Unlock()
		manifest := binary.AppendUvarint([]byte{s.format.getVersion()}, uint64(len(listed)))
		var listedBytes int64
		for _, next := range listed {
			if length := next.listableBytes.Load(); length > next.syncedBytes {
				if err := next.syncWrites(); err != nil {
					// It does not wrap err, because ErrDiskFull tells the caller to repeat the call.
					s.syncErr = fmt.Errorf("sync segment %d: %s", next.number, err.Error())
					return s.syncErr
				}
				next.syncedBytes = length
			}
			manifest = binary.AppendUvarint(binary.AppendUvarint(manifest, uint64(next.number)), uint64(next.syncedBytes))
			manifest = binary.BigEndian.AppendUint64(manifest, next.tags.Load())
			listedBytes += next.syncedBytes
		}
		if err := s.replaceManifest(appendFrame(nil, append(manifest, state...))); err != nil {
			return err
		}
		s.listedBytes.Store(listedBytes)
		s.mutex.Lock()
		s.committed, s.state = listed, state
		for _, next := range unlisted {
			next.isRemoved = true
		}
		s.mutex.Unlock()
		for _, next := range unlisted {
			_ = s.fs.Remove(s.getPath(next.number)) // SyncRemovals or the next Open removes one that remains.
		}
		return nil
	}))
}

// SyncRemovals returns once the files of the segments that earlier commits have removed are durably gone. A commit neither syncs
// the directory after it unlinks them nor reports a failure of that, because its state is already durable.
func (s *Set) SyncRemovals() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return classifyError(s.use(func() error {
		names, err := s.fs.List(s.directory)
		if err != nil {
			return err
		}
		isUsed := map[string]bool{}
		s.mutex.Lock() // createFile would reuse the name of a released segment.
		for _, used := range *s.files.Load() {
			if used != nil && !used.isRemoved {
				isUsed[getSegmentName(used.number)] = true
			}
		}
		for _, name := range names {
			if isSegmentName(name) && !isUsed[name] {
				err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.directory, name)))
			}
		}
		s.mutex.Unlock()
		return errors.Join(err, s.syncDirectory(s.directory))
	}))
}

// replaceManifest syncs the directory twice, so that the new segments exist before a manifest lists them.
func (s *Set) replaceManifest(content []byte) error {
	if s.format == NodeFormat {
		content = slices.Repeat(append(content, make([]byte, alignUp(len(content))-len(content))...), 2)
	}
	path := s.fs.PathJoin(s.directory, ManifestName)
	handle, err := s.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = handle.Write(content); err == nil {
		err = handle.Sync()
	}
	if err = errors.Join(err, handle.Close()); err != nil {
		return err
	}
	if err := s.syncDirectory(s.directory); err != nil {
		return err
	}
	if err := s.fs.Rename(path+".new", path); err != nil {
		return err
	}
	return s.syncDirectory(s.directory)
}

func (s *Set) syncDirectory(path string) error {
	directory, err := s.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
