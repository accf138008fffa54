// Package schema parses schemas, and encodes documents, index keys and index entries.
//
// A document is a primary key and a body. Every index entry covers its document, in these parts:
//
//	0             the body
//	Embedded.Part a count (see AppendCount), or the body of the embedded record, empty if absent
//	Pin.Part      the target's body, empty if not pinned, or AbsentPin if the target is absent
//	Pin.Part+p    part p of the target's own entry, for each of its embedded values
//
// Only an index with CarriesPins has the pin parts. A Schema and everything that it points to are
// immutable, and safe for concurrent use. docs/spec/schema.md specifies the formats.
package schema

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// Version is the version of the schema language.
	Version = 1
	// Tree is the Plain tree whose one leaf has the key TreeKey and Schema.JSON as part 0.
	Tree = "$schema"
	// TreeKey is the key of the leaf of Tree.
	TreeKey = "s"
	// PrimaryIndexName is the name of each collection's primary index.
	PrimaryIndexName = "primary"
	// BodyPart is the part of an index entry that holds the document's body.
	BodyPart = 0
	// AbsentPin is the part of a pin whose target does not exist. No body starts with this byte.
	AbsentPin = "\x00"
	// MaxSchemaBytes is the size of the largest schema file, without its revision.
	MaxSchemaBytes = 256 << 10
	// MaxBodyBytes is the size of the largest document body.
	MaxBodyBytes = 128 << 10
)

var (
	// ErrInvalidSchema is wrapped by each error about a schema or a schema change.
	ErrInvalidSchema = errors.New("invalid schema")
	// ErrInvalidDocument is wrapped by each error about a document or a primary key.
	ErrInvalidDocument = errors.New("invalid document")
)

// Schema is a validated schema.
type Schema struct {
	// JSON is the canonical text, and Hash is trie.HashPart(JSON).
	JSON []byte
	Hash trie.Hash
	// Revision is Definition.Revision of the parsed file. It is not part of JSON.
	Revision string
	// Collections lists Accounts and Tombstones, then the declared collections.
	Collections          []*Collection
	Accounts, Tombstones *Collection
	definition           Definition
}

// Collection is a set of documents with one primary key.
type Collection struct {
	Name string
	// Number is the collection's index in Schema.Collections. It changes when an earlier one is dropped.
	Number int
	// Each of Fields is also in either VisibleFields or DroppedFields.
	Fields, VisibleFields, DroppedFields []*Field
	PrimaryKey                           []*Field
	// Indexes lists the primary index, then the declared indexes.
	Indexes []*Index

	// Tombstones means that the primary key of a deleted document is never used again.
	Tombstones bool
	// OwnerField, if not nil, holds the account that may put and delete the document.
	OwnerField *Field
	// WriteRoles may put and delete any document. TakedownRoles may delete any, permanently.
	WriteRoles, TakedownRoles []string
	// Deleters lead to further accounts that may delete the document.
	Deleters []Path
	// Patterns and LookupRules are conditions on writes. Stored documents need not satisfy them.
	Patterns    []*Pattern
	LookupRules []*LookupRule
	// ImmutableFields lists the fields that no put or update of a stored document may change.
	ImmutableFields []*Field
	// Quota is the zero value in a public schema.
	Quota QuotaDefinition
	// BlockTimeField, if not nil, gets the block's timestamp in a live write. It is in the body.
	BlockTimeField *Field
	// PeriodFields lists the fields that have a Period. It is empty in a public schema.
	PeriodFields []*Field

	// Embedded lists the values that this collection's entries hold, in part order.
	Embedded []*Embedded
	// EmbeddedIn lists the embedded values whose Source is this collection.
	EmbeddedIn []*Embedded
	// Pins lists this collection's pin paths in part order. A parent precedes its children.
	Pins []*Pin
	// PinOrder, then the primary key, orders the referrers of a target. The greatest ones pin it.
	PinOrder *Field
	// PinIndex carries the pins and has exactly one entry for each document. It is nil without pins.
	PinIndex *Index
	// PinnedBy lists the pin paths whose Target is this collection.
	PinnedBy []*Pin
}

// Field is a field of a collection.
type Field struct {
	Name string
	Type Type
	// Number is the field's index in Collection.Fields, and in a document's []Value.
	Number int
	// BodyIndex is the field's position in the body, or -1 for a primary key field.
	BodyIndex int
	Optional  bool
	// IsDropped marks a placeholder. No write sets it, and a value that is still stored is hidden.
	IsDropped bool
	// MinBytes and MaxBytes limit a string, an array element or a JSON text.
	MinBytes, MaxBytes, MaxItems int
	// Min and Max limit an int or a timestamp.
	Min, Max int64
	// Period, unless 0, means that the value is that of Collection.BlockTimeField, rounded down to a multiple of it.
	Period time.Duration
	// References, if not nil, has a primary key of one field. AppendComponent of this field's
	// value is the target's primary key. The target may be absent.
	References *Collection
}

// Index is a tree with one entry for each document, or for each distinct element of an array.
type Index struct {
	Name       string
	Collection *Collection
	// Number is the index's position in Collection.Indexes, which is 0 for the primary index.
	Number int
	Tree   string
	Kind   trie.Kind
	// Columns lists the components of a key: DeclaredCount declared ones, the primary key fields
	// that those lack, and in a Summed index the field Sum, even if it is also an earlier column.
	Columns       []Column
	DeclaredCount int
	Sum           *Field
	// Unique means that no two entries have the same GetDeclaredPrefix.
	Unique, Sparse bool
	// Backfilling means that writes maintain the index, but older documents may be missing.
	Backfilling bool
	// HasActivitySets means that writes maintain GetActivityTree. It is never set in a public schema.
	HasActivitySets bool
	// ExpireAfter, unless nil, is the time after the value of the first column at which a document expires. It is nil in a public schema.
	ExpireAfter *time.Duration
	// CarriesPins means that entries have a part for each of Collection.Pins.
	CarriesPins bool
	// PartCount is the number of parts of an entry, before trailing empty parts are trimmed.
	PartCount int
	// isAdded marks an index that is Backfilling, or that rules version 1 backfilled. It is never a
	// CountIndex or a ReverseIndex.
	isAdded bool
}

// Column is a component of an index key.
type Column struct {
	// Field is the indexed field. For an embedded count it is Count.Field.
	Field *Field
	// Count is not nil if the component is an embedded count, so that the key changes with it.
	Count *Embedded
	// Nullable means that the component starts with a byte: 0 if the value is absent, else 1.
	Nullable bool
}

// Embedded is a value that is derived from the documents of Source and stored in each index entry
// of the document of Collection that they refer to.
type Embedded struct {
	Name               string
	Collection, Source *Collection
	// By is the field of Source that refers to Collection. For a record it is Source's primary key.
	By      *Field
	IsCount bool
	Part    int
	// CountIndex is a complete Counted or Summed index of Source whose first column is By and that
	// has exactly one entry for each document in which By is present. It is nil if there is none.
	CountIndex *Index
	// Field describes a count as an int that is not part of the document. Its Number is -1.
	Field *Field
}

// Pin is a reference path whose target is copied into the entries of its newest referrers.
type Pin struct {
	Path               string
	Collection, Target *Collection
	// Parent is nil if Field belongs to Collection. Otherwise Field belongs to Parent.Target, and
	// a document is a referrer only while it pins an existing target along Parent.
	Parent *Pin
	Field  *Field
	// Limit is the number of referrers that pin one target.
	Limit int
	// Part is the part of the target's body. The target's len(Target.Embedded) parts follow.
	Part int
	// ReverseIndex, if not nil, is a declared index whose keys are exactly those of
	// AppendReverseKey. ReverseTree is its tree, or else the name of a Plain tree of those keys
	// with empty values, which changes to embedded values and pins then do not rewrite.
	ReverseIndex *Index
	ReverseTree  string
	// reverseColumns lists the components of AppendReverseKey.
	reverseColumns []Column
	number         int // in Collection.Pins
}

// GetOwnReverseTree returns the ReverseTree of a pin without a ReverseIndex.
func (p *Pin) GetOwnReverseTree() string {
	return fmt.Sprintf("$pins/%s/%d", p.Collection.Name, p.number)
}

// GetCountsTree returns the name of the Plain tree that holds an embedded count for the documents
// that are absent. It maps a primary key to one part, the count, and omits counts of 0.
func (e *Embedded) GetCountsTree() string { return "$counts/" + e.Collection.Name + "/" + e.Name }

// FindCollection returns the collection with this name.
func (s *Schema) FindCollection(name string) (*Collection, error) {
	return findByName("collection", name, s.Collections, func(c *Collection) string { return c.Name })
}

// FindField returns the field with this name, unless it is dropped.
func (c *Collection) FindField(name string) (*Field, error) {
	return findByName("field", name, c.VisibleFields, func(f *Field) string { return f.Name })
}

// FindIndex returns the index with this name.
func (c *Collection) FindIndex(name string) (*Index, error) {
	return findByName("index", name, c.Indexes, func(i *Index) string { return i.Name })
}

// FindOwnerIndex returns a finished index that has one entry for each document and starts with OwnerField, or nil.
func (c *Collection) FindOwnerIndex() *Index {
	for _, index := range c.Indexes {
		if index.Columns[0].Field == c.OwnerField && !index.Backfilling && !slices.ContainsFunc(index.Columns[1:], Column.OmitsDocuments) {
			return index
		}
	}
	return nil
}

// FindColumn returns the field with this name, or the Field of the embedded count with this name.
func (c *Collection) FindColumn(name string) (Column, error) {
	for _, embedded := range c.Embedded {
		if embedded.IsCount && embedded.Name == name {
			return Column{Field: embedded.Field, Count: embedded}, nil
		}
	}
	field, err := c.FindField(name)
	return Column{Field: field}, err
}

// FindPin returns the pin of field below parent, which is nil for the first step, or nil.
func (c *Collection) FindPin(parent *Pin, field *Field) *Pin {
	if index := slices.IndexFunc(c.Pins, func(pin *Pin) bool { return pin.Parent == parent && pin.Field == field }); index >= 0 {
		return c.Pins[index]
	}
	return nil
}

// Primary returns the primary index.
func (c *Collection) Primary() *Index { return c.Indexes[0] }

func findByName[T any](kind, name string, items []*T, getName func(*T) string) (*T, error) {
	for _, item := range items {
		if getName(item) == name {
			return item, nil
		}
	}
	names := make([]string, len(items))
	for index, item := range items {
		names[index] = getName(item)
	}
	return nil, fmt.Errorf("unknown %s %.64q, expected one of %v", kind, name, names)
}
