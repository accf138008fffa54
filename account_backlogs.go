package proofjoin

import (
	"hash/maphash"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// An account has a backlog above backlogBytes, which are about 60 likes, and 1/backlogShareDivisor of all unfinished
// writes. That is close to the leader's rule. Without the share, the busiest accounts of any high load would double the requests.
const (
	backlogBytes        = 16 << 10
	backlogShareDivisor = 4
)

var accountSeed = maphash.MakeSeed()

// accountBacklogs counts the bytes of each account in a client's unfinished requests. The leader holds the writes of an account
// with a backlog for up to 1.5 s, and a request ends with its last write, so other accounts must not share that request.
//
// Invariant: the writes that one account has in a batch stay together, and so keep their order.
//
// The zero value is empty. It is not safe for concurrent use.
type accountBacklogs struct {
	byteCounts map[uint64]int
	totalBytes int
}

func (s *submission) getAccountHash() uint64 {
	return maphash.Bytes(accountSeed, write.PeekAccount(s.write.data))
}

// add counts batch, and divides it. The caller passes each part to remove.
func (a *accountBacklogs) add(batch []*submission) (withoutBacklog, withBacklog []*submission) {
	if a.byteCounts == nil {
		a.byteCounts = map[uint64]int{}
	}
	for _, added := range batch {
		a.byteCounts[added.getAccountHash()] += len(added.write.data)
		a.totalBytes += len(added.write.data)
	}
	withoutBacklog = make([]*submission, 0, len(batch))
	for _, added := range batch {
		if a.byteCounts[added.getAccountHash()] > max(backlogBytes, a.totalBytes/backlogShareDivisor) {
			withBacklog = append(withBacklog, added)
		} else {
			withoutBacklog = append(withoutBacklog, added)
		}
	}
	return withoutBacklog, withBacklog
}

func (a *accountBacklogs) remove(batch []*submission) {
	for _, removed := range batch {
		hash := removed.getAccountHash()
		if a.byteCounts[hash] -= len(removed.write.data); a.byteCounts[hash] == 0 {
			delete(a.byteCounts, hash)
		}
		a.totalBytes -= len(removed.write.data)
	}
}
