package nodetrie_test

import (
	"encoding/binary"
	"flag"
	"math/bits"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/store/pagestore"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var (
	treeBytes    = flag.Int("tree-bytes", 100<<20, "length of the keys and values of a benchmark's tree")
	isSparse     = flag.Bool("sparse", true, "make fragments of short entries sparse")
	runsBaseline = flag.Bool("baseline", true, "also commit each block to pagestore")
)

const benchmarkKeyBytes = 32

// pattern is a sequence of commits to a tree that starts with the entries from 0 to entryCount, exclusive.
type pattern struct {
	name                    string
	valueBytes, changeCount int
	// isScattered orders the entries at random, and not by number.
	isScattered bool
	// getChange returns the entry that the change with this index puts or deletes.
	getChange func(index, entryCount int) (number int, isDeleted bool)
}

func insertNext(index, entryCount int) (int, bool)  { return entryCount + index, false }
func replaceNext(index, entryCount int) (int, bool) { return index % entryCount, false }

// slideWindow alternates between commits of insertions and commits of deletions, of length changes each.
func slideWindow(length int) func(index, entryCount int) (int, bool) {
	return func(index, entryCount int) (int, bool) {
		number := index/(2*length)*length + index%length
		if index/length%2 == 0 {
			return number, true
		}
		return entryCount + number, false
	}
}

var patterns = []pattern{
	{"append", 8, 4000, false, insertNext},
	{"sliding-window", 8, 8000, false, slideWindow(4000)},
	{"uniform-insertion", 8, 4000, true, insertNext},
	{"uniform-replacement", 300, 4000, true, replaceNext},
	{"mass-deletion", 8, 100_000, true, func(index, _ int) (int, bool) { return index, true }},
	{"one-change", 8, 1, true, insertNext},
	{"large-values", 20 << 10, 500, true, replaceNext},
}

func (p *pattern) newChange(number int, isDeleted bool, parts []trie.Part) nodetrie.Change {
	rank := uint64(number)
	if p.isScattered {
		rank = bits.RotateLeft64(rank*0x9e3779b97f4a7c15, 31) * 0xbf58476d1ce4e5b9
	}
	return nodetrie.Change{Key: binary.BigEndian.AppendUint64(make([]byte, 0, benchmarkKeyBytes), rank)[:benchmarkKeyBytes], Parts: parts, IsDeleted: isDeleted}
}

func (p *pattern) newParts(seed int) []trie.Part {
	return []trie.Part{trie.NewPart(binary.BigEndian.AppendUint64(make([]byte, p.valueBytes-8), uint64(seed)))}
}

// measureCPUTime adds the CPU time that the process takes for action to total.
func measureCPUTime(b *testing.B, total *time.Duration, action func() error) {
	getTime := func() time.Duration {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	start := getTime()
	if err := action(); err != nil {
		b.Fatal(err)
	}
	*total += getTime() - start
}

// benchmarkTrees is one tree in both engines. Each keeps one older snapshot.
type benchmarkTrees struct {
	memory  *nodetrie.Memory
	writer  *nodetrie.Writer
	latest  nodetrie.Result
	version uint32
	pages   *pagestore.Store

	nodeTime, pageTime time.Duration
	retiredBytes       int64
}

func (t *benchmarkTrees) commit(b *testing.B, changes []nodetrie.Change) {
	measureCPUTime(b, &t.nodeTime, func() (err error) {
		t.retiredBytes += t.memory.Free(t.latest.Retired.Blocks)
		t.version++
		t.latest, err = t.writer.Commit(t.latest.Root, changes, t.version, nil)
		return err
	})
	if !*runsBaseline {
		return
	}
	measureCPUTime(b, &t.pageTime, func() error {
		t.pages.ExpireBefore(t.pages.Latest())
		batch := t.pages.NewBatch()
		tree := batch.Tree("t", trie.Plain)
		for _, change := range changes {
			if change.IsDeleted {
				tree.Delete(change.Key)
			} else {
				tree.PutParts(change.Key, change.Parts)
			}
		}
		_, err := batch.Commit()
		return err
	})
	var roots []trie.TreeRoot
	if root := t.latest.Root; root.Reference != 0 {
		roots = append(roots, trie.TreeRoot{Name: "t", Digest: root.GetHeader().GetDigest()})
	}
	if actual, expected := trie.NewDirectory(roots).Root(), t.pages.Latest().Root(); actual != expected {
		b.Fatalf("root is %x, expected %x", actual, expected)
	}
}

// BenchmarkCommit makes each commit of a pattern in this package and in pagestore, and reports their CPU times. One iteration
// is 400,000 changes, or fewer large or single ones. BenchmarkExecute of package state has the blocks of a workload.
func BenchmarkCommit(b *testing.B) {
	for _, p := range patterns {
		b.Run(p.name, func(b *testing.B) {
			pages, err := pagestore.Open(b.TempDir(), engine.Options{CacheBytes: 16 << 30})
			if err != nil {
				b.Fatal(err)
			}
			defer pages.Close()
			memory := nodetrie.NewMemory(16 << 30)
			trees := benchmarkTrees{memory: memory, writer: nodetrie.NewWriter(memory, nodetrie.Options{Limits: node.GetDefaultLimits(), AllowsSparse: *isSparse}), pages: pages}
			entryCount := *treeBytes / (benchmarkKeyBytes + p.valueBytes)
			changes, parts := make([]nodetrie.Change, entryCount), p.newParts(0)
			for number := range changes {
				changes[number] = p.newChange(number, false, parts)
			}
			for group := range slices.Chunk(changes, 50_000) {
				trees.commit(b, group)
			}
			trees.commit(b, nil)
			trees.retiredBytes = 0
			trees.nodeTime, trees.pageTime = 0, 0
			changes = make([]nodetrie.Change, p.changeCount)
			index := 0
			for b.Loop() {
				for range min(400_000/p.changeCount, 2000, entryCount/p.changeCount*4) {
					parts = p.newParts(index + 1)
					for position := range changes {
						number, isDeleted := p.getChange(index, entryCount)
						changes[position] = p.newChange(number, isDeleted, parts)
						index++
					}
					trees.commit(b, changes)
				}
			}
			b.ReportMetric(float64(trees.nodeTime)/float64(index), "node-ns/change")
			b.ReportMetric(float64(trees.pageTime)/float64(index), "page-ns/change")
			b.ReportMetric(float64(trees.retiredBytes)/float64(index), "retired-B/change")
			b.ReportMetric(float64(memory.GetUsedBytes())/float64(memory.GetTotalBytes()), "used/total")
		})
	}
}
