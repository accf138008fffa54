package replica

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// maxCertificateDelay is how long, in block time, an executed root waits for its certificate. It
// bounds the memory of a replay, whose old roots get none.
const maxCertificateDelay = 4 * time.Second

// maxCertificateWait is the age of the newest root up to which execution may wait for its certificate to
// free memory. After an election only a later block may get one, and that must still take under 3 s.
const maxCertificateWait = 2 * time.Second

// publisher pairs executed roots with their certificates, and adds them to the window once the
// replica has caught up.
type publisher struct {
	replica *Replica
	store   *store.Store
	// lastCertificate holds the newest certificate that has not been received, for finishEpoch.
	lastCertificate chan *certificate.Certificate
	// mustKeep reports whether a certified root must stay although it retains too much. It must not block.
	mustKeep func(*Root) bool

	mutex sync.Mutex
	// uncertified is in ascending order of height.
	uncertified []*Root
	// lastExecuted is the snapshot of the last argument of addExecuted, or nil.
	lastExecuted *store.Snapshot
	// certified is the newest certified root, published or not, or nil.
	certified *Root
	// isRecovered means that the certificate of certified is from before the start, and isOverdue that only mustKeep keeps it.
	isRecovered, isOverdue bool
	// Roots are published from minHeight on, once isEnabled is set.
	isEnabled bool
	minHeight uint64
}

func newPublisher(replica *Replica, store *store.Store, mustKeep func(*Root) bool) *publisher {
	return &publisher{replica: replica, store: store, mustKeep: mustKeep, lastCertificate: make(chan *certificate.Certificate, 1)}
}

// enable allows the roots from committedHeight on to be served. Only the first call has an effect.
func (p *publisher) enable(committedHeight uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isEnabled {
		p.isEnabled, p.minHeight = true, committedHeight
		p.replica.setCondition(api.CatchingUp, "")
	}
}

// disable ends the serving for good, so that no request waits for a root that will not come.
func (p *publisher) disable(reason string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isEnabled, p.minHeight = true, math.MaxUint64
	p.replica.setCondition(api.Draining, reason)
	p.replica.window.clear()
}

// addExecuted keeps root until its certificate arrives.
func (p *publisher) addExecuted(root *Root) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.uncertified = append(p.uncertified, root)
	for len(p.uncertified) > minWindowLength && p.isAbandoned(p.uncertified[0], root) {
		p.uncertified = slices.Delete(p.uncertified, 0, 1)
	}
	// A root retains all that later blocks replace, so one that execution has left far behind must go.
	old := p.certified
	isTooOld := old != nil && p.retainsTooMuch(old, root) &&
		(p.isRecovered || root.Header.Time().Sub(old.Header.Time()) > maxCertificateDelay || p.delaysCatchUp(old, root, maxCertificateDelay))
	if p.isOverdue = isTooOld && p.mustKeep(old); isTooOld && !p.isOverdue {
		if p.certified = nil; p.replica.GetNewestRoot() != nil {
			p.replica.window.clear()
			p.replica.setCondition(api.CatchingUp, "")
		}
	}
	// The next block may have executed on the previous snapshot, and only its groups have pins.
	if p.lastExecuted != nil {
		p.store.RequirePinsBefore(p.lastExecuted)
	}
	p.lastExecuted = root.Snapshot
	p.store.ExpireBefore(p.getOldestLocked().Snapshot)
}

// addRecovered receives the last argument of addExecuted with a certificate from before the start. It may be
// copied and checkpointed. It is not served, because the replica has not heard from a quorum since.
func (p *publisher) addRecovered(root *Root) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.uncertified = slices.DeleteFunc(p.uncertified, func(waiting *Root) bool { return waiting.Header.Height < root.Header.Height })
	p.certified, p.isRecovered, p.isOverdue = root, true, false
}

// awaitsCheckpoint reports whether a root that retains too much stays until a checkpoint has it.
func (p *publisher) awaitsCheckpoint() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isOverdue && p.mustKeep(p.certified)
}

// expectsCertificates reports whether several roots await certificates that will probably come without
// another block. Those let the older snapshots expire.
func (p *publisher) expectsCertificates() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := len(p.uncertified)
	return count > minWindowLength && p.replica.faults.readClock().Sub(p.uncertified[count-1].Header.Time()) < maxCertificateWait
}

// isAbandoned reports whether old should no longer wait for its certificate. A replay executes
// maxCertificateDelay of blocks at once, so its roots also go when they exceed their memory.
func (p *publisher) isAbandoned(old, newest *Root) bool {
	return newest.Header.Time().Sub(old.Header.Time()) > maxCertificateDelay ||
		p.replica.faults.readClock().Sub(old.Header.Time()) > maxCertificateDelay && p.retainsTooMuch(old, newest) ||
		p.delaysCatchUp(old, newest, maxCertificateWait)
}

// delaysCatchUp reports whether old is older than maxAge, and holds memory that the store lacks while the quorum is
// ahead of newest. Execution does not wait for a certificate then, so nothing else would free it.
func (p *publisher) delaysCatchUp(old, newest *Root, maxAge time.Duration) bool {
	return p.replica.quorumTimestamp.Load() > newest.Header.Timestamp && p.replica.faults.readClock().Sub(old.Header.Time()) > maxAge && !p.store.CanFitCommit()
}

func (p *publisher) retainsTooMuch(old, newest *Root) bool {
	return newest.Snapshot.GetSupersededBytes()-old.Snapshot.GetSupersededBytes() > p.replica.window.maxSupersededBytes
}

// getOldestLocked returns the oldest root that may still be served or checkpointed.
func (p *publisher) getOldestLocked() *Root {
	if served := p.replica.window.current.Load().roots; len(served) > 0 {
		return served[0]
	}
	if p.certified != nil {
		return p.certified
	}
	return p.uncertified[0]
}

// addCertificate receives a verified certificate of an executed header, from one goroutine.
func (p *publisher) addCertificate(verified *certificate.Certificate) {
	select {
	case <-p.lastCertificate:
	default:
	}
	p.lastCertificate <- verified

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.uncertified, func(root *Root) bool { return root.Header == verified.Header }); index >= 0 {
		p.publishLocked(p.uncertified[index].withCertificate(verified))
	}
}

// addCertified receives a root that already has its certificate.
func (p *publisher) addCertified(root *Root) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.publishLocked(root)
}

func (p *publisher) publishLocked(root *Root) {
	p.uncertified = slices.DeleteFunc(p.uncertified, func(waiting *Root) bool { return waiting.Header.Height <= root.Header.Height })
	p.certified, p.isRecovered, p.isOverdue = root, false, false
	if !p.isEnabled || root.Header.Height < p.minHeight {
		return
	}
	if p.replica.GetNewestRoot() == nil {
		p.replica.logger.Info("serving", "height", root.Header.Height)
		p.replica.setCondition(api.Serving, "")
	}
	p.replica.window.spareBytes = p.store.GetSpareBytes()
	p.replica.window.publish(root)
	p.store.ExpireBefore(p.getOldestLocked().Snapshot)
	p.replica.metrics.certificationSeconds.Observe(p.replica.faults.readClock().Sub(root.Header.Time()).Seconds())
}

func (p *publisher) getCertified() *Root {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.certified
}
