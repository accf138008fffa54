package nodestore

import (
	"fmt"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/prover"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Prover is a prover.Prover of this engine's snapshots. The zero value is ready for Reset, and must not be copied afterwards.
type Prover struct {
	prover.Prover
	// YieldsToCommits makes the proof fail with ErrExpired before its next batch of disk reads, once the next commit lacks
	// memory, and its snapshot has expired or it has kept many evicted leaves for several commits. Only the disk makes a proof slow, and nothing can be freed while its snapshot is pinned.
	YieldsToCommits bool
	// IsLarge denies the proof the priority of queries at the disk. Reset reads both of these fields.
	IsLarge bool
	// MaxUncachedBytes, unless 0, makes a call fail with ErrUncached before the entries that the proof keeps outside the cache exceed it.
	// Unlike MaxLoadBytes, it counts neither a leaf that the cache takes nor the rest of a leaf of which only a path is kept.
	MaxUncachedBytes int
	uncachedBytes    atomic.Int64
	proven           provenSnapshot
	// startVersion is that of the latest snapshot at the last Reset.
	startVersion uint32
}

// reserveUncached counts the private ones of loads. It is safe for concurrent use.
func (p *Prover) reserveUncached(loads []leafLoad) error {
	var byteCount int64
	for _, load := range loads {
		if leafBytes := int64(load.stub.ByteCount); load.isPrivate && load.pruned != nil {
			byteCount += min(estimatePathBytes(load.stub), leafBytes)
		} else if load.isPrivate {
			byteCount += leafBytes
		}
	}
	if totalBytes := p.uncachedBytes.Add(byteCount); p.MaxUncachedBytes != 0 && totalBytes > int64(p.MaxUncachedBytes) {
		return fmt.Errorf("%w: it needs at least %d bytes outside the cache, expected at most %d", engine.ErrUncached, totalBytes, p.MaxUncachedBytes)
	}
	return nil
}

// Reset starts a new proof. Call Reset(nil) before a prover is pooled, so that it retains no leaves.
// The keys and values of the previous proof become invalid.
func (p *Prover) Reset(snapshot *Snapshot) {
	p.Prover.Reset(nil)
	for _, used := range p.proven.sources {
		used.release()
	}
	clear(p.proven.sources)
	p.uncachedBytes.Store(0)
	purpose := queryRead
	if p.IsLarge {
		purpose = lookupRead
	}
	if p.proven = (provenSnapshot{p, snapshot, purpose, p.YieldsToCommits, p.proven.sources[:0]}); snapshot != nil {
		p.startVersion = snapshot.store.Latest().version
		p.Prover.Reset(&p.proven)
	}
}

// provenSnapshot is a prover.Snapshot that keeps the sources of one proof, and with them the leaves that were not cached.
type provenSnapshot struct {
	prover          *Prover
	snapshot        *Snapshot
	purpose         readPurpose
	yieldsToCommits bool
	sources         []*source
}

func (p *provenSnapshot) GetQueryTree(name string) prover.Tree {
	reader, source := Tree{snapshot: p.snapshot, state: p.snapshot.trees[name], purpose: p.purpose}.open()
	source.reusesMemory, source.yieldsToCommits = true, p.yieldsToCommits
	source.prover = p.prover
	p.sources = append(p.sources, source)
	return reader
}

func (p *provenSnapshot) GetDirectory() *trie.Directory { return p.snapshot.directory }
