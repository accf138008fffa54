// Package slotfile stores one small record that is overwritten in place.
//
// A file has two slots in different disk blocks, written alternately, so that a torn write leaves the previous
// record. A slot is a version byte, the record and a CRC-32 of both, followed by zeros. Later versions must keep
// that layout, and may change the length of the record.
package slotfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
)

const (
	slotBytes = 4096
	slotCount = 2
	// minRecordBytes is the least length of a record of any version. It excludes a slot of 0xff bytes, because
	// the checksum of four such bytes equals them.
	minRecordBytes = 8
)

// ErrUnknownVersion means that a slot was written in a format that this code does not read.
var ErrUnknownVersion = errors.New("unknown format version")

// Format describes the records of a file. Each record is at least its predecessor in lexicographic order.
type Format struct {
	Version     byte
	RecordBytes int
}

// File is an open slot file. It is not safe for concurrent use.
type File struct {
	// ReadError wraps diskread.ErrUnreadable if Open could not read a slot, and is otherwise nil.
	ReadError error
	// HasInvalidSlot means that Open found a slot that is unreadable or fails its checksum.
	HasInvalidSlot bool

	file     vfs.File
	format   Format
	nextSlot int
}

// Create atomically creates a file with record in both slots, and syncs it and its directory.
func Create(fileSystem vfs.FS, path string, format Format, record []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Repeat(format.encodeSlot(record), slotCount))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	directory, err := fileSystem.OpenDir(fileSystem.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Open returns the file and its newest record, which is durable. The record is nil if no slot is readable and
// valid. The error wraps fs.ErrNotExist if the file is missing.
func Open(fileSystem vfs.FS, path string, format Format) (*File, []byte, error) {
	if _, err := fileSystem.Stat(path); err != nil {
		return nil, nil, err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, nil, err
	}
	opened := &File{file: file, format: format}
	newest, err := opened.readNewest(path)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	if newest == nil {
		return opened, nil, nil
	}
	// The record is written to its slot again. After a failed sync it is only in the kernel's cache, and no sync would write it.
	if err := opened.Write(newest); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return opened, newest, nil
}

// OpenReadOnly is Open without any write, so the record may not be durable.
func OpenReadOnly(fileSystem vfs.FS, path string, format Format) (*File, []byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, nil, err
	}
	opened := &File{file: file, format: format}
	newest, err := opened.readNewest(path)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return opened, newest, nil
}

// readNewest returns the newest record or nil, and sets nextSlot to its slot.
func (f *File) readNewest(path string) (newest []byte, err error) {
	for slot := range slotCount {
		record, err := f.readSlot(slot)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		f.HasInvalidSlot = f.HasInvalidSlot || record == nil
		if bytes.Compare(record, newest) > 0 {
			newest, f.nextSlot = record, slot
		}
	}
	return newest, nil
}

// readSlot returns nil for a slot that is invalid or unreadable.
func (f *File) readSlot(slot int) ([]byte, error) {
	data := make([]byte, slotBytes)
	err := diskread.Retry(func() error {
		_, err := f.file.ReadAt(data, int64(slot*slotBytes))
		return err
	})
	if errors.Is(err, diskread.ErrUnreadable) {
		f.ReadError = err
		return nil, nil
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if data[0] == f.format.Version {
		if !hasChecksum(data, f.format.RecordBytes) {
			return nil, nil
		}
		return data[1 : 1+f.format.RecordBytes], nil
	}
	for recordBytes := minRecordBytes; 1+recordBytes+crc32.Size <= slotBytes; recordBytes++ {
		if hasChecksum(data, recordBytes) {
			return nil, fmt.Errorf("%w %d, expected %d", ErrUnknownVersion, data[0], f.format.Version)
		}
	}
	return nil, nil
}

func hasChecksum(slot []byte, recordBytes int) bool {
	return binary.BigEndian.Uint32(slot[1+recordBytes:]) == crc32.ChecksumIEEE(slot[:1+recordBytes])
}

func (f Format) encodeSlot(record []byte) []byte {
	slot := append(append(make([]byte, 0, slotBytes), f.Version), record...)
	return binary.BigEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))[:slotBytes]
}

// Write returns when record is durable. It writes a whole block, so that the kernel need not read a bad sector.
func (f *File) Write(record []byte) error {
	if _, err := f.file.WriteAt(f.format.encodeSlot(record), int64(f.nextSlot*slotBytes)); err != nil {
		return err
	}
	f.nextSlot = (f.nextSlot + 1) % slotCount
	return f.file.SyncData()
}

// Close closes the file.
func (f *File) Close() error {
	return f.file.Close()
}
