package bulkload

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// The errors for documents that are valid one by one, but that only an import of rules version 1 could store.
var (
	ErrFutureBlockTime = errors.New("a document is dated in the future, so polling would miss the documents written until then")
	ErrDeletedDocument = errors.New("a document has a tombstone")
)

// checkBlockTime checks the values of a valid document against Options.Now.
func (d *derivation) checkBlockTime(collection *schema.Collection, key []byte, values []schema.Value) error {
	field := collection.BlockTimeField
	if field == nil || d.now.IsZero() || values[field.Number].Int() <= d.now.UnixMicro() {
		return nil
	}
	return d.reportViolation(fmt.Errorf("%w: key %q of collection %q: field %q is %s, expected at most %s", ErrFutureBlockTime, key, collection.Name, field.Name,
		time.UnixMicro(values[field.Number].Int()).UTC().Format(time.RFC3339Nano), d.now.UTC().Format(time.RFC3339)))
}

// reportViolation returns violation, unless Options.OnViolation takes it.
func (d *derivation) reportViolation(violation error) error {
	if d.onViolation == nil {
		return violation
	}
	d.violationMutex.Lock()
	defer d.violationMutex.Unlock()
	d.onViolation(violation)
	return nil
}

// checkTombstones checks that no document of t has a tombstone. A tombstone holds only the hash of a
// key, so it sorts the hashes of all keys, unless t has no tombstone.
func (d *derivation) checkTombstones(t *table) error {
	defer d.startPass()()
	tombstones := d.newCursor(d.tables[d.schema.Tombstones.Number])
	prefix := schema.String.AppendComponent(nil, schema.Value(t.Name))
	if tombstones.skipTo(prefix); !bytes.HasPrefix(tombstones.key, prefix) {
		return tombstones.getError()
	}
	keys, documents := d.pool.NewSorter(), d.newCursor(t)
	defer keys.Close()
	writer := keys.NewWriter()
	for tombstoneKey := []byte(nil); documents.readNext(); {
		tombstoneKey = write.AppendTombstoneKey(tombstoneKey[:0], t.Collection, documents.key)
		writer.Add(tombstoneKey, documents.key)
	}
	writer.Close()
	err := visitSorted(keys)(func(tombstoneKey, key []byte) error {
		if tombstones.skipTo(tombstoneKey) {
			return d.reportViolation(fmt.Errorf("%w: key %q of collection %q was permanently deleted, but its document exists", ErrDeletedDocument, key, t.Name))
		}
		return nil
	})
	return errors.Join(err, documents.getError(), tombstones.getError())
}
