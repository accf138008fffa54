// Package transfer imports and exports JSON Lines through the SDK, in bounded memory.
package transfer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	// targetPageBytes is the response size above which an export asks for smaller pages.
	targetPageBytes = 2 << 20
	// maxPageBytes is the response size at which an export stops the download of a page of more than initialPageLimit rows.
	maxPageBytes = 4 * targetPageBytes
	// initialPageLimit is the number of rows that fit targetPageBytes at their largest.
	initialPageLimit = targetPageBytes / schema.MaxBodyBytes
	renewalInterval  = api.LeaseSeconds * time.Second / 4
)

// Export writes every document at the height of a leased snapshot to output, system collections
// first, each collection in key order. The deleted accounts come last, so that an import
// deletes any documents that they still have. It writes only verified pages, and calls onPage with the number
// of documents in each.
func Export(ctx context.Context, snapshot *proofjoin.Snapshot, output io.Writer, onPage func(documentCount int)) error {
	schemaJSON, err := snapshot.FetchSchema(ctx)
	if err != nil {
		return err
	}
	current, err := schema.Parse(schemaJSON)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go renewLease(ctx, snapshot)
	// One page is fetched and verified while the one before it is encoded and written.
	pages := make(chan exportedPage, 1)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(pages)
		for index, collection := range append(slices.Clip(current.Collections), current.Accounts) {
			if err := fetchPages(groupContext, snapshot, collection, index == len(current.Collections), pages); err != nil {
				return fmt.Errorf("read collection %q at height %d: %w", collection.Name, snapshot.Height(), err)
			}
		}
		return nil
	})
	group.Go(func() error { return writePages(output, current, pages, onPage) })
	return group.Wait()
}

type exportedPage struct {
	collection *schema.Collection
	result     *proofjoin.Result
	// selectsDeleted means that only the deleted accounts of the page are written. Otherwise all other rows are.
	selectsDeleted bool
}

// renewLease keeps the snapshot while a slow reader blocks the output. A failure shows in the next page.
func renewLease(ctx context.Context, snapshot *proofjoin.Snapshot) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(renewalInterval):
			_, _ = snapshot.FetchSchema(ctx)
		}
	}
}

func fetchPages(ctx context.Context, snapshot *proofjoin.Snapshot, collection *schema.Collection, selectsDeleted bool, pages chan<- exportedPage) error {
	scan := proofjoin.From(collection.Name).UseIndex(schema.PrimaryIndexName).Build()
	for limit, cursor := initialPageLimit, ""; ; {
		pageContext, start := ctx, time.Now()
		if limit > initialPageLimit {
			pageContext = failover.WithResponseLimit(ctx, maxPageBytes)
		}
		result, err := snapshot.Query(pageContext, scan.WithLimit(limit).WithCursor(cursor))
		if errors.Is(err, failover.ErrResponseLimit) {
			limit = initialPageLimit
			continue
		}
		if errors.Is(err, proofjoin.ErrInvalidRequest) && limit > 1 {
			// The page exceeds the replica's limit on a response.
			limit = (limit + 3) / 4
			continue
		}
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && limit > 1 {
			limit = 1
			continue
		}
		if err != nil {
			return err
		}
		cursor, limit = result.NextCursor(), chooseNextPageLimit(limit, result.ResponseBytes, time.Since(start))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case pages <- exportedPage{collection, result, selectsDeleted}:
		}
		if cursor == "" {
			return nil
		}
	}
}

func writePages(output io.Writer, current *schema.Schema, pages <-chan exportedPage, onPage func(documentCount int)) (err error) {
	// A response carries equal bodies once, so its size does not bound that of its lines.
	buffered := bufio.NewWriterSize(output, targetPageBytes)
	var line []byte
	for page := range pages {
		documentCount := 0
		for row := range page.result.Page().All() {
			// A schema change deletes the tombstones of a dropped collection in steps.
			if page.collection == current.Tombstones {
				if _, err := current.FindCollection(row.GetString("source")); err != nil {
					continue
				}
			}
			if isDeletedAccount(page.collection, row.Body()) != page.selectsDeleted {
				continue
			}
			if line, err = jsonl.AppendLine(line[:0], page.collection, row.Fields()); err != nil {
				return err
			}
			if _, err := buffered.Write(line); err != nil {
				return err
			}
			documentCount++
		}
		if err := buffered.Flush(); err != nil {
			return err
		}
		onPage(documentCount)
		page.result.Release()
	}
	return nil
}

// isDeletedAccount reports whether body, of a document of collection, is that of an account with any deletion.
func isDeletedAccount(collection *schema.Collection, body []byte) bool {
	return collection.Name == schema.AccountsName && len(collection.Fields[schema.AccountDeletion].ReadBodyValue(body)) > 0
}
