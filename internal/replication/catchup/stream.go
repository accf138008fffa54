package catchup

import (
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/election"
)

// fetchStream keeps several fetches in flight, so that a catch-up waits for no round trip. A fetch names its page by a
// byte offset after the last entry that has arrived, and gets the entries that start in that page. Committed entries have
// the same offsets in every log, so sources keep no state, and any of them can send the next page.
type fetchStream struct {
	// last is the last entry that has arrived in order. It ends at receivedBytes, and the last page at requestedBytes.
	last                          election.EntryID
	receivedBytes, requestedBytes int
	// pending has the pages that last has not passed, in order.
	pending []pendingPage
	// early has the responses that have overtaken an earlier one.
	early []Page
}

// pendingPage is a fetch without its response.
type pendingPage struct {
	peer     uint32
	endBytes int
	// time, lastIndex and target are the clock, fetchStream.last and Machine.target at the request.
	time              time.Duration
	lastIndex, target uint64
	// filledWindowBytes is the size of the window if the page filled it, and otherwise 0.
	filledWindowBytes int
}

// addRequest records the next page, and returns its fetch.
func (s *fetchStream) addRequest(page pendingPage, limits *fetchLimits) *Request {
	fetch := &Request{Peer: page.peer, Previous: s.last, SkipBytes: s.requestedBytes - s.receivedBytes, MaxBytes: limits.getPageBytes()}
	s.requestedBytes += limits.getPageBytes()
	page.endBytes, page.lastIndex = s.requestedBytes, s.last.Index
	if len(s.pending)+1 == limits.getPageCount() {
		page.filledWindowBytes = limits.getWindowBytes()
	}
	s.pending = append(s.pending, page)
	return fetch
}

// addPage takes a response with the entries after s.last. It returns their size and the pages that they end.
func (s *fetchStream) addPage(response *Page) (byteCount int, ended []pendingPage) {
	for _, entry := range response.Entries {
		byteCount += raftlog.CountEntryBytes(len(entry.GetData()))
	}
	s.last = getEntryID(response.Entries[len(response.Entries)-1])
	s.receivedBytes += byteCount
	count := 0
	for count < len(s.pending) && s.pending[count].endBytes <= s.receivedBytes {
		count++
	}
	ended, s.pending = s.pending[:count], s.pending[count:]
	if count == 0 { // The page is short, so the later ones do not continue it.
		ended, s.pending = s.pending[:min(len(s.pending), 1)], nil
	}
	if len(s.pending) == 0 {
		s.requestedBytes = s.receivedBytes
	}
	return byteCount, ended
}

// cancelPages forgets the first pending page of peer and all later ones, and reports whether there was one.
func (s *fetchStream) cancelPages(peer uint32) bool {
	index := slices.IndexFunc(s.pending, func(page pendingPage) bool { return page.peer == peer })
	if index < 0 {
		return false
	}
	if s.pending, s.requestedBytes = s.pending[:index], s.receivedBytes; index > 0 {
		s.requestedBytes = s.pending[index-1].endBytes
	}
	return true
}

// takeEarly returns the response that continues s.last, if it has arrived, and drops those that s.last has passed.
func (s *fetchStream) takeEarly() (response Page, isFound bool) {
	s.early = slices.DeleteFunc(s.early, func(candidate Page) bool {
		if candidate.Previous == s.last {
			response, isFound = candidate, true
		}
		return candidate.Previous.Index <= s.last.Index
	})
	return response, isFound
}
