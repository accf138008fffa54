package slotfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var testFormat = Format{Version: 1, RecordBytes: 8}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func encodeNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// createTestFile returns a file whose slots hold 4 and 5, and its content.
func createTestFile(t *testing.T) (path string, content []byte) {
	path = filepath.Join(t.TempDir(), "slots")
	requireNoError(t, Create(vfs.Default, path, testFormat, encodeNumber(0)))
	for number := range uint64(5) {
		file := requireRecord(t, vfs.Default, path, encodeNumber(number))
		requireNoError(t, file.Write(encodeNumber(number+1)))
	}
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return path, content
}

func requireRecord(t *testing.T, fileSystem vfs.FS, path string, expected []byte) *File {
	t.Helper()
	file, record, err := Open(fileSystem, path, testFormat)
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	if !bytes.Equal(record, expected) {
		t.Fatalf("record is %v, expected %v", record, expected)
	}
	return file
}

func TestDamagedSlotIsIgnoredAndWrittenNext(t *testing.T) {
	path, intact := createTestFile(t)
	for slot, expected := range []uint64{5, 4} {
		for offset := range 1 + testFormat.RecordBytes + 4 {
			torn := slices.Clone(intact)
			torn[slot*slotBytes+offset] ^= 2
			requireNoError(t, os.WriteFile(path, torn, 0o600))
			if file := requireRecord(t, vfs.Default, path, encodeNumber(expected)); file.nextSlot != slot {
				t.Fatalf("byte %d of slot %d changed: the next slot is %d", offset, slot, file.nextSlot)
			}
		}
	}
	for _, content := range [][]byte{intact[:10], make([]byte, len(intact)), bytes.Repeat([]byte{0xff}, len(intact))} {
		requireNoError(t, os.WriteFile(path, content, 0o600))
		requireRecord(t, vfs.Default, path, nil)
	}
}

func TestUnreadableSlotIsIgnored(t *testing.T) {
	path, _ := createTestFile(t)
	synctest.Test(t, func(t *testing.T) {
		for slot, expected := range []uint64{5, 4} {
			requireRecord(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && operation.Offset == int64(slot*slotBytes) {
					return syscall.EIO
				}
				return nil
			})), path, encodeNumber(expected))
		}
	})
}

func TestUnknownVersionIsRefusedAtAnyRecordLength(t *testing.T) {
	path, intact := createTestFile(t)
	for _, recordBytes := range []int{8, 16, slotBytes - 5} {
		content := slices.Concat(intact[:slotBytes], Format{Version: 99}.encodeSlot(make([]byte, recordBytes)))
		requireNoError(t, os.WriteFile(path, content, 0o600))
		if _, _, err := Open(vfs.Default, path, testFormat); !errors.Is(err, ErrUnknownVersion) {
			t.Errorf("record of %d bytes: error is %v, expected ErrUnknownVersion", recordBytes, err)
		}
	}
}

// failedSyncFS reads cached in place of each file, as Linux does with the data of a failed sync.
type failedSyncFS struct {
	vfs.FS
	cached []byte
}

type failedSyncFile struct {
	vfs.File
	cached []byte
}

func (f failedSyncFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return failedSyncFile{file, f.cached}, err
}

func (f failedSyncFile) ReadAt(data []byte, offset int64) (int, error) {
	return copy(data, f.cached[offset:]), nil
}

func TestRecordOfAFailedSyncIsWrittenAgain(t *testing.T) {
	path, content := createTestFile(t)
	copy(content, testFormat.encodeSlot(encodeNumber(100)))
	requireRecord(t, failedSyncFS{vfs.Default, content}, path, encodeNumber(100))
	requireRecord(t, vfs.Default, path, encodeNumber(100))
}
