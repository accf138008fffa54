package nodetrie_test

import (
	"encoding/binary"
	"flag"
	"math/bits"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var (
	treeBytes = flag.Int("tree-bytes", 100<<20, "length of the keys and values of a benchmark's tree")
	isSparse  = flag.Bool("sparse", true, "make fragments of short entries sparse")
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

// benchmarkTree is one tree that keeps one older snapshot.
type benchmarkTree struct {
	memory  *nodetrie.Memory
	writer  *nodetrie.Writer
	latest  nodetrie.Result
	version uint32

	nodeTime     time.Duration
	retiredBytes int64
}

func (t *benchmarkTree) commit(b *testing.B, changes []nodetrie.Change) {
	measureCPUTime(b, &t.nodeTime, func() (err error) {
		t.retiredBytes += t.memory.Free(t.latest.Retired.Blocks)
		t.version++
		t.latest, err = t.writer.Commit(t.latest.Root, changes, t.version, nil)
		return err
	})
}

// BenchmarkCommit makes each commit of a pattern, and reports its CPU time. One iteration
// is 400,000 changes, or fewer large or single ones. BenchmarkExecute of package state has the blocks of a workload.
func BenchmarkCommit(b *testing.B) {
	for _, p := range patterns {
		b.Run(p.name, func(b *testing.B) {
			memory := nodetrie.NewMemory(16 << 30)
			tree := benchmarkTree{memory: memory, writer: nodetrie.NewWriter(memory, nodetrie.Options{Limits: node.GetDefaultLimits(), AllowsSparse: *isSparse})}
			entryCount := *treeBytes / (benchmarkKeyBytes + p.valueBytes)
			changes, parts := make([]nodetrie.Change, entryCount), p.newParts(0)
			for number := range changes {
				changes[number] = p.newChange(number, false, parts)
			}
			for group := range slices.Chunk(changes, 50_000) {
				tree.commit(b, group)
			}
			tree.commit(b, nil)
			tree.retiredBytes = 0
			tree.nodeTime = 0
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
					tree.commit(b, changes)
				}
			}
			b.ReportMetric(float64(tree.nodeTime)/float64(index), "node-ns/change")
			b.ReportMetric(float64(tree.retiredBytes)/float64(index), "retired-B/change")
			b.ReportMetric(float64(memory.GetUsedBytes())/float64(memory.GetTotalBytes()), "used/total")
		})
	}
}
