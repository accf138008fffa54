package query

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// head is an entry that is among the best found so far in a merge.
type head struct {
	position
	key         []byte
	streamIndex int
}

// mergeStreams sets Executor.keys to the first limit keys of the union of the streams, in the order
// of their positions, with one key for each document. It reads one entry of each stream and one
// more for each result, without parts, so the proof does not grow with the length of the streams.
//
// Executor.heads is sorted and has at most limit elements. Each stream's first unread entry either
// lies beyond a full list of heads, or follows a head of that stream that is yet to be advanced.
func (s scan) mergeStreams(limit int) error {
	s.heads = s.heads[:0]
	prefetcher, canPrefetch := s.reader.(trie.Prefetcher)
	for streamIndex := range s.state.streams {
		if canPrefetch && prefetcher.PrefersPrefetch() {
			if err := s.prefetchHeads(prefetcher, s.state.streams[streamIndex:]); err != nil {
				return err
			}
			canPrefetch = false
		}
		if err := s.addHead(s.state.streams[streamIndex], streamIndex, limit); err != nil {
			return err
		}
	}
	s.keys = s.keys[:0]
	for len(s.keys) < len(s.heads) {
		current := s.heads[len(s.keys)]
		rest := s.state.streams[current.streamIndex]
		rest.keys = s.skipTo(&rest, current.position, s.direction)
		if err := s.addHead(rest, current.streamIndex, limit); err != nil {
			return err
		}
		s.keys = append(s.keys, current.key)
	}
	return nil
}

func (s scan) prefetchHeads(prefetcher trie.Prefetcher, streams []stream) error {
	s.ranges = s.ranges[:0]
	for index := range streams {
		s.ranges = append(s.ranges, streams[index].keys)
	}
	return prefetcher.PrefetchScans(s.index.Tree, s.ranges, s.direction, 1)
}

// addHead inserts the first entry of rest that is not a head yet, if it is among the best limit.
func (s scan) addHead(rest stream, streamIndex, limit int) (err error) {
	if len(s.heads) == limit {
		rest.keys = s.skipTo(&rest, s.heads[limit-1].position, !s.direction)
	}
	for {
		if s.entries, err = s.reader.Scan(s.entries[:0], s.index.Tree, rest.keys, s.direction, 1, 0); len(s.entries) == 0 {
			return err
		}
		found := head{s.getPosition(s.entries[0].Key), s.entries[0].Key, streamIndex}
		index, isDuplicate := slices.BinarySearchFunc(s.heads, found.position, func(h head, p position) int {
			if s.direction {
				return p.compare(h.position)
			}
			return h.compare(p)
		})
		if !isDuplicate {
			s.heads = slices.Insert(s.heads[:min(len(s.heads), limit-1)], index, found)
			return nil
		}
		rest.keys = s.skipTo(&rest, found.position, s.direction)
	}
}
