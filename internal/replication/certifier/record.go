package certifier

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/slotfile"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Neither height of a Record ever decreases, so the encoded records are in lexicographic order.
var recordFormat = slotfile.Format{Version: 1, RecordBytes: 8 + 8 + 32}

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
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.FirstHeight), r.Height), r.HeaderHash[:]...)
}

// recordFile stores the newest Record.
type recordFile struct {
	file *slotfile.File
	// record was read when the file was opened. corrupt means that no slot was valid.
	record  Record
	corrupt bool
}

// openRecordFile creates the file if it does not exist. The error may wrap slotfile.ErrUnknownVersion.
func openRecordFile(path string) (*recordFile, error) {
	file, encoded, err := slotfile.Open(vfs.Default, path, recordFormat)
	if errors.Is(err, fs.ErrNotExist) {
		if err := slotfile.Create(vfs.Default, path, recordFormat, new(Record).encode()); err != nil {
			return nil, err
		}
		file, encoded, err = slotfile.Open(vfs.Default, path, recordFormat)
	}
	if err != nil {
		return nil, err
	}
	opened := &recordFile{file: file, corrupt: encoded == nil}
	if !opened.corrupt {
		reader := codec.NewReader(encoded)
		opened.record = Record{FirstHeight: reader.ReadUint64(), Height: reader.ReadUint64()}
		reader.ReadInto(opened.record.HeaderHash[:])
	}
	return opened, nil
}

// write returns when the record is durable.
func (f *recordFile) write(record *Record) error {
	return f.file.Write(record.encode())
}
