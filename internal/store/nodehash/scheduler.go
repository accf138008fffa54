// Package nodehash computes the hashes of new nodes in batches.
//
// The shape of a tree depends on no hash. So a builder links its nodes first and lists their hashes as jobs, which a
// Scheduler then runs level by level: the jobs of one level are independent, and fill the lanes of the CPU.
package nodehash

import (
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

// getOperand returns the digest of s, which is not empty.
func (s Subtree) getOperand() Operand {
	header := s.GetHeader()
	if s.GetType() == node.StubType && s.Level > 0 {
		header = s.GetStub().Subtree.Load().GetHeader() // The stub gets its copy only at the end of Flush.
	}
	return Operand{&header.Hash, trie.Aggregate{Count: header.GetCount(), Sum: header.Sum}, s.Level}
}

type innerJob struct {
	output     *trie.Hash
	hashes     [2]*trie.Hash
	prefix     []byte
	bit        int
	aggregates [2]trie.Aggregate
}

// Scheduler collects the jobs of one tree at a time. The memory of each job must stay valid until Flush returns.
// The zero value is ready for use.
type Scheduler struct {
	levels   [][]innerJob
	stubs    []*node.Stub
	scratch  []trie.Hash
	jobCount int
	queues   messageQueues
}

// CountJobs returns the number of jobs since the last Flush.
func (s *Scheduler) CountJobs() int { return s.jobCount }

// TakeScratch returns memory for a hash that only other jobs read. It is valid until Flush returns.
func (s *Scheduler) TakeScratch() *trie.Hash {
	s.scratch = append(s.scratch, trie.Hash{}) // If the slice moves, the earlier jobs keep the former array.
	return &s.scratch[len(s.scratch)-1]
}

// AddEntry schedules the hash of an entry, and returns its level.
func (s *Scheduler) AddEntry(output *trie.Hash, key []byte, value trie.Value) Level {
	s.jobCount++
	s.queues.addEntry(output, key, value)
	return 1
}

// AddInner schedules the hash of the node that splits at bit, and returns its level. key starts with the node's prefix.
func (s *Scheduler) AddInner(output *trie.Hash, key []byte, bit int, left, right *Operand) Level {
	level := max(left.Level, right.Level) + 1
	for len(s.levels) <= int(level) {
		s.levels = append(s.levels, nil)
	}
	s.jobCount++
	jobs := &s.levels[level]
	*jobs = slices.Grow(*jobs, 1)[:len(*jobs)+1]
	job := &(*jobs)[len(*jobs)-1] // A composite literal would be built on the stack and then copied.
	job.output = output
	job.hashes[0] = left.Hash
	job.hashes[1] = right.Hash
	job.prefix = key[:(bit+7)>>3]
	job.bit = bit
	job.aggregates[0] = left.Aggregate
	job.aggregates[1] = right.Aggregate
	return level
}

// InitializeInner makes inner the node that splits at bit, and schedules its hash. key starts with the node's prefix.
func (s *Scheduler) InitializeInner(inner *node.Inner, key []byte, bit int, left, right Subtree) Subtree {
	leftOperand, rightOperand := left.getOperand(), right.getOperand()
	inner.Sum = leftOperand.Sum + rightOperand.Sum
	inner.Bit = uint16(bit)
	inner.SetCount(leftOperand.Count + rightOperand.Count)
	inner.Children[0].Initialize(left.Reference)
	inner.Children[1].Initialize(right.Reference)
	return Subtree{node.NewReference(&inner.Header, node.InnerType), s.AddInner(&inner.Hash, key, bit, &leftOperand, &rightOperand)}
}

// AddStub schedules the copy of the hash of stub's cached leaf to stub.
func (s *Scheduler) AddStub(stub *node.Stub) { s.stubs = append(s.stubs, stub) }

// Flush runs all jobs, which belong to a tree of this kind.
func (s *Scheduler) Flush(kind trie.Kind) {
	s.queues.flush()
	for level, jobs := range s.levels {
		for index := range jobs {
			s.queues.addInner(kind, &jobs[index])
		}
		if len(jobs) > 0 {
			s.queues.flush()
		}
		s.levels[level] = jobs[:0]
	}
	for _, stub := range s.stubs {
		CopyHash(&stub.Hash, &stub.Subtree.Load().GetHeader().Hash)
	}
	s.stubs = s.stubs[:0]
	s.scratch = s.scratch[:0]
	s.jobCount = 0
}

// CopyHash copies source to target. An assignment of arrays that may overlap would call memmove.
func CopyHash(target, source *trie.Hash) {
	const half = trie.HashBytes / 2
	*(*[half]byte)(target[:half]) = [half]byte(source[:half])
	*(*[half]byte)(target[half:]) = [half]byte(source[half:])
}
