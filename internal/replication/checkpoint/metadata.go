// Package checkpoint defines the layout of a replica's data directory, and the metadata that is
// stored atomically with each checkpoint of the state.
package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Version is the first byte of encoded Metadata.
const Version = 1

// ErrUnknownVersion is wrapped by the error for metadata whose first byte is not Version.
var ErrUnknownVersion = errors.New("unknown checkpoint format version")

// Metadata is what a replica needs, beside the state, to execute the next block.
type Metadata struct {
	Position consensus.Position
	// HeaderHash is the hash of the header at Position.Height. It is zero at genesis and after a restore.
	HeaderHash certificate.Hash
	// Certificate certifies that header. It is nil if the replica had none at the time.
	Certificate *certificate.Certificate
	// Transitions leads from epoch 0 to the set that signs the next header.
	Transitions []*certificate.Transition
}

// Encode returns the stored form of m.
func (m *Metadata) Encode() []byte {
	data := append(codec.AppendPrefixed([]byte{Version}, m.Position.Encode()), m.HeaderHash[:]...)
	var encodedCertificate []byte
	if m.Certificate != nil {
		encodedCertificate = m.Certificate.Append(nil)
	}
	data = binary.AppendUvarint(codec.AppendPrefixed(data, encodedCertificate), uint64(len(m.Transitions)))
	for _, transition := range m.Transitions {
		data = codec.AppendPrefixed(data, transition.Append(nil))
	}
	return data
}

// DecodeMetadata is the inverse of Metadata.Encode. It verifies no signature.
func DecodeMetadata(data []byte) (*Metadata, error) {
	reader := codec.NewReader(data)
	if version := reader.ReadUint8(); version != Version && reader.Err() == nil {
		return nil, fmt.Errorf("%w %d; this binary reads version %d", ErrUnknownVersion, version, Version)
	}
	metadata := &Metadata{}
	var err error
	if metadata.Position, err = consensus.DecodePosition(reader.ReadPrefixed("position", len(data))); err != nil {
		reader.Failf("position: %v", err)
	}
	reader.ReadInto(metadata.HeaderHash[:])
	if encoded := reader.ReadPrefixed("certificate", certificate.MaxCertificateBytes); len(encoded) > 0 {
		if metadata.Certificate, err = certificate.Decode(encoded); err != nil {
			reader.Failf("certificate: %v", err)
		}
	}
	for range reader.ReadCount("number of transitions", reader.Remaining()) {
		transition, err := certificate.DecodeTransition(reader.ReadPrefixed("transition", certificate.MaxTransitionBytes))
		if err != nil {
			reader.Failf("transition: %v", err)
			break
		}
		metadata.Transitions = append(metadata.Transitions, transition)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("checkpoint metadata: %w", err)
	}
	return metadata, nil
}

// Verify checks that a quorum, reached from the chain genesis, certified the height, timestamp and
// header hash of m. After that, m.Certificate.Header.StateRoot can be trusted.
func (m *Metadata) Verify(genesis *Chain) error {
	if m.Certificate == nil {
		return fmt.Errorf("%w: the checkpoint at height %d has no certificate", certificate.ErrInvalid, m.Position.Height)
	}
	header := &m.Certificate.Header
	if header.Height != m.Position.Height || header.Timestamp != m.Position.Timestamp || header.Hash() != m.HeaderHash {
		return fmt.Errorf("%w: the header at height %d is not that of the checkpoint at height %d", certificate.ErrInvalid, header.Height, m.Position.Height)
	}
	chain, err := genesis.Extend(m.Transitions...)
	if err != nil {
		return err
	}
	return chain.verifyTip(m.Certificate)
}

// HashInitialState returns the digest of the state that a cluster is created or restored with.
func HashInitialState(position consensus.Position, root trie.Hash) []byte {
	digest := sha256.Sum256(append(position.Encode(), root[:]...))
	return digest[:]
}

// SyncDirectory makes the creations and renames in directory durable.
func SyncDirectory(directory string) error { return configfile.SyncDirectory(directory) }
