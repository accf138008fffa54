package injector

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/tests/faults/history"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

// Only the variant has these indexes. The order of the first is that of "by_owner".
const builtIndexName, uniqueIndexName = "counted_by_owner", "unique_by_topic"

// defaultSchemaChangeTimeout only ends a run whose change is stuck. No promise limits that time.
const defaultSchemaChangeTimeout = 10 * time.Minute

// newVariant returns a schema that gives the same feeds as current from other trees: with two more indexes, one
// of them unique, without the embedded like count, and with other pins.
func newVariant(current *schema.Schema) (*schema.Schema, error) {
	definition := current.CopyDefinition()
	posts := &definition.Collections[slices.IndexFunc(definition.Collections, func(c schema.CollectionDefinition) bool { return c.Name == "posts" })]
	posts.Indexes = append(posts.Indexes,
		schema.IndexDefinition{Name: builtIndexName, Fields: []string{"owner", "created_at"}, Countable: true},
		schema.IndexDefinition{Name: uniqueIndexName, Fields: []string{"topic", "id"}, Unique: true})
	posts.Embedded = slices.DeleteFunc(posts.Embedded, func(e schema.EmbeddedDefinition) bool { return e.Name == "like_count" })
	posts.Pins.Paths = []schema.PinDefinition{{Path: "owner", PinLimit: 4}, {Path: "quote", PinLimit: 24}}
	return schema.Compile(definition)
}

// startSchemaChanges changes the schema to its variant and back, again and again, and returns as soon as the first change has
// started. finish ends that at the former schema, or at any stage once ctx has ended. The recorded feeds must be right throughout.
func (h *heavyClient) startSchemaChanges(ctx context.Context) (finish func() error, err error) {
	variant, err := newVariant(h.schema)
	if err != nil {
		return nil, err
	}
	if _, err := h.setSchema(ctx, variant.CopyDefinition()); err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		for traffic.Sleep(running, statusPollInterval) {
			_ = h.readBuiltIndex(ctx) // It fails in most stages of a change.
		}
		return nil
	})
	group.Go(func() error {
		for {
			err := h.changeSchema(ctx, variant)
			if err == nil { // A finished index must be usable.
				err = waitUntil(ctx, func() error { return h.readBuiltIndex(ctx) })
			}
			if err == nil {
				err = h.changeSchema(ctx, h.schema)
			}
			if err != nil || running.Err() != nil {
				return err
			}
		}
	})
	return func() error {
		stop()
		if err := group.Wait(); ctx.Err() == nil {
			return err
		}
		return nil
	}, nil
}

// setSchema sends definition with the current revision. A replica that lags can report an earlier one.
func (h *heavyClient) setSchema(ctx context.Context, definition schema.Definition) (proofjoin.Receipt, error) {
	for {
		if err := waitUntil(ctx, func() error {
			change, err := h.NewSession().FetchSchemaChange(ctx)
			definition.Revision = change.Revision
			return err
		}); err != nil {
			return proofjoin.Receipt{}, err
		}
		text, err := json.Marshal(definition)
		if err != nil {
			return proofjoin.Receipt{}, err
		}
		receipt, err := h.admin.tryWrite(ctx, proofjoin.SetSchema(text))
		rejection, isRejected := errors.AsType[*proofjoin.RejectedError](err)
		isOutdated := errors.Is(err, proofjoin.ErrOutdatedRevision) || isRejected && rejection.Reason == "condition_failed"
		if !isOutdated || !traffic.Sleep(ctx, heavyRetryDelay) {
			return receipt, err
		}
	}
}

// changeSchema returns once the change to next is finished.
func (h *heavyClient) changeSchema(ctx context.Context, next *schema.Schema) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(h.schemaChangeTimeout, defaultSchemaChangeTimeout))
	defer cancel()
	definition := next.CopyDefinition()
	if next == h.schema {
		definition.Drop = []string{"posts/" + builtIndexName, "posts/" + uniqueIndexName}
	}
	receipt, err := h.setSchema(ctx, definition)
	if err != nil {
		return fmt.Errorf("change the schema: %w", err)
	}
	for {
		session := h.NewSession()
		_, err := session.Resolve(ctx, receipt.ID) // It moves the session to the change's height.
		if err == nil {
			err = session.WaitForSchemaChange(ctx)
		}
		if err == nil || errors.Is(err, proofjoin.ErrNotUnique) || !traffic.Sleep(ctx, heavyRetryDelay) {
			return err
		}
	}
}

// readBuiltIndex records one answer with the first and the last posts of the variant's index and of "by_owner". It fails
// while the schema lacks that index, or has not finished it.
func (h *heavyClient) readBuiltIndex(ctx context.Context) error {
	query := proofjoin.From("profiles").Limit(1)
	indexes := []string{builtIndexName, "by_owner"}
	for _, index := range indexes {
		ascending := proofjoin.From("posts").UseIndex(index).OrderBy("owner", "created_at").Limit(50)
		query = query.Sibling(index+"_first", ascending).Sibling(index+"_last", ascending.Descending())
	}
	result, err := h.NewSession().Query(ctx, query.Build())
	if err != nil {
		return err
	}
	defer result.Release()
	hashIDs := func(index string) string {
		hash := fnv.New64a()
		for _, name := range []string{index + "_first", index + "_last"} {
			for row := range result.Sibling(name).All() {
				fmt.Fprintf(hash, "%q", row.GetString("id"))
			}
		}
		return fmt.Sprintf("%x", hash.Sum64())
	}
	h.recorder.Record(history.Event{IndexRead: &history.IndexRead{Time: h.recorder.Now(), Height: result.Height, Built: hashIDs(indexes[0]), Existing: hashIDs(indexes[1])}})
	return nil
}
