// Package changes defines the change stream: the tree in which the state machine records each put, delete
// and takedown, and the read that a server proves and a client verifies. docs/spec/changes.md is the
// specification.
//
// A record holds a primary key and never a body, so a deleted body does not survive in the stream. A read
// joins each put to the document under the same root.
package changes

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Tree is the Plain tree of the stream. Each leaf has the key of the Position of its last record, except
// for the one at StatusKey.
const Tree = "$changes"

// StatusKey is the key of the leaf that holds the Status. It is above every Position.
const StatusKey = "\xff"

// A leaf ends with the record that reaches one of these limits. It then fits one page of the store, unless
// that record has a long key.
const (
	maxLeafRecordCount = 128
	maxLeafBytes       = 3584
)

// The parts of a leaf: the block's timestamp with a flag, and the records.
const (
	summaryPart = iota
	recordsPart
)

// Kind is what a record reports.
type Kind uint8

// The kinds of record. The last two have no key.
const (
	Put Kind = iota + 1
	Delete
	Takedown
	// Drop means that a schema change removed the collection with all its documents.
	Drop
	// SchemaChange has the collection name schema.Tree.
	SchemaChange
	// kindCount is the multiplier of the collection's number in the first uvarint of a record.
	kindCount = 8
)

// String returns the name that the SDKs use.
func (k Kind) String() string {
	return [kindCount]string{Put: "put", Delete: "delete", Takedown: "takedown", Drop: "drop", SchemaChange: "schema"}[k]
}

// Position orders the records. Sequence counts them from 1 over all blocks, so a position with Sequence 0
// precedes all records of its height.
type Position struct{ Height, Sequence uint64 }

// PositionBytes is the length of an encoded Position.
const PositionBytes = 16

// AfterHeight returns the position that follows all records up to height.
func AfterHeight(height uint64) Position { return Position{Height: height + 1} }

// Compare returns -1, 0 or 1 as p is before, equal to or after other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Sequence, other.Sequence))
}

// GetMinHeight returns the lowest height whose state holds all records up to p.
func (p Position) GetMinHeight() uint64 {
	if p.Sequence == 0 {
		return max(p.Height, 1) - 1
	}
	return p.Height
}

// Append appends the encoding of p, which sorts like Compare.
func (p Position) Append(destination []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(destination, p.Height), p.Sequence)
}

// ReadPosition is the inverse of Position.Append. The reader records any error.
func ReadPosition(reader *codec.Reader) Position {
	return Position{reader.ReadUint64(), reader.ReadUint64()}
}

// NewRange returns the keys of the leaves that hold the records after p.
func NewRange(p Position) trie.Range {
	return trie.Range{Start: append(p.Append(nil), 0), End: []byte(StatusKey)}
}

// Status describes the retained part of the stream.
type Status struct {
	// Start is the lowest position after which the tree holds every record.
	Start        Position
	LastSequence uint64
	// PurgeHeight is that of the last block that pruned a leaf with Summary.NeedsPurge.
	PurgeHeight uint64
	// RestoreHeight is that of the last restore, or 0. It is a separate part, which earlier clients ignore.
	RestoreHeight uint64
}

// NewValue returns the value of the leaf at StatusKey.
func (s Status) NewValue() trie.Value {
	part := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(s.Start.Append(nil), s.LastSequence), s.PurgeHeight)
	if s.RestoreHeight == 0 {
		return trie.NewValue(part)
	}
	return trie.NewValue(part, binary.BigEndian.AppendUint64(nil, s.RestoreHeight))
}

// ParseStatus decodes the parts of the leaf at StatusKey. A state has no such leaf until its first block that
// records changes, and so retains nothing up to its height.
func ParseStatus(part, restorePart []byte, height uint64) (Status, error) {
	if len(part) == 0 {
		return Status{Start: AfterHeight(height)}, nil
	}
	reader := codec.NewReader(part)
	status := Status{Start: ReadPosition(&reader), LastSequence: reader.ReadUint64(), PurgeHeight: reader.ReadUint64()}
	restoreReader := codec.NewReader(restorePart)
	if len(restorePart) > 0 {
		status.RestoreHeight = restoreReader.ReadUint64()
	}
	return status, wrapError(cmp.Or(reader.Finish(), restoreReader.Finish()))
}

// Summary is what pruning needs to know of a leaf.
type Summary struct {
	Last      Position
	Timestamp int64
	// NeedsPurge means that the keys up to this leaf must leave the disk once it is pruned.
	NeedsPurge bool
}

// ParseSummary decodes the key and part 0 of a leaf.
func ParseSummary(key, part []byte) (Summary, error) {
	keyReader, reader := codec.NewReader(key), codec.NewReader(part)
	summary := Summary{ReadPosition(&keyReader), int64(reader.ReadUint64()), reader.ReadCount("purge flag", 1) == 1}
	return summary, wrapError(cmp.Or(keyReader.Finish(), reader.Finish()))
}

func wrapError(err error) error {
	if err != nil {
		return fmt.Errorf("tree %q: %w", Tree, err)
	}
	return nil
}

// Record is one change. A decoded Collection has only the name and the primary key that it had at that time.
type Record struct {
	Kind       Kind
	Collection *schema.Collection
	Key        []byte
}

// EncodeLeaves passes the leaves of records, which are of one block, to visit. last is the summary of the last
// leaf. The arguments of visit are valid until it returns.
func EncodeLeaves(records []Record, last Summary, visit func(key []byte, value trie.Value)) {
	var key, summary, data, value []byte
	var collections []*schema.Collection
	for len(records) > 0 {
		count := 0
		for data, collections = data[:0], collections[:0]; count < min(len(records), maxLeafRecordCount) && len(data) < maxLeafBytes; count++ {
			record := &records[count]
			if number := slices.Index(collections, record.Collection); number >= 0 {
				data = binary.AppendUvarint(data, uint64(number*kindCount)+uint64(record.Kind))
			} else {
				data = appendCollection(binary.AppendUvarint(data, uint64(len(collections)*kindCount)+uint64(record.Kind)), record.Collection)
				collections = append(collections, record.Collection)
			}
			data = codec.AppendPrefixed(data, record.Key)
		}
		purgeFlag := byte(0)
		if records = records[count:]; last.NeedsPurge && len(records) == 0 {
			purgeFlag = 1
		}
		key = Position{last.Last.Height, last.Last.Sequence - uint64(len(records))}.Append(key[:0])
		summary = append(binary.BigEndian.AppendUint64(summary[:0], uint64(last.Timestamp)), purgeFlag)
		value = trie.AppendValue(value[:0], trie.NewPart(summary), trie.NewPart(data))
		visit(key, value)
	}
}

func appendCollection(destination []byte, collection *schema.Collection) []byte {
	destination = binary.AppendUvarint(codec.AppendPrefixed(destination, collection.Name), uint64(len(collection.PrimaryKey)))
	for _, field := range collection.PrimaryKey {
		destination = append(codec.AppendPrefixed(destination, field.Name), byte(field.Type))
	}
	return destination
}

// parseRecords decodes part 1 of a leaf. The keys alias part.
func parseRecords(part []byte) (records []Record, err error) {
	var collections []*schema.Collection
	reader := codec.NewReader(part)
	for reader.Remaining() > 0 && reader.Err() == nil {
		header := reader.ReadCount("record header", (len(collections)+1)*kindCount-1)
		kind, number := Kind(header%kindCount), header/kindCount
		if kind < Put || kind > SchemaChange {
			reader.Failf("kind is %d, expected %d to %d", kind, Put, SchemaChange)
		}
		if number == len(collections) {
			collections = append(collections, readCollection(&reader))
		}
		records = append(records, Record{kind, collections[number], reader.ReadPrefixed("key", trie.MaxKeyBytes)})
	}
	return records, wrapError(reader.Finish())
}

func readCollection(reader *codec.Reader) *schema.Collection {
	collection := &schema.Collection{Name: string(reader.ReadPrefixed("collection", reader.Remaining()))}
	for range reader.ReadCount("number of key fields", reader.Remaining()) {
		name := reader.ReadPrefixed("field", reader.Remaining())
		collection.PrimaryKey = append(collection.PrimaryKey, &schema.Field{Name: string(name), Type: schema.Type(reader.ReadCount("type", int(schema.Bool))), BodyIndex: -1})
	}
	return collection
}

// DecodeKey returns the fields of the primary key of r, or nil if it has none.
func (r *Record) DecodeKey() map[string]any {
	if len(r.Key) == 0 {
		return nil
	}
	fields := make(map[string]any, len(r.Collection.PrimaryKey))
	for _, field := range r.Collection.PrimaryKey {
		fields[field.Name] = field.Type.Decode(r.Collection.ReadValue(field, r.Key, nil))
	}
	return fields
}
