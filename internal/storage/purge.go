package storage

import "context"

// Purge removes from disk the values that keys of tree had before the last checkpoint.
func (s *Store) Purge(ctx context.Context, tree string, keys [][]byte) error {
	return s.disk.use(func() error {
		prefix := appendPageKey(nil, tree, 0, nil)
		return s.disk.database.Compact(ctx, prefix, appendPageKey(nil, tree, 0xffff, []byte{0xff}), true)
	})
}
