package proofjoin

import (
	"context"
	"errors"
	"fmt"
	"maps"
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
)

// SchemaChange is the verified state of the last schema change.
type SchemaChange struct {
	// Tasks lists the scans that remain, such as "build_index posts/by_time", the running ones first.
	// It is empty once the change is finished.
	Tasks []string
	// Violations describes each index that did not become unique, with two conflicting documents.
	Violations []string
}

func newSchemaChange(current *catalog.Catalog) SchemaChange {
	return SchemaChange{catalog.DescribeTasks(current.ListTasks()), current.DescribeViolations()}
}

// FetchSchemaChange returns the state of the last schema change.
func (s *Session) FetchSchemaChange(ctx context.Context) (SchemaChange, error) {
	requests, reported := s.copyUniqueRequests(), map[string]WriteID{}
	current, err := s.readNewestCatalog(ctx)
	if err != nil {
		return SchemaChange{}, err
	}
	for _, violation := range current.Violations {
		name := violation.Collection + "/" + violation.Index
		reported[name] = requests[name]
	}
	s.removeUniqueRequests(reported)
	return newSchemaChange(current), nil
}

func (s *Session) readNewestCatalog(ctx context.Context) (*catalog.Catalog, error) {
	scope := s.newReadScope()
	scope.prefersNewest = true
	return s.client.readCatalog(ctx, scope)
}

// PlanSchemaChange returns the state that SetSchema(schemaJSON) would start from, and changes nothing.
func (s *Session) PlanSchemaChange(ctx context.Context, schemaJSON []byte) (SchemaChange, error) {
	_, next, err := s.planCatalog(ctx, schemaJSON)
	if err != nil {
		return SchemaChange{}, err
	}
	return newSchemaChange(next), nil
}

// planCatalog returns the catalogs before and after SetSchema(schemaJSON).
func (s *Session) planCatalog(ctx context.Context, schemaJSON []byte) (current, next *catalog.Catalog, err error) {
	if current, err = s.client.readCatalog(ctx, s.newReadScope()); err != nil {
		return nil, nil, err
	}
	proposed, err := schema.Parse(schemaJSON)
	if err == nil {
		next, err = current.Change(proposed)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return current, next, nil
}

// WaitForSchemaChange returns once no task of a schema change remains, with ErrNotUnique if the change has
// violations, or a uniqueness check that it has seen leaves no unique index. The first wait after a SetSchema of this
// Session also requires the unique indexes which that declared, whatever other changes have followed.
// It first resolves such a write whose outcome is unknown. Only ctx limits the wait, and an error does not stop the change.
func (s *Session) WaitForSchemaChange(ctx context.Context) error {
	if err := s.resolveSchemaWrites(ctx); err != nil {
		return err
	}
	// A later change clears the violations, so only the final schema shows the outcome of these checks.
	checkedIndexes, requests := map[string]bool{}, s.copyUniqueRequests()
	for name := range requests {
		checkedIndexes[name] = true
	}
	for interval := minSchemaPollInterval; ; interval = min(2*interval, maxSchemaPollInterval) {
		current, err := s.readNewestCatalog(ctx)
		if err != nil {
			return err
		}
		for _, violation := range current.Violations {
			checkedIndexes[violation.Collection+"/"+violation.Index] = true
		}
		for _, task := range current.ListTasks() {
			if task.Kind == catalog.CheckUnique {
				checkedIndexes[task.Collection+"/"+task.Name] = true
			}
		}
		if len(current.ListTasks()) == 0 {
			s.removeUniqueRequests(requests)
			return checkUniqueIndexes(current, checkedIndexes)
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkUniqueIndexes requires that finished has no violation, and a unique index for each key of names, which it consumes.
func checkUniqueIndexes(finished *catalog.Catalog, names map[string]bool) error {
	if len(finished.Violations) > 0 {
		return fmt.Errorf("%w: %s", ErrNotUnique, strings.Join(finished.DescribeViolations(), "; "))
	}
	isUnique := getIndexUniqueness(finished.Declared)
	maps.DeleteFunc(names, func(name string, _ bool) bool { return isUnique[name] })
	if len(names) > 0 {
		return fmt.Errorf("%w: the indexes %q are not unique; a later change has canceled their check or cleared its report", ErrNotUnique, slices.Sorted(maps.Keys(names)))
	}
	return nil
}

// checkSchemaChange says why a SetSchema among operations is invalid. Its receipt would say only that it is.
// The result is nil for other operations.
func (s *Session) checkSchemaChange(ctx context.Context, operations []Operation) (*schemaWrite, error) {
	if len(operations) != 1 || operations[0].encoded.Kind != write.SetSchema {
		return nil, nil
	}
	current, next, err := s.planCatalog(ctx, operations[0].encoded.Body)
	if err != nil {
		return nil, err
	}
	return &schemaWrite{previous: getIndexUniqueness(current.Declared), proposed: getIndexUniqueness(next.Declared)}, nil
}

// parsePublicSchema returns the schema that proofs hold while text is declared and no change is running.
func parsePublicSchema(text []byte) (*schema.Schema, error) {
	declared, err := schema.Parse(text)
	if err != nil {
		return nil, err
	}
	finished, err := catalog.New(declared)
	if err != nil {
		return nil, err
	}
	return finished.Public, nil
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
		return fmt.Errorf("%w: %w: the query needs one of the tasks %q of a schema change", ErrUnavailable, ErrIndexNotReady, newSchemaChange(current).Tasks)
	default:
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
}
