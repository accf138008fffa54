package pagestore

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// walk visits the children of inner pages in key order, each after its own children. Unlike a scan,
// it marks no page in memory as used.
type walk struct {
	tree Tree
	// shouldLoad, unless nil, selects the children on disk that the walk reads.
	shouldLoad func(parent *page, index int) bool
	// visit, unless nil, receives a nil child if that is on disk only.
	visit func(parent *page, index int, child *page) error
	// budget is the number of visits after which the walk stops.
	budget int
}

func isInnerChild(parent *page, index int) bool {
	return parent.getSlot(index).childHeight >= minInnerHeight
}
func isAnyChild(*page, int) bool { return true }

// visitAll visits the pages that overlap r.
func (w *walk) visitAll(r trie.Range) error {
	w.budget = math.MaxInt
	_, err := w.visitRange(w.tree.top, r)
	return err
}

// visitRange visits the pages below p, which may be nil, that overlap r. It returns the start of the
// remaining range if the budget ends first.
func (w *walk) visitRange(p *page, r trie.Range) (rest []byte, err error) {
	if p == nil {
		return nil, nil
	}
	items := p.findSpan(r)
	var children [maxChildCount]*page
	var loads []childLoad
	for index := items.start; index < items.end; index++ {
		if children[index] = p.getResidentChild(index); children[index] == nil && w.shouldLoad != nil && w.shouldLoad(p, index) {
			loads = append(loads, childLoad{tree: w.tree, parent: p, index: index})
		} else if children[index] != nil && isInnerChild(p, index) {
			children[index].prefetch(-childLinkBytes, searchBytes)
		} else if children[index] != nil {
			children[index].prefetch(0, headerBytes)
		}
	}
	if err := loadChildren(loads); err != nil {
		return nil, err
	}
	for _, load := range loads {
		children[load.index] = load.child
	}
	for index := items.start; index < items.end; index++ {
		if w.budget <= 0 && index > items.start {
			return record.GetIDLabel(p.getKey(index)).AppendMinimum(nil), nil
		}
		if child := children[index]; child != nil && child.isInner() {
			if rest, err = w.visitRange(child, items.getChildRange(index)); rest != nil || err != nil {
				return rest, err
			}
		}
		if w.budget--; w.visit != nil {
			if err := w.visit(p, index, children[index]); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

// sweepStepCount is the number of children that a sweep visits in one snapshot. An older snapshot would
// retain every replaced page.
const sweepStepCount = 4096

// sweepPosition is where a walk over all trees continues.
type sweepPosition struct {
	treeName string
	start    []byte
	// finishedCount is the number of times that the walk has passed the last tree.
	finishedCount int
}

// countRevolutions returns the number of whole walks from earlier to p.
func (p sweepPosition) countRevolutions(earlier sweepPosition) int {
	if cmp.Or(strings.Compare(p.treeName, earlier.treeName), bytes.Compare(p.start, earlier.start)) < 0 {
		return p.finishedCount - earlier.finishedCount - 1
	}
	return p.finishedCount - earlier.finishedCount
}

// advanceSweep continues w on the latest snapshot for one step.
func (s *Store) advanceSweep(position *sweepPosition, w *walk) (err error) {
	latest, pin := s.pinLatest()
	defer pin.Release()
	w.budget = sweepStepCount
	for _, tree := range sortTrees(latest.trees) {
		if tree.name < position.treeName {
			continue
		}
		if tree.name > position.treeName {
			position.treeName, position.start = tree.name, nil
		}
		w.tree = s.getBackgroundTree(latest, tree.name)
		if position.start, err = w.visitRange(tree.top, trie.Range{Start: position.start}); position.start != nil || err != nil {
			return err
		}
	}
	*position = sweepPosition{finishedCount: position.finishedCount + 1}
	return nil
}

func (s *Store) getBackgroundTree(snapshot *Snapshot, name string) Tree {
	tree := snapshot.Tree(name)
	tree.readers, tree.caching = s.backgroundReaders, cacheBelowLimit
	return tree
}

// visitSubtrees starts visit in group for the range of each subtree, unless ctx has ended by then.
func visitSubtrees(ctx context.Context, group *errgroup.Group, subtrees []item, visit func(r trie.Range) error) {
	for _, subtree := range subtrees {
		group.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			return visit(record.GetIDRange(subtree.getKey()))
		})
	}
}
