package flow

import (
	"hash/maphash"
	"math"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	// minForwardBytes may be unacknowledged before anything is known about the link.
	minForwardBytes = 256 << 10
	// forwardPeriod is the time constant of the acknowledged bytes, and so the delay of a saturated link.
	forwardPeriod = 500 * time.Millisecond
	// markerBytes is the distance of two markers, so a light load has almost none.
	markerBytes = minForwardBytes / 4
	// backlogBytes is what an account may send beyond the window: about 60 likes, as backlogWork.
	backlogBytes = 16 << 10
	// maxExcessBytes is that for all accounts together. If the leader changes, this replica's blocks may have to follow them.
	maxExcessBytes = 4 << 20
)

// Span is the writes of a request from FirstIndex up to EndIndex, which one message carries.
type Span[Request any] struct {
	Request              Request
	FirstIndex, EndIndex int
}

// ForwarderOutput is what a replica must do after a call of its Forwarder.
type ForwarderOutput[Request any] struct {
	// Sent go to the leader in this order, on one connection.
	Sent []ForwardedMessage[Request]
	// Refused end as if the leader had refused them with IsAccountOnly.
	Refused []Span[Request]
}

// ForwardedMessage is a Span if Marker is 0. Otherwise the leader returns Marker, for Acknowledge.
type ForwardedMessage[Request any] struct {
	Span[Request]
	Marker int64
}

// Forwarder extends the fairness of the leader's Queue to a replica's connection to the leader, which is first in, first out.
// It keeps that connection short with a window: minForwardBytes plus the bytes that were acknowledged in about the last forwardPeriod.
// While the window is full, the accounts with a backlog wait here and take turns. Accounts are those of the Queue.
//
// Invariants:
//   - The unacknowledged bytes exceed the window by at most maxExcessBytes and two writes.
//   - Below that bound, only an account with over backlogBytes waits or is refused, so a silent leader changes nothing for the others.
//   - The writes of an account are sent in order of arrival, unless one is refused.
//   - Until Clear, each write is sent or refused exactly once.
//   - A marker acknowledges all that precedes it, received or lost, so a lost message closes the window only until the next marker.
//
// It is not safe for concurrent use, and the caller must send the outputs in the order of the calls.
type Forwarder[Request any] struct {
	maxBytes int
	seed     maphash.Seed

	// The offsets count the bytes that have been sent. They never decrease, so a marker of an earlier leader acknowledges nothing.
	sentOffset, markedOffset, acknowledgedOffset int64
	markerTime                                   time.Time
	// recentBytes were acknowledged, and have decayed until acknowledgmentTime.
	recentBytes        float64
	acknowledgmentTime time.Time
	// silenceEnd is the last time at which nothing had been acknowledged for minStall.
	silenceEnd time.Time
	accounts   map[uint64]*forwardedAccount[Request]
	// backlogs holds the accounts with waiting spans, in the order of their turns.
	backlogs     []*forwardedAccount[Request]
	waitingBytes int
	// excess holds the unacknowledged writes that were sent beyond the window, oldest first.
	excess      []excessWrite[Request]
	excessBytes int
}

type forwardedAccount[Request any] struct {
	hash                      uint64
	excessBytes, waitingBytes int
	waiting                   []waitingSpan[Request]
}

type waitingSpan[Request any] struct {
	Span[Request]
	byteCount int
	arrival   time.Time
}

type excessWrite[Request any] struct {
	account   *forwardedAccount[Request]
	byteCount int
	endOffset int64
}

// NewForwarder returns a Forwarder in which at most maxBytes wait, and half of that for one account.
func NewForwarder[Request any](maxBytes int) *Forwarder[Request] {
	return &Forwarder[Request]{maxBytes: maxBytes, seed: maphash.MakeSeed(), accounts: map[uint64]*forwardedAccount[Request]{}}
}

// Clear discards what was meant for an earlier leader.
func (f *Forwarder[Request]) Clear() {
	f.markedOffset, f.acknowledgedOffset, f.recentBytes = f.sentOffset, f.sentOffset, 0
	f.accounts, f.backlogs, f.waitingBytes = map[uint64]*forwardedAccount[Request]{}, nil, 0
	f.excess, f.excessBytes = nil, 0
}

// Add takes the writes of request.
func (f *Forwarder[Request]) Add(now time.Time, request Request, writes [][]byte, keyIndexes KeyIndexes) (output ForwarderOutput[Request]) {
	f.recordSilence(now)
	f.releaseWaiting(now, &output)
	windowEnd := f.getWindowEnd(now)
	// sent is the span that the next write extends unless it waits, and previous the account of the last write if that waits.
	sent := Span[Request]{Request: request}
	var previous *forwardedAccount[Request]
	for index, data := range writes {
		if f.sentOffset >= windowEnd {
			account := f.getAccount(keyIndexes.getAccountHash(f.seed, index, data))
			if account.waitingBytes > 0 || account.excessBytes+len(data) > backlogBytes || f.excessBytes >= maxExcessBytes {
				output.addSent(sent)
				sent.FirstIndex, sent.EndIndex = index+1, index+1
				previous = f.addWaiting(account, waitingSpan[Request]{Span[Request]{request, index, index + 1}, len(data), now}, account == previous, &output)
				continue
			}
			account.excessBytes, f.excessBytes = account.excessBytes+len(data), f.excessBytes+len(data)
			f.excess = append(f.excess, excessWrite[Request]{account, len(data), f.sentOffset + int64(len(data))})
		}
		f.sentOffset, sent.EndIndex, previous = f.sentOffset+int64(len(data)), index+1, nil
	}
	output.addSent(sent)
	f.addMarker(now, &output)
	return output
}

// Acknowledge takes a marker that the leader has returned. With 0, it only lets time pass, which the caller must do while it waits.
func (f *Forwarder[Request]) Acknowledge(now time.Time, marker int64) (output ForwarderOutput[Request]) {
	f.recordSilence(now)
	if marker > f.acknowledgedOffset && marker <= f.markedOffset {
		f.recentBytes = f.getRecentBytes(now) + float64(marker-f.acknowledgedOffset)
		f.acknowledgedOffset, f.acknowledgmentTime = marker, now
	}
	for ; len(f.excess) > 0 && f.excess[0].endOffset <= f.acknowledgedOffset; f.excess = f.excess[1:] {
		f.excess[0].account.excessBytes -= f.excess[0].byteCount
		f.excessBytes -= f.excess[0].byteCount
		f.removeIfEmpty(f.excess[0].account)
	}
	f.releaseWaiting(now, &output)
	f.addMarker(now, &output)
	return output
}

func (f *Forwarder[Request]) recordSilence(now time.Time) {
	if now.Sub(f.acknowledgmentTime) >= minStall {
		f.silenceEnd = now
	}
}

// hasTimedOut does not count the silence of a leader, which is no fault of the account, until the request of span has ended.
func (f *Forwarder[Request]) hasTimedOut(now time.Time, span waitingSpan[Request]) bool {
	wait := now.Sub(span.arrival)
	return min(wait, now.Sub(f.silenceEnd)) > burstWait || wait > api.WriteWaitSeconds*time.Second
}

func (o *ForwarderOutput[Request]) addSent(span Span[Request]) {
	if span.EndIndex > span.FirstIndex {
		o.Sent = append(o.Sent, ForwardedMessage[Request]{Span: span})
	}
}

func (f *Forwarder[Request]) getRecentBytes(now time.Time) float64 {
	return f.recentBytes * math.Exp(-float64(max(now.Sub(f.acknowledgmentTime), 0))/float64(forwardPeriod))
}

// getWindowEnd returns the sentOffset from which the window is full.
func (f *Forwarder[Request]) getWindowEnd(now time.Time) int64 {
	return f.acknowledgedOffset + minForwardBytes + int64(f.getRecentBytes(now))
}

func (f *Forwarder[Request]) getAccount(hash uint64) *forwardedAccount[Request] {
	if f.accounts[hash] == nil {
		f.accounts[hash] = &forwardedAccount[Request]{hash: hash}
	}
	return f.accounts[hash]
}

func (f *Forwarder[Request]) removeIfEmpty(account *forwardedAccount[Request]) {
	if account.excessBytes == 0 && account.waitingBytes == 0 {
		delete(f.accounts, account.hash)
	}
}

// addWaiting returns account, or nil if it has refused added for lack of memory. isAdjacent means that added continues the account's last span.
func (f *Forwarder[Request]) addWaiting(account *forwardedAccount[Request], added waitingSpan[Request], isAdjacent bool, output *ForwarderOutput[Request]) *forwardedAccount[Request] {
	if account.waitingBytes+added.byteCount > f.maxBytes-f.waitingBytes {
		output.Refused = append(output.Refused, added.Span)
		f.removeIfEmpty(account)
		return nil
	}
	if account.waitingBytes == 0 {
		f.backlogs = append(f.backlogs, account)
	}
	account.waitingBytes, f.waitingBytes = account.waitingBytes+added.byteCount, f.waitingBytes+added.byteCount
	if last := len(account.waiting) - 1; isAdjacent && account.waiting[last].byteCount+added.byteCount <= maxWholeBytes {
		account.waiting[last].EndIndex = added.EndIndex
		account.waiting[last].byteCount += added.byteCount
	} else {
		account.waiting = append(account.waiting, added)
	}
	return account
}

// releaseWaiting sends one span of each backlog in turn, until the window is full or none waits. It then refuses those that have timed out.
func (f *Forwarder[Request]) releaseWaiting(now time.Time, output *ForwarderOutput[Request]) {
	for len(f.backlogs) > 0 && f.sentOffset < f.getWindowEnd(now) {
		account := f.backlogs[0]
		f.sentOffset += int64(account.waiting[0].byteCount)
		output.addSent(f.takeOldest(account))
		f.addMarker(now, output) // One marker for a whole window would count its bytes as recent however long they took.
		if f.backlogs = f.backlogs[1:]; account.waitingBytes > 0 {
			f.backlogs = append(f.backlogs, account)
		}
	}
	f.backlogs = slices.DeleteFunc(f.backlogs, func(account *forwardedAccount[Request]) bool {
		for account.waitingBytes > 0 && f.hasTimedOut(now, account.waiting[0]) {
			output.Refused = append(output.Refused, f.takeOldest(account))
		}
		return account.waitingBytes == 0
	})
}

func (f *Forwarder[Request]) takeOldest(account *forwardedAccount[Request]) Span[Request] {
	oldest := account.waiting[0]
	account.waiting[0], account.waiting = waitingSpan[Request]{}, account.waiting[1:]
	account.waitingBytes, f.waitingBytes = account.waitingBytes-oldest.byteCount, f.waitingBytes-oldest.byteCount
	f.removeIfEmpty(account)
	return oldest.Span
}

// addMarker adds one if it is due. While writes wait, it repeats the last one, which may have been lost.
func (f *Forwarder[Request]) addMarker(now time.Time, output *ForwarderOutput[Request]) {
	if f.sentOffset-f.markedOffset >= markerBytes || len(f.backlogs) > 0 && now.Sub(f.markerTime) >= forwardPeriod {
		f.markedOffset, f.markerTime = f.sentOffset, now
		output.Sent = append(output.Sent, ForwardedMessage[Request]{Marker: f.markedOffset})
	}
}
