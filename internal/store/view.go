package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// View is a checkpoint that stays readable until Close. It bypasses the page cache, retains disk
// space and almost no memory, and is safe for concurrent use.
type View struct {
	snapshot *Snapshot
	metadata []byte
}

// OpenView retains the last checkpoint.
func (s *Store) OpenView() (*View, error) {
	source, err := s.disk.openView()
	if err != nil {
		return nil, err
	}
	trees, metadata, err := s.disk.readState(source)
	view := &View{snapshot: newSnapshot(s, trees), metadata: metadata}
	if view.snapshot.view = source; err != nil {
		return nil, errors.Join(err, view.Close())
	}
	return view, nil
}

// Close releases the checkpoint. Later reads that need the disk return ErrClosed.
func (v *View) Close() error { return v.snapshot.store.disk.closeView(v.snapshot.view) }

// Root returns the state root.
func (v *View) Root() trie.Hash { return v.snapshot.Root() }

// Metadata returns the checkpoint's metadata, or nil if there is no checkpoint. It is read-only.
func (v *View) Metadata() []byte { return v.metadata }

// Snapshot returns the checkpoint's state, for a Prover. It is valid until Close.
func (v *View) Snapshot() *Snapshot { return v.snapshot }

// Tree returns the tree with this name, which is empty if it does not exist.
func (v *View) Tree(name string) Tree { return v.snapshot.Tree(name) }

// Verify recomputes every hash from the stored entries, in parallel. It returns ErrCorrupt unless
// they lead to Root.
func (v *View) Verify(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for name := range v.snapshot.trees {
		tree := v.Tree(name)
		subtrees, err := tree.listSubtrees(v.snapshot.store.chunkBytes)
		if err != nil {
			group.Go(func() error { return err })
		}
		for _, subtree := range subtrees {
			group.Go(func() error {
				if groupContext.Err() != nil {
					return nil
				}
				return tree.loadRange(buildTopPage(tree.kind, subtree), trie.Range{}, 0)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("verify checkpoint: %w", err)
	}
	return ctx.Err()
}
