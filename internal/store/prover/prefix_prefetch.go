package prover

import (
	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// prefixPrefetch brings the path to the last key with a prefix into the CPU cache. Each of its misses waits for the one
// before it, so a scan advances it by one level between entries, where the wait costs nothing. It reads no disk.
type prefixPrefetch struct {
	// reference is the next node, or 0 at the end.
	reference node.Reference
	prefix    []byte
}

// PrefetchPrefix implements trie.PrefixPrefetcher. Keys often end with a time, and then the last are the likeliest.
func (p *Prover) PrefetchPrefix(name string, prefix []byte) {
	p.prefixPrefetch.reference = p.getTree(name).Root.Reference
	p.prefixPrefetch.prefix = append(p.prefixPrefetch.prefix[:0], prefix...)
}

// advance requires a reference other than 0.
func (f *prefixPrefetch) advance() {
	var lines [2]slab.Address
	switch current := f.reference; current.GetType() {
	case node.InnerType:
		inner := current.GetInner()
		side := getSide(f.prefix, int(inner.Bit), 1)
		f.reference = inner.Children[side&1].Load()
		lines[1] = slab.Address(inner.Children[^side&1].Load())
	case node.StubType:
		f.reference = current.GetStub().Subtree.Load()
		lines[1] = slab.Address(current) + cacheLineBytes
	default:
		fragment.Get(current).PrefetchDirectory()
		f.reference = 0
		return
	}
	lines[0] = slab.Address(f.reference)
	slab.PrefetchLines(lines[:])
}
