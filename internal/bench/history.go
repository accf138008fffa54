package bench

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

// writeChunkLength is the number of write records that are allocated at once.
const writeChunkLength = 4096

// history is what one process observed during a whole run, warm-up and rate search included.
type history struct {
	// Writes holds every write that was or may have been applied. It is empty if no answers are sampled.
	Writes []writeRecord
	// BlockTimes maps the height of each applied write to its block's timestamp.
	BlockTimes map[uint64]int64
	// Samples is a uniform sample of the verified answers.
	Samples []sampledAnswer
	// Roots holds each distinct root of a verified answer.
	Roots []observedRoot
	// FirstSeenDelays[i] is the age of Roots[i] when its first answer was delivered, in milliseconds.
	FirstSeenDelays []int64
	// HeightSteps counts, for each difference, the consecutive answers of one session whose heights differ by it.
	HeightSteps map[int64]int64
	// FailedAttemptCount counts failed HTTP requests, also those that a retry replaced.
	// InvalidResponseCount counts those of them whose response failed verification.
	FailedAttemptCount, InvalidResponseCount int64
	// AuditError says why a write could not be read back.
	AuditError string
}

// writeRecord is a write and its position in the execution order.
type writeRecord struct {
	Write workload.Write
	// Unknown means that the outcome could not be learned. Height is then a lower bound, and Position is unset.
	Unknown  bool
	Height   uint64
	Position uint32
	// AuditHeight, unless 0, is the height at which the write's document had AuditDigest at the end of the run.
	AuditHeight uint64
	AuditDigest reference.DocumentDigest
}

// sampledAnswer is a verified answer, reduced to a digest.
type sampledAnswer struct {
	Request workload.Request
	Height  uint64
	Digest  reference.Digest
}

// observedRoot holds the first 8 bytes of a state root. They only need to detect a fork that a quorum certified.
type observedRoot struct {
	Height, RootPrefix uint64
	// Timestamp is in Unix microseconds.
	Timestamp int64
}

// recorder builds a history. It is safe for concurrent use.
type recorder struct {
	sampleLimit int

	mutex       sync.Mutex
	history     history
	roots       map[observedRoot]bool
	answerCount int
	// admittedCount counts the answers that have entered the sample. plannedCount is the number of answers that
	// answerCount is expected to reach at least.
	admittedCount, plannedCount int
	// writeChunks holds the writes until collectWrites. Growing one slice would copy it while every call waits for mutex.
	writeChunks [][]writeRecord
}

func newRecorder(sampleLimit int) *recorder {
	return &recorder{
		sampleLimit: sampleLimit,
		history:     history{BlockTimes: map[uint64]int64{}, HeightSteps: map[int64]int64{}},
		roots:       map[observedRoot]bool{},
	}
}

// collectWrites moves the recorded writes to history.Writes. Call it once every outcome is recorded.
func (r *recorder) collectWrites() {
	r.history.Writes, r.writeChunks = slices.Concat(r.writeChunks...), nil
}

// planAnswers announces about count more answers.
func (r *recorder) planAnswers(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.plannedCount = r.answerCount + count
}

// recordAnswer notes a verified answer. previousHeight is that of its session's previous answer, or 0.
// It calls computeDigest only if the answer enters the sample. The sample fills evenly over the planned answers
// (selection sampling), and later answers replace its elements (reservoir sampling).
func (r *recorder) recordAnswer(request workload.Request, info *proofjoin.Info, rootAge time.Duration, previousHeight uint64, computeDigest func() reference.Digest) {
	height := info.Height
	r.mutex.Lock()
	if observed := (observedRoot{height, binary.BigEndian.Uint64(info.StateRoot[:]), info.RootTime.UnixMicro()}); !r.roots[observed] {
		r.roots[observed] = true
		r.history.Roots, r.history.FirstSeenDelays = append(r.history.Roots, observed), append(r.history.FirstSeenDelays, rootAge.Milliseconds())
	}
	if previousHeight != 0 {
		r.history.HeightSteps[int64(height-previousHeight)]++
	}
	r.answerCount++
	isSampled := rand.IntN(r.answerCount) < r.sampleLimit
	if missingCount := r.sampleLimit - r.admittedCount; missingCount > 0 {
		isSampled = rand.IntN(max(r.plannedCount-r.answerCount, 0)+1) < missingCount
	}
	if isSampled {
		r.admittedCount++
	}
	r.mutex.Unlock()
	if !isSampled {
		return
	}

	sample := sampledAnswer{Request: request, Height: height, Digest: computeDigest()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.history.Samples) < r.sampleLimit {
		r.history.Samples = append(r.history.Samples, sample)
	} else {
		r.history.Samples[rand.IntN(r.sampleLimit)] = sample
	}
}

// recordWrite notes a write. blockTime is ignored if its outcome is unknown.
func (r *recorder) recordWrite(record writeRecord, blockTime int64) {
	if r.sampleLimit == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if count := len(r.writeChunks); count == 0 || len(r.writeChunks[count-1]) == writeChunkLength {
		r.writeChunks = append(r.writeChunks, make([]writeRecord, 0, writeChunkLength))
	}
	chunk := &r.writeChunks[len(r.writeChunks)-1]
	*chunk = append(*chunk, record)
	if !record.Unknown {
		r.history.BlockTimes[record.Height] = blockTime
	}
}

func (r *recorder) recordFailedAttempt(isInvalidResponse bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.FailedAttemptCount++
	if isInvalidResponse {
		r.history.InvalidResponseCount++
	}
}
