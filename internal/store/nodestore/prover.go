package nodestore

import (
	"github.com/proofjoin/proofjoin/internal/store/prover"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Prover is a prover.Prover of this engine's snapshots. The zero value is ready for Reset, and must not be copied afterwards.
type Prover struct {
	prover.Prover
	proven provenSnapshot
}

// Reset starts a new proof. Call Reset(nil) before a prover is pooled, so that it retains no leaves.
// The keys and values of the previous proof become invalid.
func (p *Prover) Reset(snapshot *Snapshot) {
	p.Prover.Reset(nil)
	for _, used := range p.proven.sources {
		used.release()
	}
	clear(p.proven.sources)
	if p.proven = (provenSnapshot{snapshot, p.proven.sources[:0]}); snapshot != nil {
		p.Prover.Reset(&p.proven)
	}
}

// provenSnapshot is a prover.Snapshot that keeps the sources of one proof, and with them the leaves that were not cached.
type provenSnapshot struct {
	snapshot *Snapshot
	sources  []*source
}

func (p *provenSnapshot) GetQueryTree(name string) prover.Tree {
	reader, source := Tree{snapshot: p.snapshot, state: p.snapshot.trees[name], purpose: queryRead}.open()
	source.reusesMemory = true
	p.sources = append(p.sources, source)
	return reader
}

func (p *provenSnapshot) GetDirectory() *trie.Directory { return p.snapshot.directory }
