// Package nodehash computes the hashes of new nodes in batches.
//
// The shape of a tree depends on no hash. So a builder links its nodes first and lists their hashes as jobs, which a
// Scheduler then runs level by level: the jobs of one level are independent, and fill the lanes of the CPU.
package nodehash

import (
	"cmp"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Level orders jobs: a job's level exceeds those of its children. It is 0 for a hash that needs no job.
type Level int32

// Operand is the digest of a child, whose hash may be pending.
type Operand struct {
	Hash *trie.Hash
	trie.Aggregate
	Level Level
}

// Subtree is a subtree whose hashes may be pending. All else in it is final. The zero value is the empty subtree.
type Subtree struct {
	node.Reference
	Level Level
}

// innerJob is the hash of an inner node or of a branch.
type innerJob struct {
	output *trie.Hash
	hashes [2]*trie.Hash
	// key starts with the node's prefix.
	key        []byte
	bit        int
	aggregates [2]trie.Aggregate
}

// levelJobs has the jobs of one level, and the stubs that then copy the hash of their leaf.
type levelJobs struct {
	inners []innerJob
	stubs  []*node.Stub
}

// Scheduler collects the jobs of one tree at a time. The memory of each job must stay valid until Flush returns.
// The zero value is ready for use.
type Scheduler struct {
	levels []levelJobs
	// The levels from levelCount on are empty.
	levelCount Level
	scratch    []trie.Hash
	jobCount   int
	queues     messageQueues
}

// CountJobs returns the number of jobs since the last Flush.
func (s *Scheduler) CountJobs() int { return s.jobCount }

// TakeScratch returns memory for a hash that no node stores. It is valid until the first call after Flush.
func (s *Scheduler) TakeScratch() *trie.Hash {
	if len(s.scratch) == cap(s.scratch) {
		s.scratch = make([]trie.Hash, 0, 2*len(s.scratch)+64) // The earlier jobs keep the former array.
	}
	s.scratch = s.scratch[:len(s.scratch)+1]
	return &s.scratch[len(s.scratch)-1]
}

// AddEntry schedules the hash of an entry, and returns its level.
func (s *Scheduler) AddEntry(output *trie.Hash, key []byte, value trie.Value) Level {
	s.jobCount++
	s.queues.addEntry(output, key, value)
	return 1
}

func (s *Scheduler) getJobs(level Level) *levelJobs {
	if level >= s.levelCount {
		s.addLevels(level)
	}
	return &s.levels[level]
}

//go:noinline
func (s *Scheduler) addLevels(level Level) {
	s.levelCount = level + 1
	s.levels = append(s.levels, make([]levelJobs, max(0, int(s.levelCount)-len(s.levels)))...)
}

// addJob returns the job whose fields the caller sets one by one, as fragment.Changes.Add does and for its reason.
func (s *Scheduler) addJob(level Level) *innerJob {
	jobs := s.getJobs(level)
	jobs.inners = slices.Grow(jobs.inners, 1)[:len(jobs.inners)+1]
	s.jobCount++
	return &jobs.inners[len(jobs.inners)-1]
}

// AddInner schedules the hash of the node that splits at bit, and returns its level. key starts with the node's prefix.
func (s *Scheduler) AddInner(output *trie.Hash, key []byte, bit int, left, right *Operand) Level {
	level := max(left.Level, right.Level) + 1
	job := s.addJob(level)
	job.output = output
	job.key = key
	job.bit = bit
	job.hashes[0] = left.Hash
	job.hashes[1] = right.Hash
	job.aggregates[0] = trie.Aggregate{Count: left.Count, Sum: left.Sum}
	job.aggregates[1] = trie.Aggregate{Count: right.Count, Sum: right.Sum}
	return level
}

// InitializeInner makes inner the node that splits at bit, and schedules its hash. key starts with the node's prefix. side is
// the index of child.
func (s *Scheduler) InitializeInner(inner *node.Inner, key []byte, bit, side int, child, sibling Subtree) Subtree {
	level := max(child.Level, sibling.Level) + 1
	side &= 1
	job := s.addJob(level)
	job.output = &inner.Hash
	job.key = key
	job.bit = bit
	childHeader, siblingHeader := child.GetHeader(), sibling.GetHeader()
	childAggregate := trie.Aggregate{Count: childHeader.GetCount(), Sum: childHeader.Sum}
	siblingAggregate := trie.Aggregate{Count: siblingHeader.GetCount(), Sum: siblingHeader.Sum}
	job.hashes[side] = &childHeader.Hash
	job.hashes[side^1] = &siblingHeader.Hash
	job.aggregates[side] = childAggregate
	job.aggregates[side^1] = siblingAggregate
	inner.Sum = childAggregate.Sum + siblingAggregate.Sum
	inner.Bit = uint16(bit)
	inner.SetCount(childAggregate.Count + siblingAggregate.Count)
	inner.Children[side].Initialize(child.Reference)
	inner.Children[side^1].Initialize(sibling.Reference)
	return Subtree{node.NewReference(&inner.Header, node.InnerType), level}
}

// AddStub schedules the copy of the hash of stub's whole or pruned leaf, which has this level, to stub.
func (s *Scheduler) AddStub(stub *node.Stub, level Level) {
	jobs := s.getJobs(level)
	jobs.stubs = append(jobs.stubs, stub)
}

// Flush runs all jobs, which belong to a tree of this kind.
func (s *Scheduler) Flush(kind trie.Kind) {
	s.queues.flush()
	for level := range s.levelCount {
		jobs := &s.levels[level]
		s.queues.addInners(kind, jobs.inners)
		s.queues.flush()
		for _, stub := range jobs.stubs {
			CopyHash(&stub.Hash, &cmp.Or(stub.Subtree.Load(), stub.Pruned.Load()).GetHeader().Hash)
		}
		jobs.inners = jobs.inners[:0]
		jobs.stubs = jobs.stubs[:0]
	}
	s.levelCount = 0
	s.scratch = s.scratch[:0]
	s.jobCount = 0
}

// CopyHash copies source to target. An assignment of arrays that may overlap would call memmove.
func CopyHash(target, source *trie.Hash) {
	const half = trie.HashBytes / 2
	*(*[half]byte)(target[:half]) = [half]byte(source[:half])
	*(*[half]byte)(target[half:]) = [half]byte(source[half:])
}
