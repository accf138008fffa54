// Package write defines the client-side formats of the write path: signed writes, their results and
// receipts, and account documents. docs/spec/write.md is the specification.
//
// All times are microseconds since the Unix epoch.
package write

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// The first byte of a write with an Ed25519 key is LayoutVersion if an operation has a Layout or CanRemovePrivateKeys, and
// otherwise Version. P256Version is LayoutVersion with a P256Key before the operations, which need have no layout.
const (
	Version       = 1
	LayoutVersion = 2
	P256Version   = 3
)

// Limits of a write.
const (
	MaxBytes           = 1 << 20
	MaxOperationCount  = 1000
	MaxSupersedesCount = 256
	// MaxBytesWithLayouts replaces MaxBytes in LayoutVersion, so that layouts take no write above its limit.
	MaxBytesWithLayouts = MaxBytes + MaxOperationCount*(1+maxLayoutBytes)
	// MaxLifetime is how far a write's expiry may lie ahead of the block that executes it.
	MaxLifetime = 60 * time.Second
)

// signatureDomain starts every signed message.
const signatureDomain = "proofjoin write\x00"

// Write is an atomic batch of operations by one account.
type Write struct {
	Account string
	// ID is random. It makes two writes with equal content distinct.
	ID [16]byte
	// Expiry is the latest timestamp of a block that executes the write.
	Expiry int64
	// Supersedes names earlier writes of the same account. Those that have no result when this write
	// gets one never execute. None expires more than MaxLifetime after this write.
	Supersedes []Reference
	Operations []Operation
}

// Reference names a signed write among those of one account.
type Reference struct {
	Expiry      int64
	ContentHash [sha256.Size]byte
}

// Signed is a well-formed write with its encoding. Its signature is not necessarily valid.
// It is read-only, and its byte slices alias Bytes.
type Signed struct {
	Write
	PublicKey PublicKey
	// P256Key is nil unless the write has P256Version. PublicKey is then its hash.
	P256Key *P256Key
	// ContentHash is the SHA-256 of Bytes without the signature.
	ContentHash [sha256.Size]byte
	// Bytes is the wire form.
	Bytes []byte
	// resultKey is hashed by Parse, which runs in parallel where the state machine does not.
	resultKey ResultKey
}

// Sign encodes and signs unsigned for the cluster with clusterID. It fails if unsigned exceeds a limit.
func Sign(unsigned *Write, clusterID []byte, privateKey ed25519.PrivateKey) (*Signed, error) {
	if len(privateKey) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("private key has %d bytes, expected %d", len(privateKey), ed25519.PrivateKeySize)
	}
	signed, err := encodeUnsigned(unsigned, GetPublicKey(privateKey), nil)
	if err != nil {
		return nil, err
	}
	copy(signed.GetSignature(), voi.Sign(voi.PrivateKey(privateKey), signed.AppendMessage(nil, clusterID)))
	return signed, nil
}

// EncodeDraft returns unsigned in the largest form that a key can give it, for Parse. It fails if that exceeds a limit.
func EncodeDraft(unsigned *Write) ([]byte, error) {
	var key P256Key
	draft, err := encodeUnsigned(unsigned, key.GetPublicKey(), &key)
	if err != nil {
		return nil, err
	}
	return draft.Bytes, nil
}

// encodeUnsigned returns the write with a signature of zeros. p256Key is nil for an Ed25519 key.
func encodeUnsigned(unsigned *Write, publicKey PublicKey, p256Key *P256Key) (*Signed, error) {
	version := unsigned.GetVersion()
	if p256Key != nil {
		version = P256Version
	}
	data := codec.AppendPrefixed(append(make([]byte, 0, 256), version), unsigned.Account)
	data = append(append(data, publicKey[:]...), unsigned.ID[:]...)
	data = binary.BigEndian.AppendUint64(data, uint64(unsigned.Expiry))
	data = binary.AppendUvarint(data, uint64(len(unsigned.Supersedes)))
	for _, reference := range unsigned.Supersedes {
		data = append(binary.BigEndian.AppendUint64(data, uint64(reference.Expiry)), reference.ContentHash[:]...)
	}
	if p256Key != nil {
		data = append(data, p256Key[:]...)
	}
	data = binary.AppendUvarint(data, uint64(len(unsigned.Operations)))
	for index := range unsigned.Operations {
		data = appendOperation(data, &unsigned.Operations[index])
		if operation := &unsigned.Operations[index]; version != Version && operation.Kind.IsDocumentOperation() {
			data = codec.AppendPrefixed(data, []byte(operation.Layout))
		}
	}
	// Parsing applies the limits, so that they have one implementation.
	return Parse(append(data, make([]byte, ed25519.SignatureSize)...))
}

// Parse decodes a signed write without verifying its signature. The result aliases data.
func Parse(data []byte) (*Signed, error) {
	reader := codec.NewReader(data)
	signed := new(Signed)
	signed.readHeader(&reader, data)
	readOperations(&reader, data, func(operation Operation) { signed.Operations = append(signed.Operations, operation) })
	return finishParsing(&reader, signed)
}

// ParseHeader is Parse, except that it skips the operations, whose decoded form can be 100 times their size.
// The result has no Operations, and suffices to check the signature and to find the write's result.
func ParseHeader(data []byte) (*Signed, error) {
	reader := codec.NewReader(data)
	signed := new(Signed)
	signed.readHeader(&reader, data)
	reader.ReadBytes(max(0, reader.Remaining()-ed25519.SignatureSize))
	return finishParsing(&reader, signed)
}

// ErrUnconditionalMembership is the error for a SetMembership without a condition, as the `member` commands of the first two
// releases sign it. Those can race with another change, and write a members.json that lacks what a new replica needs.
var ErrUnconditionalMembership = errors.New("a membership change has no condition on the current members: upgrade the proofjoin command")

// Validate returns the error of Parse for data, or else ErrMissingLayout or ErrUnconditionalMembership.
// It retains no decoded operation.
func Validate(data []byte) error {
	reader := codec.NewReader(data)
	new(Signed).readHeader(&reader, data)
	var operationErr error
	readOperations(&reader, data, func(operation Operation) {
		if operation.LacksLayout() {
			operationErr = ErrMissingLayout
		} else if operation.Kind == SetMembership && operation.Condition.Kind == Always {
			operationErr = ErrUnconditionalMembership
		}
	})
	return cmp.Or(readSignature(&reader), operationErr)
}

// VisitOperations passes the operations of the write in data to visit, up to the first malformed one, and retains none.
// It returns the number of writes that the write supersedes.
func VisitOperations(data []byte, visit func(Operation)) (supersededCount int) {
	reader := codec.NewReader(data)
	var header Signed
	header.readHeader(&reader, data)
	readOperations(&reader, data, visit)
	return len(header.Supersedes)
}

// readHeader reads what precedes the operations in data into s, which a caller that drops it can keep on its stack.
func (s *Signed) readHeader(reader *codec.Reader, data []byte) {
	maxBytes := MaxBytes
	if version := reader.ReadUint8(); version == LayoutVersion || version == P256Version {
		maxBytes = MaxBytesWithLayouts
	} else if version != Version {
		reader.Failf("version is %d, expected %d to %d", version, Version, P256Version)
	}
	if len(data) > maxBytes {
		reader.Failf("it has %d bytes, expected at most %d", len(data), maxBytes)
	}
	s.Bytes = data
	s.Account = readName(reader, "account", MaxOwnerBytes)
	reader.ReadInto(s.PublicKey[:])
	reader.ReadInto(s.ID[:])
	s.Expiry = readExpiry(reader, math.MaxInt64/2)
	for range reader.ReadCount("number of superseded writes", MaxSupersedesCount) {
		reference := Reference{Expiry: readExpiry(reader, s.Expiry+MaxLifetime.Microseconds())}
		reader.ReadInto(reference.ContentHash[:])
		s.Supersedes = append(s.Supersedes, reference)
	}
	if IsP256(data) {
		s.P256Key = new(P256Key)
		if reader.ReadInto(s.P256Key[:]); s.P256Key.GetPublicKey() != s.PublicKey {
			reader.Failf("public key is %s, expected the hash of the P-256 key", s.PublicKey)
		}
	}
}

// readOperations reads what follows the header in data.
func readOperations(reader *codec.Reader, data []byte, visit func(Operation)) {
	isLayoutVersion, isVersionNeeded := len(data) > 0 && data[0] != Version, IsP256(data)
	operationCount := reader.ReadCount("number of operations", MaxOperationCount)
	if operationCount == 0 {
		reader.Failf("number of operations is 0, expected at least 1")
	}
	for index := 0; index < operationCount && reader.Err() == nil; index++ {
		operation := readOperation(reader)
		if (operation.Kind == SetSchema || operation.Kind == SetMembership) && operationCount > 1 {
			reader.Failf("%v is one of %d operations, expected it to be the only one", operation.Kind, operationCount)
		}
		if isLayoutVersion && operation.Kind.IsDocumentOperation() {
			operation.Layout = readLayout(reader)
		}
		operation.CanRemovePrivateKeys = isLayoutVersion && operation.Kind == SetSchema
		isVersionNeeded = isVersionNeeded || needsLayoutVersion(operation)
		visit(operation)
	}
	if isLayoutVersion && !isVersionNeeded {
		reader.Failf("version is %d, expected %d for a write without a layout", LayoutVersion, Version)
	}
}

// readSignature reads the end of a write, and returns the first error of reader.
func readSignature(reader *codec.Reader) error {
	reader.ReadBytes(ed25519.SignatureSize)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("write: %w", err)
	}
	return nil
}

// finishParsing reads the end of signed, and sets its hashes.
func finishParsing(reader *codec.Reader, signed *Signed) (*Signed, error) {
	if err := readSignature(reader); err != nil {
		return nil, err
	}
	signed.ContentHash = sha256.Sum256(signed.Bytes[:len(signed.Bytes)-ed25519.SignatureSize])
	signed.resultKey = NewResultKey(signed.Account, signed.GetReference())
	return signed, nil
}

// PeekAccount returns the account of the write in data without validating the write, or nil if it has none.
func PeekAccount(data []byte) []byte {
	reader := codec.NewReader(data)
	reader.ReadUint8()
	return reader.ReadPrefixed("account", MaxOwnerBytes)
}

// PeekSigner returns the start of the write in data, which identifies its account and public key, without validating it.
func PeekSigner(data []byte) []byte {
	reader := codec.NewReader(data)
	reader.ReadUint8()
	reader.ReadPrefixed("account", MaxOwnerBytes)
	return data[:min(len(data), len(data)-reader.Remaining()+ed25519.PublicKeySize)]
}

// SupersedesAny reports whether the write in data names a superseded write, without validating it.
func SupersedesAny(data []byte) bool {
	const expiryBytes = 8
	countOffset := len(PeekSigner(data)) + len(Write{}.ID) + expiryBytes
	return countOffset < len(data) && data[countOffset] != 0
}

func readExpiry(reader *codec.Reader, limit int64) int64 {
	expiry := reader.ReadUint64()
	if expiry > uint64(limit) {
		reader.Failf("expiry is %d, expected 0 to %d", int64(expiry), limit)
		return 0
	}
	return int64(expiry)
}

// GetReference returns the name by which a later write supersedes s.
func (s *Signed) GetReference() Reference { return Reference{s.Expiry, s.ContentHash} }

// GetResultKey returns the key of the result of s.
func (s *Signed) GetResultKey() ResultKey { return s.resultKey }

// GetSignature returns the signature, which aliases s.Bytes.
func (s *Signed) GetSignature() []byte { return s.Bytes[len(s.Bytes)-ed25519.SignatureSize:] }

// AppendMessage appends the message that the signature covers.
func (s *Signed) AppendMessage(destination, clusterID []byte) []byte {
	return append(append(append(destination, signatureDomain...), s.ContentHash[:]...), clusterID...)
}
