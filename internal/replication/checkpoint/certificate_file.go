package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// The certificate file is a ring of slots in different disk blocks, so a torn write damages one certificate.
// A slot is a CRC-32 of the rest of the slot, Version, a length-prefixed certificate and zeros.
const (
	// CertificateSlotCount covers the blocks by which the log's durable commit index trails the newest certificate.
	CertificateSlotCount = 32
	certificateSlotBytes = 4096
)

// CertificateFile stores the newest certificates, so that a replay without a quorum reaches a certified root.
// It is not safe for concurrent use.
type CertificateFile struct {
	file     *os.File
	nextSlot int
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
	for slot := range CertificateSlotCount {
		if _, err := file.ReadAt(data, int64(slot*certificateSlotBytes)); err != nil || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
			continue
		}
		reader := codec.NewReader(data[crc32.Size:])
		if version := reader.ReadUint8(); version != Version {
			return nil, nil, errors.Join(fmt.Errorf("%s: %w %d; this binary reads version %d", path, ErrUnknownVersion, version, Version), file.Close())
		}
		stored, err := certificate.Decode(bytes.Clone(reader.ReadPrefixed("certificate", certificate.MaxCertificateBytes)))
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
	data := make([]byte, certificateSlotBytes)
	copy(data[crc32.Size:], codec.AppendPrefixed([]byte{Version}, verified.Append(nil)))
	binary.BigEndian.PutUint32(data, crc32.ChecksumIEEE(data[crc32.Size:]))
	if _, err := f.file.WriteAt(data, int64(f.nextSlot*certificateSlotBytes)); err != nil {
		f.nextSlot = 0 // A full disk still lets the existing slots be overwritten.
		return err
	}
	f.nextSlot = (f.nextSlot + 1) % CertificateSlotCount
	return nil
}

// Sync makes the written certificates durable.
func (f *CertificateFile) Sync() error { return f.file.Sync() }

// Close does not sync the file.
func (f *CertificateFile) Close() error { return f.file.Close() }
