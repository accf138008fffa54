package transfer

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// findBatchHeight returns the height at which the change stream shows that sent, which has these records, was applied, or 0.
// That is a block within the write's lifetime that has a put of every key. One of those documents must still equal its
// record, because updates by others could have the same keys.
func findBatchHeight(ctx context.Context, session *proofjoin.Session, sent SentBatch, records []record) (uint64, error) {
	documents, err := decodeDocuments(records)
	if err != nil {
		return 0, err
	}
	expiry := (*write.ResultKey)(&sent.WriteID).GetExpiry()
	var height uint64
	putIDs, hasEqualDocument := map[string]bool{}, false
	for query := (proofjoin.ChangeQuery{After: proofjoin.AfterHeight(sent.Height)}); ; {
		page, err := session.ReadChanges(ctx, query)
		if _, isPruned := errors.AsType[*proofjoin.PrunedError](err); isPruned {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		for _, change := range page.Changes {
			if change.Time.UnixMicro() > expiry {
				return 0, nil
			}
			if change.Height != height {
				height, putIDs, hasEqualDocument = change.Height, map[string]bool{}, false
			}
			id := formatDocumentID(change.Collection, change.Key)
			if fields := documents[id]; fields != nil && change.Kind == proofjoin.ChangePut {
				putIDs[id], hasEqualDocument = true, hasEqualDocument || reflect.DeepEqual(fields, change.Document)
			}
			if len(putIDs) == len(documents) && hasEqualDocument {
				return height, nil
			}
		}
		if query.After = page.Position; !page.HasMore {
			return 0, nil
		}
	}
}

// decodeDocuments returns the last version of each document by its formatDocumentID.
func decodeDocuments(records []record) (map[string]proofjoin.Fields, error) {
	documents := map[string]proofjoin.Fields{}
	for _, source := range records {
		fields, err := source.collection.Decode(source.Key, source.Body)
		if err != nil {
			return nil, err
		}
		key := proofjoin.Fields{}
		for _, field := range source.collection.PrimaryKey {
			key[field.Name] = fields[field.Name]
		}
		documents[formatDocumentID(source.Collection, key)] = fields
	}
	return documents, nil
}

func formatDocumentID(collection string, key proofjoin.Fields) string {
	return fmt.Sprintf("%s %#v", collection, key)
}
