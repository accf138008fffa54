package trie

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/batchsha"
)

// maxQueuedInputBytes keeps the queued inputs in the CPU's second-level cache. A feed has about 100 KB.
const maxQueuedInputBytes = 256 << 10

// hashQueue computes the root of a proof from its nodes in postorder. It queues each node's hash input, and hashes the nodes
// of one height together, because package batchsha takes a fraction of the time for independent messages. See
// journal/verifier-speed.md.
//
// Invariants:
//   - subtrees has an element for each subtree whose parent is still to come.
//   - Until flush, an input lacks the hashes of its queued children and of its long parts. Each gap is the output of exactly
//     one job of a lower height, or of one partUse.
type hashQueue struct {
	subtrees []queuedSubtree
	// inputs holds the padded input of each job.
	inputs []byte
	// jobs[noJob] is unused. lastJobs has, for each height, the start of the list of its jobs.
	jobs     []hashJob
	lastJobs []jobIndex
	// longParts is the proof's list. The revealed parts from hashedPartCount on have no hash yet.
	longParts       []LongPart
	hashedPartCount int
	partUses        []partUse
	hasher          batchsha.Hasher
}

// jobIndex is an index into hashQueue.jobs.
type jobIndex uint32

const noJob jobIndex = 0

// queuedSubtree has its hash only if job is noJob.
type queuedSubtree struct {
	Digest
	job jobIndex
	// parentHeight is the least height of a job that depends on it.
	parentHeight uint32
}

// hashJob hashes inputs[start:end] into inputs[outputOffset:].
type hashJob struct {
	start, end, outputOffset uint32
	next                     jobIndex
}

// partUse says that the hash of a long part belongs at inputs[offset:].
type partUse struct{ partIndex, offset uint32 }

func (q *hashQueue) reset(heldParts []LongPart) {
	q.subtrees, q.longParts, q.hashedPartCount = q.subtrees[:0], append(q.longParts[:0], heldParts...), len(heldParts)
	q.resetJobs()
}

func (q *hashQueue) resetJobs() {
	q.inputs, q.jobs, q.lastJobs, q.partUses = q.inputs[:0], append(q.jobs[:0], hashJob{}), q.lastJobs[:0], q.partUses[:0]
}

// addSubtree returns a new, empty last subtree.
func (q *hashQueue) addSubtree() *queuedSubtree {
	q.subtrees = append(q.subtrees, queuedSubtree{})
	return &q.subtrees[len(q.subtrees)-1]
}

// startInput returns the buffer for the next input. Its content is unspecified.
func (q *hashQueue) startInput() *[maxInputBytes]byte {
	if len(q.inputs) >= maxQueuedInputBytes {
		q.flush()
	}
	q.inputs = slices.Grow(q.inputs, maxInputBytes)
	return (*[maxInputBytes]byte)(q.inputs[len(q.inputs):cap(q.inputs)])
}

// usePart puts the hash of a long part at offset in the started input.
func (q *hashQueue) usePart(partIndex, offset int) {
	q.partUses = append(q.partUses, partUse{uint32(partIndex), uint32(len(q.inputs) + offset)})
}

// useSubtree puts the hash of child at offset in the started input.
func (q *hashQueue) useSubtree(child *queuedSubtree, input *[maxInputBytes]byte, offset int) {
	// Without a job, the assignment has no effect. With one, the job overwrites the copy. A branch could not be predicted.
	copyHash(input[offset:], child.Hash[:])
	q.jobs[child.job].outputOffset = uint32(len(q.inputs) + offset)
}

// finishInput makes the first inputBytes of the started input that of subtree, whose parentHeight is that of its children.
func (q *hashQueue) finishInput(subtree *queuedSubtree, inputBytes int) {
	start, height := len(q.inputs), subtree.parentHeight
	q.inputs = q.inputs[:start+batchsha.BlockBytes*batchsha.CountBlocks(inputBytes)]
	batchsha.PadWithSlack(q.inputs[start:cap(q.inputs)], inputBytes)
	if int(height) == len(q.lastJobs) {
		q.lastJobs = append(q.lastJobs, noJob)
	}
	subtree.job, subtree.parentHeight = jobIndex(len(q.jobs)), height+1
	q.jobs = append(q.jobs, hashJob{start: uint32(start), end: uint32(len(q.inputs)), next: q.lastJobs[height]})
	q.lastJobs[height] = subtree.job
}

// addInner replaces the last two subtrees by their parent. The arguments are those of HashInner.
func (q *hashQueue) addInner(kind Kind, key []byte, bit int) {
	input := q.startInput()
	left, right := &q.subtrees[len(q.subtrees)-2], &q.subtrees[len(q.subtrees)-1]
	hashOffset, inputBytes := putInnerInput(input[:], kind, key, bit, left.Aggregate, right.Aggregate)
	q.useSubtree(left, input, hashOffset)
	q.useSubtree(right, input, hashOffset+HashBytes)
	left.Aggregate, left.parentHeight = left.Add(right.Aggregate), max(left.parentHeight, right.parentHeight)
	q.finishInput(left, inputBytes)
	q.subtrees = q.subtrees[:len(q.subtrees)-1]
}

// addDirectoryLeaf replaces the last subtree, the root of a tree, by its leaf in the directory.
func (q *hashQueue) addDirectoryLeaf(key []byte, kind Kind) {
	input := q.startInput()
	root := &q.subtrees[len(q.subtrees)-1]
	built, hashOffset := buildDirectoryLeafInput(input[:], key, kind, &root.Digest)
	q.useSubtree(root, input, hashOffset)
	root.Aggregate = Aggregate{}
	q.finishInput(root, len(built))
}

// flush gives each subtree and each long part its hash.
func (q *hashQueue) flush() {
	for ; q.hashedPartCount < len(q.longParts); q.hashedPartCount++ {
		if part := &q.longParts[q.hashedPartCount]; !part.withheld {
			q.hasher.Submit(part.data, &part.hash)
		}
	}
	q.hasher.Flush()
	for _, use := range q.partUses {
		copyHash(q.inputs[use.offset:], q.longParts[use.partIndex].hash[:])
	}
	// A subtree has no parent yet, so its output follows the inputs.
	for index := range q.subtrees {
		if subtree := &q.subtrees[index]; subtree.job != noJob {
			q.jobs[subtree.job].outputOffset = uint32(len(q.inputs))
			q.inputs = append(q.inputs, subtree.Hash[:]...)
		}
	}
	for _, next := range q.lastJobs {
		for ; next != noJob; next = q.jobs[next].next {
			job := &q.jobs[next]
			q.hasher.SubmitPadded(q.inputs[job.start:job.end], (*Hash)(q.inputs[job.outputOffset:]))
		}
		q.hasher.Flush()
	}
	for index := range q.subtrees {
		if subtree := &q.subtrees[index]; subtree.job != noJob {
			subtree.Hash, subtree.job, subtree.parentHeight = Hash(q.inputs[q.jobs[subtree.job].outputOffset:]), noJob, 0
		}
	}
	q.resetJobs()
}
