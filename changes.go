package proofjoin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// Position is a point in the change stream of one cluster. An app saves it as text, and any later process
// resumes from it. The empty Position stands for the oldest retained one.
type Position string

// AfterHeight returns the position that follows the state at height, such as that of a Result, a Receipt
// or a Snapshot.
func AfterHeight(height uint64) Position { return Position(strconv.FormatUint(height, 10)) }

// positionFormat has the height, the sequence and the first positionClusterBytes of the cluster id.
const (
	positionFormat       = "%d.%d.%x"
	positionClusterBytes = 8
)

func (c *Client) formatPosition(position changes.Position) Position {
	return Position(fmt.Sprintf(positionFormat, position.Height, position.Sequence, c.trust.ClusterID[:positionClusterBytes]))
}

// parsePosition also reports whether text is the position of a page or of a change.
func (c *Client) parsePosition(text Position) (position changes.Position, isResumed bool, err error) {
	if text == "" {
		return position, false, nil
	}
	if height, err := strconv.ParseUint(string(text), 10, 64); err == nil && height < math.MaxUint64 {
		return changes.AfterHeight(height), false, nil
	}
	if _, err := fmt.Sscanf(string(text), positionFormat, &position.Height, &position.Sequence, new([]byte)); err != nil || c.formatPosition(position) != text {
		return position, false, fmt.Errorf("%w: position is %.80q, expected a height, or a position of the change stream of cluster %s", ErrInvalidRequest, text, c.ClusterID())
	}
	return position, true, nil
}

// ChangeKind says what a Change reports.
type ChangeKind string

// The kinds of change. An update and an import are puts.
const (
	ChangePut      ChangeKind = "put"
	ChangeDelete   ChangeKind = "delete"
	ChangeTakedown ChangeKind = "takedown"
	// ChangeDrop means that a schema change removed Collection with all its documents.
	ChangeDrop ChangeKind = "drop"
	// ChangeSchema means that the schema changed. Its Collection is "$schema".
	ChangeSchema ChangeKind = "schema"
)

// DroppedField names a field that a schema change has removed from every document of its collection.
type DroppedField = changes.DroppedField

// Change is one event of the change stream.
type Change struct {
	// Position follows this change.
	Position Position `json:"position"`
	// Height and Time are those of the block that made the change.
	Height     uint64     `json:"height"`
	Time       time.Time  `json:"time"`
	Kind       ChangeKind `json:"kind"`
	Collection string     `json:"collection"`
	// Key has the fields of the primary key. It is nil for ChangeDrop and ChangeSchema.
	Key Fields `json:"key,omitempty"`
	// Document, for a put, is the document at the height of the page, which may be newer than the put. It is
	// nil if the document has been removed since, which a later change reports.
	Document Fields `json:"document,omitempty"`
	// DroppedFields, for a ChangeSchema, lists the fields that a copy must remove from its documents. Those get no put.
	DroppedFields []DroppedField `json:"dropped_fields,omitempty"`
}

// ChangeQuery selects changes.
type ChangeQuery struct {
	// After is where the changes start.
	After Position
	// Collections, unless empty, limits the changes to those collections and ChangeSchema.
	Collections []string
	// OmitDocuments leaves each Change.Document nil, which makes the proofs far smaller.
	OmitDocuments bool
	// Limit, unless 0, is the greatest number of changes in a page. It is at most 4,096.
	Limit int
}

// ChangePage holds all changes of a ChangeQuery up to Position, in the order in which they took effect.
type ChangePage struct {
	Info
	Changes []Change
	// Position is where the next page starts. It advances in an empty page too.
	Position Position
	// HasMore is false if the proof shows that no change follows up to Height.
	HasMore bool
}

// PrunedError is the proof that the cluster no longer has all changes after a position, or that a restore
// has undone some before it. It matches ErrNotRetained.
type PrunedError struct {
	// After is the query's position, and Start is the oldest one that was retained under the error's root.
	After, Start Position
	// Oldest continues at the oldest retained change. It follows the pruning, because the next block can prune Start.
	Oldest Position
	// RestoreHeight is the height at which the last restore resumed, or 0 if none has recorded it.
	RestoreHeight uint64
	// IsBeforeRestore means that After precedes that restore. A copy may then hold undone writes, which no later change removes.
	IsBeforeRestore bool
}

func (e *PrunedError) Error() string {
	if e.IsBeforeRestore {
		return fmt.Sprintf("%v: position %s precedes the restore at height %d, which may have undone changes before it; discard the copy, and make a new one",
			ErrNotRetained, e.After, e.RestoreHeight)
	}
	return fmt.Sprintf("%v: position is %s, expected at least %s, where the change stream starts; to accept the gap, continue at %s", ErrNotRetained, e.After, e.Start, e.Oldest)
}

// Unwrap returns ErrNotRetained.
func (e *PrunedError) Unwrap() error { return ErrNotRetained }

// ReadChanges returns the verified page of query that starts at query.After, under a root that is within
// the session's freshness bound and not below its height.
func (s *Session) ReadChanges(ctx context.Context, query ChangeQuery) (*ChangePage, error) {
	return s.readChanges(ctx, query, new(0), 0)
}

// readChanges takes the changes.Request.Window, which it clears if the replicas refuse that, and the keyLimit of readWithinKeyLimit.
func (s *Session) readChanges(ctx context.Context, query ChangeQuery, window *int, keyLimit int) (*ChangePage, error) {
	c := s.client
	after, isResumed, err := c.parsePosition(query.After)
	if err != nil {
		return nil, err
	}
	if len(query.Collections) > api.MaxCollectionCount || query.Limit < 0 || query.Limit > api.MaxChangeLimit {
		return nil, fmt.Errorf("%w: the query has %d collections and the limit %d, expected at most %d and 0 to %d",
			ErrInvalidRequest, len(query.Collections), query.Limit, api.MaxCollectionCount, api.MaxChangeLimit)
	}
	request := changes.Request{After: after, Collections: query.Collections, OmitsDocuments: query.OmitDocuments, Limit: query.Limit, Window: *window}
	result, err := s.readWithinKeyLimit(ctx, &request, keyLimit)
	if *window = request.Window; err != nil {
		return nil, err
	}
	defer result.Release()
	if result.changes.IsPruned {
		return nil, &PrunedError{
			After: query.After, Start: c.formatPosition(result.changes.Start), Oldest: c.formatPosition(changes.Position{}),
			RestoreHeight: result.changes.RestoreHeight, IsBeforeRestore: after.Height < result.changes.RestoreHeight,
		}
	}
	// A reader must get past the drop of one of its collections, which may follow the height at which it starts. Replicas refuse a
	// name that none has ever had.
	for _, name := range query.Collections {
		isDrop := func(change changes.Change) bool { return change.Kind == changes.Drop && change.Collection.Name == name }
		mayPrecedeDrop := query.After != "" && (result.changes.HasMore || slices.ContainsFunc(result.changes.Changes, isDrop))
		if _, err := result.schema.FindCollection(name); err != nil && !isResumed && !mayPrecedeDrop {
			return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
		}
	}
	return c.newChangePage(result)
}

// readWithinKeyLimit returns a page of request that covers at most keyLimit changes of all collections, unless that is 0. A request
// has no such limit, so it first reads their keys. Those prove an empty page, or the Limit at which the page ends among them.
func (s *Session) readWithinKeyLimit(ctx context.Context, request *changes.Request, keyLimit int) (*Result, error) {
	if keyLimit == 0 {
		return s.readChangeProof(ctx, request)
	}
	keys, err := s.readChangeProof(ctx, &changes.Request{After: request.After, OmitsDocuments: true, Limit: keyLimit})
	if err != nil {
		return nil, err
	}
	keys.changes.Changes = slices.DeleteFunc(keys.changes.Changes, func(change changes.Change) bool { return !request.Selects(&change) })
	selectedCount := len(keys.changes.Changes)
	if selectedCount == 0 {
		return keys, nil
	}
	keys.Release()
	request.Limit = min(cmp.Or(request.Limit, selectedCount), selectedCount)
	return s.readChangeProof(ctx, request)
}

// readChangeProof drops the window, and then lowers the limit, while the replicas refuse the page. The entries that its lookups load from disk
// can be far larger than the documents that it returns, and the stream must still advance.
func (s *Session) readChangeProof(ctx context.Context, request *changes.Request) (*Result, error) {
	const limitDivisor = 64
	ctx, cancel := context.WithTimeout(ctx, s.client.options.Timeout)
	defer cancel()
	for {
		scope := s.newReadScope()
		scope.prefersNewest, scope.changes = true, new(*request)
		result, err := s.client.read(ctx, scope, &api.QueryRequest{})
		if errors.Is(err, failover.ErrUnknownPath) {
			return nil, fmt.Errorf("%w; replicas of the first version have no change stream, so upgrade the replicas first", err)
		}
		if !needsLowerLimit(err, request) {
			return result, err
		}
		if request.Window == 0 {
			request.Limit = max(cmp.Or(request.Limit, api.MaxChangeLimit)/limitDivisor, 1)
		}
		request.Window = 0
	}
}

// needsLowerLimit reports whether err refuses request as too large, and its window or its limit can be lowered.
func needsLowerLimit(err error, request *changes.Request) bool {
	refusal, isRefusal := errors.AsType[*api.Refusal](err)
	return isRefusal && refusal.Code == api.TooLarge && (request.Window > 0 || request.Limit != 1)
}

func (c *Client) newChangePage(result *Result) (*ChangePage, error) {
	page := &ChangePage{Info: result.Info, Position: c.formatPosition(result.changes.End), HasMore: result.changes.HasMore}
	page.Changes = slices.Grow(page.Changes, len(result.changes.Changes))
	for _, proven := range result.changes.Changes {
		change := Change{
			Position: c.formatPosition(proven.Position), Height: proven.Position.Height, Time: time.UnixMicro(proven.Timestamp).UTC(),
			Kind: ChangeKind(proven.Kind.String()), Collection: proven.Collection.Name, Key: proven.DecodeKey(), DroppedFields: proven.ListDroppedFields(),
		}
		if proven.Body != nil {
			record, err := result.schema.Decode(schema.Document{Collection: change.Collection, Key: proven.Key, Body: proven.Body})
			if err != nil {
				return nil, fmt.Errorf("%w: a certified document: %w", ErrUpgradeRequired, err)
			}
			change.Document, page.DocumentBytes = record.Fields, page.DocumentBytes+len(proven.Key)+len(proven.Body)
		}
		page.Changes = append(page.Changes, change)
	}
	page.ProofBytes = max(page.ResponseBytes-page.DocumentBytes, 0)
	return page, nil
}

// FollowChanges yields the consecutive pages of query, and waits for each new change without polling. While
// nothing changes, it yields an empty page after each Options.MaxWait, whose Position is worth saving too.
// It ends with the first error, which is that of ctx if that ends. A page that times out is first requested again with one change,
// and with a list of collections then with one change of any collection.
func (s *Session) FollowChanges(ctx context.Context, query ChangeQuery) iter.Seq2[*ChangePage, error] {
	query.Collections = slices.Clone(query.Collections)
	return func(yield func(*ChangePage, error) bool) {
		next, waiter := query, changeWaiter{client: s.client, request: api.WaitRequest{Collections: query.Collections}}
		for sizer := (changePageSizer{size: 2 * plainPageSize}); ; {
			start, window := time.Now(), sizer.getWindow()
			next.Limit = sizer.getLimit(query.Limit)
			page, err := s.readChanges(ctx, next, &window, sizer.getKeyLimit())
			duration, timeout := time.Since(start), s.client.options.Timeout
			if err != nil && sizer.addFailure(duration, timeout, len(query.Collections) > 0) {
				continue
			}
			if err != nil {
				yield(nil, err)
				return
			}
			sizer.addPage(window, page.HasMore, duration, timeout, time.Duration(s.maxAge.Load()))
			height, hasMore, hasChanges := page.Height, page.HasMore, len(page.Changes) > 0
			if next.After = page.Position; !yield(page, nil) {
				return
			}
			if !hasMore {
				waiter.waitForChange(ctx, height, hasChanges)
			}
		}
	}
}
