// Package certificate defines block headers and the BLS12-381 quorum certificates that
// authenticate them. It does no I/O. docs/spec/certificate.md specifies every format.
//
// A client starts from one trusted SignerSet, accepts a header only after SignerSet.Verify, and
// reaches the set of a later epoch through SignerSet.Advance.
package certificate

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// FormatVersion is the first byte of an encoded header. It also covers the formats of
// certificates, signer sets and transitions, each of which contains or is bound to a header.
const FormatVersion = 1

// HeaderBytes is the size of an encoded header.
const HeaderBytes = 1 + 32 + 3*8 + 4*32

const headerTag = "proofjoin/header\x00"

var (
	// ErrInvalid is wrapped by the error for a malformed or wrongly signed certificate or transition.
	ErrInvalid = errors.New("invalid certificate")
	// ErrUnsupportedVersion is wrapped by the error for a header of an unknown format version.
	ErrUnsupportedVersion = errors.New("unsupported header format version")
)

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte

// ClusterID is the random identifier of a cluster. Its text form is hexadecimal.
type ClusterID [32]byte

// String returns the identifier in hexadecimal.
func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ClusterID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ClusterID) UnmarshalText(text []byte) error {
	return codec.DecodeHex("cluster id", id[:], text)
}

// Header describes the state after one block. Voters sign its Hash.
type Header struct {
	ClusterID ClusterID
	// Epoch identifies the signer set that signs this header.
	Epoch  uint64
	Height uint64
	// Timestamp is the block's time in microseconds since the Unix epoch.
	Timestamp int64
	StateRoot Hash
	// NonceRoot commits to the client nonces that the block includes.
	NonceRoot Hash
	// PreviousHash is the Hash of the header at Height-1.
	PreviousHash Hash
	// NextSignerSetHash is the Hash of the set that signs the header at Height+1. It differs from
	// the hash of this header's own set only in the last header of an epoch.
	NextSignerSetHash Hash
}

// Time returns the header's timestamp.
func (h *Header) Time() time.Time { return time.UnixMicro(h.Timestamp) }

// Append appends the header's HeaderBytes bytes to destination.
func (h *Header) Append(destination []byte) []byte {
	destination = append(destination, FormatVersion)
	destination = append(destination, h.ClusterID[:]...)
	destination = binary.BigEndian.AppendUint64(destination, h.Epoch)
	destination = binary.BigEndian.AppendUint64(destination, h.Height)
	destination = binary.BigEndian.AppendUint64(destination, uint64(h.Timestamp))
	destination = append(destination, h.StateRoot[:]...)
	destination = append(destination, h.NonceRoot[:]...)
	destination = append(destination, h.PreviousHash[:]...)
	return append(destination, h.NextSignerSetHash[:]...)
}

// Hash returns the digest that voters sign and that the next header refers to.
func (h *Header) Hash() Hash {
	var buffer [len(headerTag) + HeaderBytes]byte
	return sha256.Sum256(h.Append(append(buffer[:0], headerTag...)))
}

// ReadHeader reads a header that is part of a larger message. The reader records any error.
func ReadHeader(reader *codec.Reader) Header {
	var header Header
	if version := reader.ReadUint8(); version != FormatVersion {
		reader.Failf("header has format version %d, expected %d", version, FormatVersion)
	}
	reader.ReadInto(header.ClusterID[:])
	header.Epoch = reader.ReadUint64()
	header.Height = reader.ReadUint64()
	header.Timestamp = int64(reader.ReadUint64())
	reader.ReadInto(header.StateRoot[:])
	reader.ReadInto(header.NonceRoot[:])
	reader.ReadInto(header.PreviousHash[:])
	reader.ReadInto(header.NextSignerSetHash[:])
	return header
}

// decodeExactly applies read to all of data, which must start with a header.
func decodeExactly[T any](data []byte, read func(*codec.Reader) T) (T, error) {
	var zero T
	if len(data) > 0 && data[0] != FormatVersion {
		return zero, fmt.Errorf("%w %d, expected %d", ErrUnsupportedVersion, data[0], FormatVersion)
	}
	reader := codec.NewReader(data)
	value := read(&reader)
	if err := reader.Finish(); err != nil {
		return zero, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return value, nil
}
