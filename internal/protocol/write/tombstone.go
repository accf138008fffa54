package write

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// AppendTombstoneKey appends the primary key of the tombstone of the document of source with this key.
func AppendTombstoneKey(destination []byte, source *schema.Collection, key []byte) []byte {
	return AppendHashedTombstoneKey(destination, source.Name, sha256.Sum256(key))
}

// AppendHashedTombstoneKey is AppendTombstoneKey for the SHA-256 of a primary key.
func AppendHashedTombstoneKey(destination []byte, sourceName string, hash [sha256.Size]byte) []byte {
	var text [2 * sha256.Size]byte
	hex.Encode(text[:], hash[:])
	return schema.String.AppendComponent(schema.String.AppendComponent(destination, schema.Value(sourceName)), text[:])
}

// FindTombstoneSource returns the collection of the tombstone with this valid primary key. It fails for
// a key that AppendTombstoneKey cannot produce, since that tombstone would have no effect.
func FindTombstoneSource(current *schema.Schema, key []byte) (*schema.Collection, error) {
	tombstones := current.Tombstones
	source, err := current.FindCollection(string(tombstones.ReadValue(tombstones.Fields[schema.TombstoneSource], key, nil)))
	if err != nil {
		return nil, fmt.Errorf(`field "source": %w`, err)
	}
	if source == current.Accounts || source == tombstones {
		return nil, fmt.Errorf(`field "source": %q is a system collection, which has no tombstones`, source.Name)
	}
	text := string(tombstones.ReadValue(tombstones.Fields[schema.TombstoneKeyHash], key, nil))
	if hash, err := hex.DecodeString(text); err != nil || hex.EncodeToString(hash) != text {
		return nil, fmt.Errorf(`field "key_hash": value is %q, expected lowercase hexadecimal`, text)
	}
	return source, nil
}
