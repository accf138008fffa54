package schema

import (
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const maxExpirySeconds = 100 * maxPeriodSeconds

// setExpiry needs the columns of the index. seconds may be nil.
func (i *Index) setExpiry(seconds *int64) error {
	switch column := i.Columns[0]; {
	case seconds == nil:
		return nil
	case i.DeclaredCount != 1 || column.Field.Type != Timestamp:
		return errors.New(`expire_after_seconds needs "fields" to be one timestamp`)
	case column.Nullable:
		return fmt.Errorf("field %q is optional, so an index with expire_after_seconds must be sparse", column.Field.Name)
	case *seconds < 0 || *seconds > maxExpirySeconds:
		return fmt.Errorf("expire_after_seconds is %d, expected 0 to %d", *seconds, int64(maxExpirySeconds))
	case *seconds == 0 && (column.Field == i.Collection.BlockTimeField || column.Field.Period != 0):
		return fmt.Errorf("the cluster sets field %q, so an expire_after_seconds of 0 would delete every document; remove the key for no expiry", column.Field.Name)
	}
	i.ExpireAfter = new(time.Duration(*seconds) * time.Second)
	return nil
}

// ListExpiryIndexes returns the finished indexes that have an ExpireAfter.
func (s *Schema) ListExpiryIndexes() (indexes []*Index) {
	for _, collection := range s.Collections {
		for _, index := range collection.Indexes {
			if index.ExpireAfter != nil && !index.Backfilling {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// GetExpiredKeys returns the keys of the documents that have expired at timestamp, in an index that has an ExpireAfter.
func (i *Index) GetExpiredKeys(timestamp int64) trie.Range {
	return trie.Range{End: i.Columns[0].AppendComponent(nil, AppendInt(nil, timestamp-i.ExpireAfter.Microseconds()+1))}
}
