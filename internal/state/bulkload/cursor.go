package bulkload

import (
	"bytes"
	"context"
	"errors"

	"github.com/proofjoin/proofjoin/internal/state/extsort"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// cursor reads the last version of each document of a table in key order, with its joined parts.
type cursor struct {
	ctx        context.Context
	collection *schema.Collection
	documents  *extsort.Iterator
	joins      []*extsort.Iterator
	readCount  int64
	err        error

	// key, parts and values describe the current document until the next call of readNext.
	key    []byte
	parts  [][]byte
	values []schema.Value
}

// newCursor returns a cursor before the first document. joins are table.embedded or table.pins.
func (d *derivation) newCursor(t *table, joins ...*extsort.Sorter) *cursor {
	partCount := 0
	for _, index := range t.Indexes {
		partCount = max(partCount, index.PartCount)
	}
	c := &cursor{ctx: d.ctx, collection: t.Collection, documents: t.documents.Iterate(), parts: make([][]byte, partCount)}
	for _, join := range joins {
		c.joins = append(c.joins, join.Iterate())
	}
	return c
}

// readNext advances to the next document. It returns false at the end or after an error.
func (c *cursor) readNext() bool {
	if c.readCount%progressInterval == 0 && c.err == nil {
		c.err = context.Cause(c.ctx)
	}
	if !c.documents.IsValid() || c.err != nil {
		return false
	}
	c.readCount++
	versionKey := c.documents.Key()
	c.key = append(c.key[:0], versionKey[:len(versionKey)-sequenceBytes]...)
	for index := range c.parts {
		c.parts[index] = c.parts[index][:0]
	}
	for ; c.documents.IsValid() && bytes.HasPrefix(c.documents.Key(), c.key); c.documents.Next() {
		c.parts[schema.BodyPart] = append(c.parts[schema.BodyPart][:0], c.documents.Value()...)
	}
	for _, join := range c.joins {
		for join.SkipTo(c.key); join.IsValid() && bytes.HasPrefix(join.Key(), c.key); join.Next() {
			if partIndex := int(join.Key()[len(c.key)]); partIndex < len(c.parts) {
				c.parts[partIndex] = append(c.parts[partIndex], join.Value()...)
			}
		}
	}
	return true
}

// readNextValues is readNext that also decodes the document into values.
func (c *cursor) readNextValues() bool {
	if !c.readNext() {
		return false
	}
	c.values, c.err = c.collection.Split(c.values, c.key, c.parts[schema.BodyPart])
	return c.err == nil
}

// skipTo advances to the first document whose key is at least key, and reports whether it has that key.
func (c *cursor) skipTo(key []byte) bool {
	for bytes.Compare(c.key, key) < 0 {
		if !c.readNext() {
			return false
		}
	}
	return bytes.Equal(c.key, key)
}

func (c *cursor) getError() error {
	err := errors.Join(c.err, c.documents.Err())
	for _, join := range c.joins {
		err = errors.Join(err, join.Err())
	}
	return err
}
