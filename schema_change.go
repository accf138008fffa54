package proofjoin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The first and the longest interval at which WaitForSchemaChange reads the schema.
const (
	minSchemaPollInterval = 100 * time.Millisecond
	maxSchemaPollInterval = 2 * time.Second
)

var (
	// ErrIndexNotReady is wrapped, beside ErrUnavailable, if a query needs an index or an embedded count
	// that a schema change is still building. The same query succeeds once that is finished.
	ErrIndexNotReady = errors.New("index not ready")
	// ErrNotUnique means that a schema change has finished, but left an index without "unique", because
	// two documents have the same values.
	ErrNotUnique = errors.New("uniqueness check failed")
	// ErrOutdatedRevision is wrapped, beside ErrInvalidRequest, if a schema was edited from another revision than the
	// current one. If that changes after the check, the write is rejected as "condition_failed".
	ErrOutdatedRevision = catalog.ErrOutdatedRevision
)

// SchemaChange is the verified state of the last schema change.
type SchemaChange struct {
	// Revision is the current one, which the next change must name.
	Revision string
	// Tasks lists the scans that remain, such as "build_index posts/by_time", the running ones first.
	// It is empty once the change is finished.
	Tasks []string
	// Violations describes each index that did not become unique, with two conflicting documents.
	Violations []string
}

func newSchemaChange(revision string, current *catalog.Catalog) SchemaChange {
	return SchemaChange{revision, catalog.DescribeTasks(current.ListTasks()), current.DescribeViolations()}
}

// WithRevision returns schemaJSON with this "revision", for a file that has none, such as one from version control.
// The caller states that the file has every change up to that revision.
func WithRevision(schemaJSON []byte, revision string) ([]byte, error) {
	parsed, err := schema.ParseProposed(schemaJSON)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return catalog.FormatFile(parsed, revision), nil
}

// FetchSchemaChange returns the state of the last schema change.
func (s *Session) FetchSchemaChange(ctx context.Context) (SchemaChange, error) {
	current, err := s.readNewestCatalog(ctx, 0)
	if err != nil {
		return SchemaChange{}, err
	}
	return newSchemaChange(current.GetRevision(s.client.trust.ClusterID), current), nil
}

// readNewestCatalog reads a root that has reached revisionHeight, because a revision may come from another session.
func (s *Session) readNewestCatalog(ctx context.Context, revisionHeight uint64) (*catalog.Catalog, error) {
	scope := s.newReadScope()
	scope.prefersNewest = true
	current, err := s.client.readCatalog(ctx, scope)
	if err != nil || current.RevisionHeight >= revisionHeight {
		return current, err
	}
	// The height is unverified, so it must not become the minimum of s.
	scope.session = s.client.NewSession()
	scope.session.raiseHeight(max(revisionHeight, s.Height()))
	if current, err = s.client.readCatalog(ctx, scope); err != nil {
		return nil, fmt.Errorf("read the schema at the revision's height %d: %w", revisionHeight, err)
	}
	s.raiseHeight(scope.session.Height())
	return current, nil
}

// PlanSchemaChange returns the state that SetSchema(schemaJSON) would start from, and changes nothing.
func (s *Session) PlanSchemaChange(ctx context.Context, schemaJSON []byte) (SchemaChange, error) {
	proposed, err := schema.ParseProposed(schemaJSON)
	if err != nil {
		return SchemaChange{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	clusterID := s.client.trust.ClusterID
	revisionHeight, _ := catalog.ParseRevisionHeight(proposed.Revision, clusterID) // Revise reports an invalid revision.
	current, err := s.readNewestCatalog(ctx, revisionHeight)
	if err != nil {
		return SchemaChange{}, err
	}
	next, err := current.Revise(proposed, clusterID, current.RevisionHeight+1)
	if err == nil {
		err = current.CheckNewEmbeddedRecords(next)
	}
	if err != nil {
		return SchemaChange{}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return newSchemaChange(current.GetRevision(clusterID), next), nil
}

// WaitForSchemaChange returns once no task of a schema change remains. It returns ErrNotUnique if the uniqueness check of any index
// has failed or was canceled, until that index is dropped or checked again. It first resolves each SetSchema of the session whose
// outcome is unknown. Only ctx limits the wait, and an error does not stop the change.
func (s *Session) WaitForSchemaChange(ctx context.Context) error {
	return s.waitForTasks(ctx, 0, 0)
}

// WaitForSchemaChangeSince is WaitForSchemaChange that reports only the checks of the changes after revision, and those of the last
// change in any case. Pass the revision that the schema was edited from.
func (s *Session) WaitForSchemaChangeSince(ctx context.Context, revision string) error {
	height, err := catalog.ParseRevisionHeight(revision, s.client.trust.ClusterID)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return s.waitForTasks(ctx, height, height+1)
}

// waitForTasks reads roots from revisionHeight on, and reports the checks of the revisions from minReportedHeight on.
func (s *Session) waitForTasks(ctx context.Context, revisionHeight, minReportedHeight uint64) error {
	if err := s.resolveSchemaWrites(ctx); err != nil {
		return err
	}
	for interval := minSchemaPollInterval; ; interval = min(2*interval, maxSchemaPollInterval) {
		current, err := s.readNewestCatalog(ctx, revisionHeight)
		if err != nil {
			return err
		}
		// A file that changed nothing started no revision, and its checks are those of the last one.
		minReportedHeight = min(minReportedHeight, current.RevisionHeight)
		if len(current.ListTasks()) == 0 {
			if violations := current.DescribeViolationsFrom(minReportedHeight); len(violations) > 0 {
				return fmt.Errorf("%w: %s", ErrNotUnique, strings.Join(violations, "; "))
			}
			return nil
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// resolveSchemaWrites waits until each SetSchema of the session has a result or has expired.
func (s *Session) resolveSchemaWrites(ctx context.Context) error {
	s.mutex.Lock()
	records := s.unresolved.list()
	s.mutex.Unlock()
	schemaTargets := hashTargets([]write.Operation{{Kind: write.SetSchema}})
	for _, record := range records {
		if !slices.Equal(record.Targets, schemaTargets) {
			continue
		}
		_, err := s.Resolve(ctx, record.getID())
		if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown && !errors.Is(err, ErrNotRetained) {
			return unknown.Cause
		}
	}
	return nil
}

// checkSchemaChange says why a SetSchema among operations is invalid. Its receipt would say only that it is.
func (s *Session) checkSchemaChange(ctx context.Context, operations []Operation) error {
	if len(operations) != 1 || operations[0].encoded.Kind != write.SetSchema {
		return nil
	}
	_, err := s.PlanSchemaChange(ctx, operations[0].encoded.Body)
	return err
}

// readCatalog returns the catalog under a root in scope. A proof omits the leaf of a schema that the client
// has, so it takes a second read if the leaf holds more than that.
func (c *Client) readCatalog(ctx context.Context, scope readScope) (*catalog.Catalog, error) {
	result, err := c.readSchema(ctx, scope)
	if err != nil {
		return nil, err
	}
	defer result.Release()
	state, err := lookupCatalogState(&result.workspace.proof)
	if err != nil {
		scope.needsCatalog = true
		return c.readCatalog(ctx, scope)
	}
	current, err := catalog.Decode(result.schema, state)
	if err != nil {
		return nil, fmt.Errorf("%w: the cluster's certified schema: %w", ErrUpgradeRequired, err)
	}
	return current, nil
}

func lookupCatalogState(proof *trie.Proof) ([]byte, error) {
	entries, err := proof.Lookup(nil, schema.Tree, [][]byte{[]byte(schema.TreeKey)}, 1<<catalog.StatePart)
	if err != nil {
		return nil, err
	}
	return entries[0].GetPart(catalog.StatePart), nil
}

// checkQuery calls validate with the schema of a root in scope, whose error does not depend on a replica's word.
func (c *Client) checkQuery(ctx context.Context, scope readScope, validate func(*schema.Schema) error) error {
	current, err := c.readCatalog(ctx, scope)
	if err != nil {
		return err
	}
	switch err := validate(current.Public); {
	case err == nil:
		return nil
	case validate(current.Declared) == nil:
		return fmt.Errorf("%w: %w: the query needs one of the tasks %q of a schema change", ErrUnavailable, ErrIndexNotReady, catalog.DescribeTasks(current.ListTasks()))
	default:
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
}
