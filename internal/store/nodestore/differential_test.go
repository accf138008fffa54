package nodestore

import (
	"bytes"
	"errors"
	"flag"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/pagestore"
	"github.com/proofjoin/proofjoin/internal/store/storetest"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// pair is a store of each engine, with the same content.
type pair struct {
	generator
	t                        *testing.T
	nodes                    *Store
	pages                    *pagestore.Store
	nodeOptions, pageOptions engine.Options
	// history has the snapshots that have not expired, oldest first. savedIndex is the first that a checkpoint may take.
	history    []pairVersion
	savedIndex int
	saved      storetest.Model
}

type pairVersion struct {
	nodes    *Snapshot
	pages    *pagestore.Snapshot
	expected storetest.Model
}

// teeTree makes each change to a tree of either engine.
type teeTree [2]storetest.BatchTree

func (t teeTree) Put(key []byte, value trie.Value) {
	t[0].Put(key, value)
	t[1].Put(key, value)
}

func (t teeTree) PutParts(key []byte, parts []trie.Part) {
	t[0].PutParts(key, parts)
	t[1].PutParts(key, parts)
}

func (t teeTree) Delete(key []byte) {
	t[0].Delete(key)
	t[1].Delete(key)
}

func (t teeTree) DeleteRange(r trie.Range) error {
	return errors.Join(t[0].DeleteRange(r), t[1].DeleteRange(r))
}

func (p *pair) open() {
	var err error
	p.nodes = openStore(p.t, p.nodeOptions)
	p.pages, err = pagestore.Open("store", p.pageOptions)
	requireNoError(p.t, err)
	p.history = []pairVersion{{p.nodes.Latest(), p.pages.Latest(), p.saved}}
	p.savedIndex = 0
	if !bytes.Equal(p.nodes.Metadata(), p.pages.Metadata()) {
		p.t.Fatalf("metadata is %x, expected %x", p.nodes.Metadata(), p.pages.Metadata())
	}
	p.compare(p.history[0])
}

func (p *pair) close() {
	checkAccounting(p.t, p.nodes)
	requireNoError(p.t, errors.Join(p.nodes.Close(), p.pages.Close()))
}

func (p *pair) commit() {
	next := pairVersion{expected: p.history[len(p.history)-1].expected.Clone()}
	nodeBatch, pageBatch := p.nodes.NewBatch(), p.pages.NewBatch()
	p.ApplyChanges(p.t, next.expected, func(name string, kind trie.Kind) storetest.BatchTree {
		return teeTree{nodeBatch.Tree(name, kind), pageBatch.Tree(name, kind)}
	})
	var err error
	next.nodes, err = nodeBatch.Commit()
	requireNoError(p.t, err)
	next.pages, err = pageBatch.Commit()
	requireNoError(p.t, err)
	p.history = append(p.history, next)
}

// compare requires the same root, results and proofs of both engines, and of the reference implementation.
func (p *pair) compare(version pairVersion) {
	p.t.Helper()
	if version.nodes.Root() != version.pages.Root() || !slices.Equal(version.nodes.ListTrees(), version.pages.ListTrees()) {
		p.t.Fatalf("root is %x with %v, expected %x with %v", version.nodes.Root(), version.nodes.ListTrees(), version.pages.Root(), version.pages.ListTrees())
	}
	p.checkSnapshot(p.t, version.nodes, version.expected)
	var nodeProver Prover
	var pageProver pagestore.Prover
	nodeProver.PacksBodies = p.IntN(2) == 0
	pageProver.PacksBodies = nodeProver.PacksBodies
	nodeProver.Reset(version.nodes)
	pageProver.Reset(version.pages)
	seed := p.Uint64()
	if actual, expected := storetest.RunReads(p.t, &nodeProver, seed), storetest.RunReads(p.t, &pageProver, seed); !slices.EqualFunc(actual, expected, bytes.Equal) {
		p.t.Fatalf("reads of seed %d returned %x, expected %x", seed, actual, expected)
	}
	actual, err := nodeProver.AppendProof(nil)
	requireNoError(p.t, err)
	expected, err := pageProver.AppendProof(nil)
	if requireNoError(p.t, err); !bytes.Equal(actual, expected) {
		p.t.Fatalf("proof of seed %d is\n%x, expected\n%x", seed, actual, expected)
	}
	for index := range version.expected {
		name := storetest.GetTreeName(index)
		if actual, expected := nodeProver.GetTreeSpan(name), pageProver.GetTreeSpan(name); actual != expected {
			p.t.Fatalf("span of tree %q is %+v, expected %+v", name, actual, expected)
		}
	}
}

func (p *pair) checkpoint() {
	p.savedIndex = max(p.savedIndex, len(p.history)-1-p.IntN(3))
	version, metadata := p.history[p.savedIndex], []byte{byte(p.Uint32())}
	requireNoError(p.t, errors.Join(p.nodes.Checkpoint(version.nodes, metadata), p.pages.Checkpoint(version.pages, metadata)))
	p.saved = version.expected
}

func (p *pair) expire() {
	count := p.IntN(len(p.history))
	p.history = p.history[count:]
	p.savedIndex = max(p.savedIndex-count, 0)
	p.nodes.ExpireBefore(p.history[0].nodes)
	p.nodes.recycler.recycleExpired(0)
	p.nodes.cleaner.releaseExpired()
}

// crash restarts from what a power loss leaves of the node store.
func (p *pair) crash() {
	disk := p.nodeOptions.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: p.IntN(2) * 50, RNG: p.Rand})
	p.close()
	p.nodeOptions = p.drawOptions()
	p.nodeOptions.FS = disk
	if p.IntN(2) == 0 { // The node store migrates the files of the page store instead.
		p.nodeOptions.FS = vfs.NewCrashableMem()
		_, err := vfs.Clone(p.pageOptions.FS, p.nodeOptions.FS, "store", "store", vfs.CloneSync)
		requireNoError(p.t, err)
		root, err := p.nodeOptions.FS.OpenDir("")
		requireNoError(p.t, err)
		requireNoError(p.t, errors.Join(root.Sync(), root.Close()))
	}
	p.open()
	if p.IntN(2) == 0 {
		requireNoError(p.t, p.nodes.Preload(p.t.Context()))
	}
}

type chunkSource interface {
	Manifest() ([]byte, error)
	AppendChunk(destination, request []byte) ([]byte, error)
}

// transfer replaces both stores by imports of their last checkpoint. Either engine may supply the manifest and each chunk.
func (p *pair) transfer() {
	nodeView := openView(p.t, p.nodes)
	pageView, err := p.pages.OpenView()
	requireNoError(p.t, err)
	p.commit()
	p.cleanSegments(p.t, p.nodes, 1)
	requireNoError(p.t, errors.Join(p.nodes.Checkpoint(p.nodes.Latest(), nil), nodeView.Verify(p.t.Context())))
	p.expire()
	p.compare(pairVersion{nodeView.Snapshot(), pageView.Snapshot(), p.saved})

	sources := []chunkSource{nodeView, pageView}
	manifest, err := sources[p.IntN(2)].Manifest()
	requireNoError(p.t, err)
	requests, err := transfer.ListChunkRequests(nodeView.Root(), manifest)
	requireNoError(p.t, err)
	p.nodeOptions = p.drawOptions()
	p.pageOptions.FS = vfs.NewMem()
	nodeImporter, err := NewImporter("store", p.nodeOptions, nodeView.Root(), manifest)
	requireNoError(p.t, err)
	pageImporter, err := pagestore.NewImporter("store", p.pageOptions, nodeView.Root(), manifest)
	requireNoError(p.t, err)
	for _, index := range p.Perm(len(requests)) {
		chunk, err := nodeView.AppendChunk(nil, requests[index])
		requireNoError(p.t, err)
		expected, err := pageView.AppendChunk(nil, requests[index])
		if requireNoError(p.t, err); !bytes.Equal(chunk, expected) {
			p.t.Fatalf("chunk %d is\n%x, expected\n%x", index, chunk, expected)
		}
		requireNoError(p.t, errors.Join(nodeImporter.AddChunk(index, chunk), pageImporter.AddChunk(index, chunk)))
	}
	requireNoError(p.t, errors.Join(nodeImporter.Finish(nil), nodeImporter.Close(), pageImporter.Finish(nil), pageImporter.Close()))
	p.close()
	p.open()
}

// TestEnginesAgree mixes commits, checkpoints of older snapshots, evictions, cleaning, expiry, crashes and transfers, and reads old
// snapshots. Every limit and schedule must give the roots, results, proofs and chunks of the page store.
func TestEnginesAgree(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, g generator) {
		p := &pair{generator: g, t: t, nodeOptions: g.drawOptions(), saved: storetest.NewModel()}
		p.pageOptions = engine.Options{FS: vfs.NewMem(), ChunkBytes: []uint64{1, 5000}[g.IntN(2)], SegmentBytes: 1 << 20}
		p.open()
		for range 50 {
			if p.commit(); g.IntN(3) == 0 {
				p.checkpoint()
			}
			if g.IntN(4) == 0 {
				requireNoError(t, evictLeaves(t.Context(), p.nodes, int64(g.IntN(2)*g.IntN(50<<10))))
			}
			if g.IntN(5) == 0 {
				g.cleanSegments(t, p.nodes, 1+g.IntN(3))
			}
			if g.IntN(4) == 0 {
				p.expire()
			}
			p.compare(p.history[len(p.history)-1-g.IntN(2)*g.IntN(len(p.history))])
			switch g.IntN(30) {
			case 0, 1:
				p.crash()
			case 2:
				p.transfer()
			}
		}
		checkDisk(t, p.nodes)
		p.close()
	})
}

var seedCount = flag.Uint64("seeds", 24, "the number of seeds of TestEnginesAgree")
