package proofjoin

import (
	"sync"
	"time"
)

// Nothing proves a refusal, and a proxy's limit can be raised. So a refusal limits other batches only for
// refusalLifetime, and not below minInheritedBytes, at which a full batch takes 16 requests.
const (
	refusalLifetime   = time.Minute
	minInheritedBytes = 64 << 10
)

// batchLimit is the most bytes of writes that share a request. A proxy refuses a body without naming its limit,
// so batchLimit finds that by bisection. It is safe for concurrent use.
type batchLimit struct {
	mutex sync.Mutex
	// Until expiry, refusedBytes is the smallest refused size, and acceptedBytes the largest accepted one below it.
	acceptedBytes, refusedBytes int
	expiry                      time.Time
}

func (l *batchLimit) getBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Now().Before(l.expiry) {
		return (l.acceptedBytes + l.refusedBytes) / 2
	}
	return maxBatchBytes
}

func (l *batchLimit) recordAcceptance(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if byteCount < l.refusedBytes {
		l.acceptedBytes = max(l.acceptedBytes, byteCount)
	}
}

func (l *batchLimit) recordRefusal(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if byteCount < l.refusedBytes || !time.Now().Before(l.expiry) {
		l.refusedBytes = byteCount
	}
	if l.acceptedBytes >= l.refusedBytes {
		l.acceptedBytes = 0
	}
	l.expiry = time.Now().Add(refusalLifetime)
}
