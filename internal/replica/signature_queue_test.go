package replica

import (
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// newCountingQueue returns a queue of one worker, for which a write without an account has an invalid signature.
func newCountingQueue() (q *signatureQueue, checkCount *int) {
	checkCount = new(int)
	q = newSignatureQueue(func(writes []*write.Signed) (isValid []bool) {
		for _, signed := range writes {
			isValid, *checkCount = append(isValid, signed.Account != ""), *checkCount+1
		}
		return isValid
	})
	q.workerCount = 1
	return q, checkCount
}

// newSignatureRequests returns requests of one key, each with writeCount writes of which the first validCount are valid.
func newSignatureRequests(key byte, requestCount, writeCount, validCount int) (requests []*signatureRequest) {
	valid, invalid := &write.Signed{PublicKey: write.PublicKey{key}, Write: write.Write{Account: "a"}}, &write.Signed{PublicKey: write.PublicKey{key}}
	writes := append(slices.Repeat([]*write.Signed{valid}, validCount), slices.Repeat([]*write.Signed{invalid}, writeCount-validCount)...)
	for range requestCount {
		requests = append(requests, &signatureRequest{writes: writes, roundCount: 1, done: make(chan error, 1)})
	}
	return requests
}

func requireValidCount(t *testing.T, q *signatureQueue, request *signatureRequest, expected int) {
	t.Helper()
	for !request.isFinished {
		q.runRound(nil)
	}
	if err := <-request.done; err != nil || request.validCount != expected {
		t.Fatalf("the request has %d valid writes and error %v, expected %d", request.validCount, err, expected)
	}
}

func TestRequestEndsAtItsFirstInvalidSignature(t *testing.T) {
	for _, validCount := range []int{0, 1, 8, 9, 10, 100, api.MaxWriteCount - 1, api.MaxWriteCount} {
		q, checkCount := newCountingQueue()
		requests := newSignatureRequests(1, 1, api.MaxWriteCount, validCount)
		q.runRound(requests)
		requireValidCount(t, q, requests[0], validCount)
		if maxCount := max(1, (1+checksPerValidSignature)*validCount); *checkCount > maxCount || len(q.groups) > 0 {
			t.Errorf("%d valid writes took %d checks and left %d groups, expected at most %d and none", validCount, *checkCount, len(q.groups), maxCount)
		}
	}
}

func TestInvalidSignaturesDoNotFillTheLimitOfUnverifiedWrites(t *testing.T) {
	q, _ := newCountingQueue()
	// The forged writes name the key of the honest client.
	honest := newSignatureRequests(1, 1, api.MaxWriteCount, api.MaxWriteCount)
	q.runRound(append(newSignatureRequests(1, 1000, api.MaxWriteCount, 0), honest...))
	requireValidCount(t, q, honest[0], api.MaxWriteCount)
}

func TestFloodOfOneKeyLosesItsOwnRequestsAndGetsAnEqualShare(t *testing.T) {
	const floodWriteCount, writeCount = 65, 2000
	q, checkCount := newCountingQueue()
	flood, honest := newSignatureRequests(1, 2000, floodWriteCount, floodWriteCount), newSignatureRequests(2, 1, writeCount, writeCount)
	q.runRound(flood)
	keptCount := maxUnverifiedWriteCount / (floodWriteCount - 1)
	if index := slices.IndexFunc(flood, func(request *signatureRequest) bool { return request.isFinished }); index != keptCount {
		t.Fatalf("the first refused request is %d, expected %d", index, keptCount)
	}
	requireRefusalCode(t, <-flood[keptCount].done, api.Overloaded)
	*checkCount = 0
	q.runRound(honest)
	if requireValidCount(t, q, honest[0], writeCount); *checkCount > 4*writeCount {
		t.Errorf("a request of %d writes waited for %d checks, expected at most %d", writeCount, *checkCount, 4*writeCount)
	}
	requireValidCount(t, q, flood[keptCount/2], floodWriteCount)
}
