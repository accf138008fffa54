package certifier

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// The record file has two slots in different disk blocks, written alternately, so that a torn write
// leaves the previous record. A slot is a version byte, a Record and a CRC-32 of both.
const (
	recordVersion   = 1
	recordBytes     = 1 + 8 + 8 + 32 + 4
	recordSlotBytes = 4096
	recordSlotCount = 2
)

// Record bounds what a voter may have signed. A header commits to its ancestors, so one hash stands
// for the whole chain, and the record has a fixed size.
type Record struct {
	// FirstHeight is the lowest height at which the voter has signed nothing outside this chain.
	FirstHeight uint64
	// Height is the greatest height at which the voter may have signed, and HeaderHash that header.
	Height     uint64
	HeaderHash certificate.Hash
}

func (r *Record) encode() []byte {
	data := binary.BigEndian.AppendUint64([]byte{recordVersion}, r.FirstHeight)
	data = append(binary.BigEndian.AppendUint64(data, r.Height), r.HeaderHash[:]...)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// recordFile stores the newest Record.
type recordFile struct {
	file *os.File
	// record was read when the file was opened. corrupt means that no slot had a valid checksum.
	record   Record
	corrupt  bool
	nextSlot int
}

// openRecordFile creates the file if it does not exist.
func openRecordFile(path string) (*recordFile, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := createRecordFile(path); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	opened := &recordFile{file: file, corrupt: true}
	for slot := range recordSlotCount {
		if err := opened.readSlot(slot); err != nil {
			file.Close()
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return opened, nil
}

func createRecordFile(path string) error {
	content := make([]byte, recordSlotCount*recordSlotBytes)
	copy(content, new(Record).encode())
	if err := renameio.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

func (f *recordFile) readSlot(slot int) error {
	data := make([]byte, recordBytes)
	if _, err := f.file.ReadAt(data, int64(slot*recordSlotBytes)); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	reader := codec.NewReader(data)
	version := reader.ReadUint8()
	record := Record{FirstHeight: reader.ReadUint64(), Height: reader.ReadUint64()}
	reader.ReadInto(record.HeaderHash[:])
	if reader.ReadUint32() != crc32.ChecksumIEEE(data[:recordBytes-4]) {
		return nil
	}
	if version != recordVersion {
		return fmt.Errorf("record of signed headers has format version %d, expected %d", version, recordVersion)
	}
	if f.corrupt || record.Height > f.record.Height {
		f.record, f.corrupt, f.nextSlot = record, false, (slot+1)%recordSlotCount
	}
	return nil
}

// write returns when the record is durable.
func (f *recordFile) write(record *Record) error {
	if _, err := f.file.WriteAt(record.encode(), int64(f.nextSlot*recordSlotBytes)); err != nil {
		return err
	}
	f.nextSlot = (f.nextSlot + 1) % recordSlotCount
	return f.file.Sync()
}
