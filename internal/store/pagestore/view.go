package pagestore

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// View is a checkpoint that stays readable until Close. It bypasses the page cache, retains disk
// space and almost no memory, and is safe for concurrent use.
type View struct {
	snapshot *Snapshot
	metadata []byte
	// pages keeps alive the upper pages, which the view caches. Its keys are of type *page.
	pages     sync.Map
	closed    chan struct{}
	closeOnce func()
}

// OpenView retains the last checkpoint.
func (s *Store) OpenView() (*View, error) {
	if s.background.Err() != nil {
		return nil, ErrClosed
	}
	state, release := s.segments.Retain()
	trees, metadata, err := decodeState(state, childForm)
	view := &View{snapshot: newSnapshot(s, trees), metadata: metadata, closed: make(chan struct{})}
	view.snapshot.view, view.closeOnce = view, sync.OnceFunc(func() {
		close(view.closed)
		s.views.Delete(view)
		release()
	})
	if s.views.Store(view, nil); err != nil {
		return nil, errors.Join(err, view.Close())
	}
	return view, nil
}

func (s *Store) listViews() (views []*View) {
	for view := range s.views.Range {
		views = append(views, view.(*View))
	}
	return views
}

// Close releases the checkpoint. Later reads that need the disk return ErrClosed.
func (v *View) Close() error {
	v.closeOnce()
	return nil
}

func (v *View) isClosed() bool {
	select {
	case <-v.closed:
		return true
	default:
		return false
	}
}

// retainPage caches the child of load if it is one of the few pages above more than a chunk.
func (v *View) retainPage(load *childLoad) bool {
	isUpper := load.child.isInner() && decodeSummary(load.parent.getValue(load.index)).byteCount > v.snapshot.store.options.ChunkBytes
	if !isUpper || !load.parent.attachChild(load.index, load.source, load.child) {
		return false
	}
	v.pages.Store(load.child, nil)
	return true
}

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
		subtrees, err := tree.listSubtrees(v.snapshot.store.options.ChunkBytes)
		if err != nil {
			group.Go(func() error { return err })
		}
		visitSubtrees(groupContext, group, subtrees, func(r trie.Range) error {
			return tree.Scan(r, false, func([]byte, trie.Value) bool { return true })
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("verify checkpoint: %w", err)
	}
	return ctx.Err()
}

// VerifySegments returns ErrCorrupt if a record of a sealed segment has a wrong checksum. Unlike View.Verify,
// it covers the dead records, which the cleaner reads too. No checkpoint may run meanwhile.
func (s *Store) VerifySegments(ctx context.Context) error {
	return engine.VerifySegments(ctx, s.segments)
}
