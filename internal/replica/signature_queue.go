package replica

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const (
	// intakeInterval is the shortest time between two admissions of new requests. A signature in a
	// batch costs about half of one alone.
	intakeInterval = 10 * time.Millisecond
	// maxUnverifiedWriteCount bounds the writes that wait for their signature check, to about a second of one core.
	maxUnverifiedWriteCount = 1 << 16
	// workerBatchSize is the share of one processor in a round. Larger batches are barely faster.
	workerBatchSize = 1024
	// A round checks at most this many signatures of a request for each one that was valid.
	checksPerValidSignature = 8
)

// signatureQueue checks the signatures of clients' requests in rounds, each a batch that spans requests.
//
// Invariants:
//   - A request's first round checks only its first write, and a request ends at its first invalid signature.
//     So a client without a valid signature causes one check for each request, and displaces no other request.
//   - The requests whose first write has the same key form a group. Groups get equal shares of a round,
//     and the requests of a group use its share in order of arrival.
//   - Beyond maxUnverifiedWriteCount, the largest group loses its newest requests.
type signatureQueue struct {
	verifySignatures func([]*write.Signed) []bool
	workerCount      int
	requests         chan *signatureRequest
	stopped          chan struct{}
	// groups belongs to run. It holds the unfinished requests that have had their first round.
	groups map[write.PublicKey]*signatureGroup
}

type signatureGroup struct {
	requests        []*signatureRequest
	unverifiedCount int
}

type signatureRequest struct {
	writes []*write.Signed
	// The first validCount writes are valid, and the current round checks the next roundCount.
	validCount, roundCount int
	isFinished             bool
	// done receives nil once validCount is final, or a refusal.
	done chan error
}

func (r *signatureRequest) countUnverified() int { return len(r.writes) - r.validCount }

func (r *signatureRequest) finish(err error) {
	r.isFinished = true
	r.done <- err
}

func newSignatureQueue(verifySignatures func([]*write.Signed) []bool) *signatureQueue {
	return &signatureQueue{
		// While all processors are busy, the Go scheduler polls the network only every 10 ms, which each read would notice.
		verifySignatures: verifySignatures, workerCount: max(1, runtime.GOMAXPROCS(0)*3/4),
		requests: make(chan *signatureRequest, workerBatchSize), stopped: make(chan struct{}), groups: map[write.PublicKey]*signatureGroup{},
	}
}

// check returns the number of writes before the first with an invalid signature, or an *api.Refusal.
func (q *signatureQueue) check(writes []*write.Signed) (validCount int, err error) {
	if len(writes) == 0 {
		return 0, nil
	}
	request := &signatureRequest{writes: writes, roundCount: 1, done: make(chan error, 1)}
	select {
	case q.requests <- request:
	case <-q.stopped:
	}
	select {
	case err := <-request.done:
		return request.validCount, err
	case <-q.stopped:
		return 0, api.Refusef(api.Unavailable, "the replica has stopped")
	}
}

func (q *signatureQueue) run(ctx context.Context) {
	defer close(q.stopped)
	for nextAdmission := time.Now(); ctx.Err() == nil; {
		var arrived []*signatureRequest
		if len(q.groups) == 0 {
			sleep(ctx, time.Until(nextAdmission))
			select {
			case first := <-q.requests:
				arrived = append(arrived, first)
			case <-ctx.Done():
				return
			}
		}
		if now := time.Now(); !now.Before(nextAdmission) {
			nextAdmission = now.Add(intakeInterval)
			for range len(q.requests) {
				arrived = append(arrived, <-q.requests)
			}
		}
		q.runRound(arrived)
	}
}

func (q *signatureQueue) runRound(arrived []*signatureRequest) {
	var selected []*signatureRequest
	for _, group := range q.groups {
		shareCount := max(1, q.workerCount*workerBatchSize/len(q.groups))
		for index := 0; index < len(group.requests) && shareCount > 0; index++ {
			request := group.requests[index]
			request.roundCount = min(shareCount, request.countUnverified(), checksPerValidSignature*request.validCount)
			selected, shareCount = append(selected, request), shareCount-request.roundCount
		}
	}
	q.verifyRequests(append(selected, arrived...))
	for _, request := range arrived {
		if request.isFinished {
			continue
		}
		key := request.writes[0].PublicKey
		if q.groups[key] == nil {
			q.groups[key] = &signatureGroup{}
		}
		q.groups[key].requests = append(q.groups[key].requests, request)
	}
	q.trimGroups()
}

// verifyRequests checks the next roundCount writes of each request.
func (q *signatureQueue) verifyRequests(requests []*signatureRequest) {
	var writes []*write.Signed
	for _, request := range requests {
		writes = append(writes, request.writes[request.validCount:][:request.roundCount]...)
	}
	isValid := make([]bool, len(writes))
	weight := 0
	for _, signed := range writes {
		weight += write.GetSignatureWeight(signed.Bytes)
	}
	batchCount := min(q.workerCount, (weight+workerBatchSize-1)/workerBatchSize)
	var workers sync.WaitGroup
	for batch := range batchCount {
		start, end := batch*len(writes)/batchCount, (batch+1)*len(writes)/batchCount
		workers.Go(func() { copy(isValid[start:end], q.verifySignatures(writes[start:end])) })
	}
	workers.Wait()
	for _, request := range requests {
		invalidIndex := slices.Index(isValid[:request.roundCount], false)
		if isValid = isValid[request.roundCount:]; invalidIndex >= 0 {
			request.validCount += invalidIndex
			request.finish(nil)
		} else if request.validCount += request.roundCount; request.countUnverified() == 0 {
			request.finish(nil)
		}
	}
}

// trimGroups removes the finished requests, and refuses those beyond maxUnverifiedWriteCount.
func (q *signatureQueue) trimGroups() {
	unverifiedCount := 0
	for key, group := range q.groups {
		group.requests, group.unverifiedCount = slices.DeleteFunc(group.requests, func(request *signatureRequest) bool { return request.isFinished }), 0
		for _, request := range group.requests {
			group.unverifiedCount += request.countUnverified()
		}
		if unverifiedCount += group.unverifiedCount; len(group.requests) == 0 {
			delete(q.groups, key)
		}
	}
	for unverifiedCount > maxUnverifiedWriteCount {
		largest := &signatureGroup{}
		for _, group := range q.groups {
			if group.unverifiedCount > largest.unverifiedCount {
				largest = group
			}
		}
		lastIndex := len(largest.requests) - 1
		refused := largest.requests[lastIndex]
		largest.unverifiedCount, unverifiedCount = largest.unverifiedCount-refused.countUnverified(), unverifiedCount-refused.countUnverified()
		if largest.requests = slices.Delete(largest.requests, lastIndex, lastIndex+1); lastIndex == 0 {
			delete(q.groups, refused.writes[0].PublicKey)
		}
		refused.finish(api.Refusef(api.Overloaded, "more than %d writes wait for their signature check", maxUnverifiedWriteCount))
	}
}
