package traffic

import (
	"context"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/tests/faults/history"
)

const scanPageSize = 1000

var socialCollections = []string{"profiles", "posts", "likes", "moderation"}

// scanDocuments reads every document of the social collections.
func scanDocuments(ctx context.Context, reader *proofjoin.Session) (history.Documents, error) {
	documents := history.Documents{}
	for _, collection := range socialCollections {
		query := proofjoin.From(collection).Limit(scanPageSize).Build()
		for hasMore := true; hasMore; {
			result, err := reader.Query(ctx, query)
			if err != nil {
				return nil, fmt.Errorf("scan %s: %w", collection, err)
			}
			for row := range result.Page().All() {
				key, value := history.DescribeDocument(collection, row.Fields())
				documents[key] = value
			}
			query, hasMore = query.WithCursor(result.NextCursor()), result.NextCursor() != ""
			result.Release()
		}
	}
	return documents, nil
}

func (t *Traffic) recordAudit(ctx context.Context, auditor *proofjoin.Session) error {
	changes, err := scanDocuments(ctx, auditor)
	if err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	for key, initial := range t.initial {
		if final, isPresent := changes[key]; !isPresent {
			changes[key] = ""
		} else if final == initial {
			delete(changes, key)
		}
	}
	t.Recorder.Record(history.Event{Audit: &history.Audit{Time: t.Recorder.Now(), Changes: changes}})
	return nil
}

// checkEveryReplica requires that each replica proves an answer at the height of auditor or above.
func (t *Traffic) checkEveryReplica(ctx context.Context, auditor *proofjoin.Session) error {
	saved, err := auditor.Save()
	if err != nil {
		return err
	}
	readFrom := func(endpoint string) error {
		opened, err := proofjoin.NewClient(t.Manifest.Marshal(), proofjoin.Options{Endpoints: []string{endpoint}})
		if err != nil {
			return err
		}
		defer opened.Close()
		restored, err := opened.RestoreSession(saved)
		if err == nil {
			_, err = restored.Query(ctx, proofjoin.From("posts").Build())
		}
		return err
	}
	var failures error
	for replica, endpoint := range t.Manifest.Endpoints {
		if err := readFrom(endpoint); err != nil {
			failures = errors.Join(failures, fmt.Errorf("replica %d does not answer at the final height %d: %w", replica, auditor.Height(), err))
		}
	}
	return failures
}
