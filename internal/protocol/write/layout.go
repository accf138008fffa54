package write

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	layoutHashBytes = 8
	maxLayoutBytes  = layoutHashBytes + maxFieldSetBytes
)

// Layout states which field each number in a document operation stands for, because keys and bodies are positional and
// a restore can give a number to another field. It is a hash of the fields' definitions, followed by their FieldSet.
// The empty Layout matches every collection, so rules version 4 rejects a document operation that has it.
type Layout []byte

// ErrMissingLayout is the error for a document operation with the empty Layout, as the SDKs of the first two releases
// sign it. Their apps show this text.
var ErrMissingLayout = errors.New("a document operation has no layout, so its field numbers are ambiguous: upgrade the app's proofjoin SDK or the proofjoin command")

// LacksLayout reports whether o is a document operation that does not say which fields its numbers stand for.
func (o *Operation) LacksLayout() bool { return len(o.Layout) == 0 && o.Kind.IsDocumentOperation() }

// NewLayout returns the layout of the primary key, of the removed fields, and of each field with a value in one of
// documents. Other fields are left out, so that no later schema change invalidates a layout whose fields remain.
func NewLayout(collection *schema.Collection, removed FieldSet, documents ...schema.Document) (Layout, error) {
	fields := slices.Clone(removed)
	for _, document := range documents {
		if len(document.Body) == 0 {
			continue
		}
		values, err := collection.Split(nil, document.Key, document.Body)
		if err != nil {
			return nil, err
		}
		for number, value := range values {
			if value != nil {
				fields.Add(number)
			}
		}
	}
	return NewFieldLayout(collection, fields), nil
}

// NewFieldLayout returns the layout of the primary key and of bodyFields.
func NewFieldLayout(collection *schema.Collection, bodyFields FieldSet) Layout {
	fields := slices.Clone(bodyFields)
	for _, field := range collection.PrimaryKey {
		fields.Add(field.Number)
	}
	hash := hashFields(collection, fields)
	return slices.Concat(hash[:layoutHashBytes], []byte(fields))
}

// Matches reports whether the numbers in l stand for the same fields in collection. l is empty or of a parsed write.
func (l Layout) Matches(collection *schema.Collection) bool {
	if len(l) == 0 {
		return true
	}
	hash := hashFields(collection, FieldSet(l[layoutHashBytes:]))
	return bytes.Equal(l[:layoutHashBytes], hash[:layoutHashBytes])
}

// hashFields skips the numbers that collection lacks, so its result differs from that for a collection that has them.
func hashFields(collection *schema.Collection, fields FieldSet) [sha256.Size]byte {
	data := make([]byte, 0, 256)
	for _, field := range collection.Fields {
		if fields.Contains(field.Number) {
			data = append(data, byte(field.Number), byte(slices.Index(collection.PrimaryKey, field)+1))
			data = codec.AppendPrefixed(codec.AppendPrefixed(data, field.Name), field.Type.String())
		}
	}
	return sha256.Sum256(data)
}

func readLayout(reader *codec.Reader) Layout {
	layout := reader.ReadPrefixed("layout", maxLayoutBytes)
	if len(layout) > 0 && len(layout) <= layoutHashBytes {
		reader.Failf("layout has %d bytes, expected 0 or more than %d", len(layout), layoutHashBytes)
	}
	return layout
}

func needsLayoutVersion(operation Operation) bool {
	return operation.Kind.IsDocumentOperation() && len(operation.Layout) > 0 || operation.Kind == SetSchema && operation.CanRemovePrivateKeys
}

// GetVersion returns the first byte of the encoding of w for an Ed25519 key.
func (w *Write) GetVersion() byte {
	if slices.ContainsFunc(w.Operations, needsLayoutVersion) {
		return LayoutVersion
	}
	return Version
}
