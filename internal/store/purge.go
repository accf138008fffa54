package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// purgeStepTableCount is the number of tables that one compaction of a purge starts from. It bounds
// the free space that a purge needs, and the time for which it delays other compactions.
const purgeStepTableCount = 4

// Purge removes from disk every entry of trees, or of all trees if there are none, that the last
// checkpoint no longer holds. It first waits until the views that are open now are closed.
//
// It rewrites those trees whole. Their current keys would not be enough, because an overwritten
// entry, such as a former pin, may hold another copy of a deleted document.
func (s *Store) Purge(ctx context.Context, trees ...string) error {
	for _, view := range s.disk.listViews() {
		select {
		case <-view.closed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	prefixes := [][]byte{{pageKeyTag}}
	if len(trees) > 0 {
		prefixes = nil
	}
	for _, tree := range trees {
		prefixes = append(prefixes, appendTreePrefix(nil, tree))
	}
	for _, prefix := range prefixes {
		if err := s.disk.rewriteRange(ctx, trie.NewPrefixRange(prefix)); err != nil {
			return fmt.Errorf("purge: %w", err)
		}
	}
	return nil
}

// rewriteRange compacts r into new tables of the lowest level.
func (d *disk) rewriteRange(ctx context.Context, r trie.Range) error {
	// A page key never ends with two 0x00 bytes, so these keys can be deleted.
	getUnusedKey := func(key []byte) []byte { return append(slices.Clip(key), 0, 0) }
	bounds := [][]byte{getUnusedKey(r.Start)}
	err := d.use(func() error {
		levels, err := d.database.SSTables(pebble.WithKeyRangeFilter(r.Start, r.End))
		for _, table := range slices.Concat(levels...) {
			if bound := getUnusedKey(table.Smallest.UserKey); r.Contains(bound) {
				bounds = append(bounds, bound)
			}
		}
		return err
	})
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)
	for start := 0; start < len(bounds) && err == nil; start += purgeStepTableCount {
		next, end := min(start+purgeStepTableCount, len(bounds)), r.End
		if next < len(bounds) {
			end = bounds[next]
		}
		// A compaction does not rewrite a table that nothing above it overlaps, although the table may
		// hold old versions that a view retained. A deletion inside each table forces the rewrite.
		writer := tableWriter{disk: d}
		for _, bound := range bounds[start:next] {
			writer.add(pebble.InternalKeyKindDelete, bound, nil)
		}
		if err = d.ingestTables(&writer, nil); err == nil {
			err = d.use(func() error { return d.database.Compact(ctx, bounds[start], end, false) })
		}
	}
	return err
}
