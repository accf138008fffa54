package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// The certificate file is a ring of slots in different disk blocks, so a torn write damages one certificate.
// A slot is a CRC-32 of the rest of the slot, Version, a length-prefixed certificate and zeros. The slot
// after the ring holds a consensus.CommittedEntry in the same way.
const (
	// CertificateSlotCount covers the blocks by which the log's durable commit index trails the newest certificate.
	CertificateSlotCount = 32
	certificateSlotBytes = 4096
	committedEntrySlot   = CertificateSlotCount
)

// CertificateFile stores the newest certificates, so that a replay without a quorum reaches a certified root.
// It is not safe for concurrent use.
type CertificateFile struct {
	file     *os.File
	nextSlot int
	// committed is the content of committedEntrySlot.
	committed consensus.CommittedEntry
}

// OpenCertificateFile returns the file at path, which it creates if necessary, and the certificates in
// it by height. It skips damaged and unreadable slots.
func OpenCertificateFile(path string) (*CertificateFile, map[uint64]*certificate.Certificate, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	opened, certificates, maxHeight := &CertificateFile{file: file}, map[uint64]*certificate.Certificate{}, uint64(0)
	data := make([]byte, certificateSlotBytes)
	for slot := range committedEntrySlot + 1 {
		if _, err := file.ReadAt(data, int64(slot*certificateSlotBytes)); err != nil || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
			continue
		}
		reader := codec.NewReader(data[crc32.Size:])
		if version := reader.ReadUint8(); version != Version {
			return nil, nil, errors.Join(fmt.Errorf("%s: %w %d; this binary reads version %d", path, ErrUnknownVersion, version, Version), file.Close())
		}
		content := reader.ReadPrefixed("content", certificate.MaxCertificateBytes)
		if slot == committedEntrySlot {
			_, _ = binary.Decode(content, binary.BigEndian, &opened.committed) // An error leaves the zero value.
			continue
		}
		stored, err := certificate.Decode(bytes.Clone(content))
		if err != nil {
			continue
		}
		if certificates[stored.Header.Height] = stored; stored.Header.Height > maxHeight {
			maxHeight, opened.nextSlot = stored.Header.Height, (slot+1)%CertificateSlotCount
		}
	}
	if err := SyncDirectory(filepath.Dir(path)); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return opened, certificates, nil
}

// Write replaces the oldest certificate with verified, which is durable after the next Sync.
func (f *CertificateFile) Write(verified *certificate.Certificate) error {
	if err := f.writeSlot(f.nextSlot, verified.Append(nil)); err != nil {
		f.nextSlot = 0 // A full disk still lets the existing slots be overwritten.
		return err
	}
	f.nextSlot = (f.nextSlot + 1) % CertificateSlotCount
	return nil
}

// GetCommittedEntry returns the stored entry, or the zero value.
func (f *CertificateFile) GetCommittedEntry() consensus.CommittedEntry { return f.committed }

// WriteCommittedEntry stores committed if it is after the stored entry. It is durable after the next Sync.
func (f *CertificateFile) WriteCommittedEntry(committed consensus.CommittedEntry) error {
	if committed.Index <= f.committed.Index {
		return nil
	}
	content, _ := binary.Append(nil, binary.BigEndian, committed) // It fails only for a type without a fixed size.
	if err := f.writeSlot(committedEntrySlot, content); err != nil {
		return err
	}
	f.committed = committed
	return nil
}

func (f *CertificateFile) writeSlot(slot int, content []byte) error {
	data := make([]byte, certificateSlotBytes)
	copy(data[crc32.Size:], codec.AppendPrefixed([]byte{Version}, content))
	binary.BigEndian.PutUint32(data, crc32.ChecksumIEEE(data[crc32.Size:]))
	_, err := f.file.WriteAt(data, int64(slot*certificateSlotBytes))
	return err
}

// Sync makes the written slots durable.
func (f *CertificateFile) Sync() error { return f.file.Sync() }

// Close does not sync the file.
func (f *CertificateFile) Close() error { return f.file.Close() }
