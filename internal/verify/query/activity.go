package query

import (
	"bytes"
	"errors"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/activity"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// A merge proves an entry, or its absence, for each stream. With activity sets, it walks the buckets in its direction
// instead, and reads only the streams whose fingerprints they have. Both give the same keys, so a server takes the way
// that it expects to be shorter, and a client the one that its proof covers. See journal/activity-sets.md.
const (
	// streamProofBytes is the proof of one stream's entry, or of its absence, in a tree of middling size.
	streamProofBytes = 320
	// bucketProofBytes is the proof of a bucket's leaf without its set.
	bucketProofBytes = 12
	// A server reads sets in batches that double up to maxSetBatchLength, so it loads about twice its budget at most.
	maxSetBatchLength = 64
	// filterBits is the number of leading bits of a fingerprint that index activityWalk.filter.
	filterBits = 16
)

var (
	schemaKeys = [][]byte{[]byte(schema.TreeKey)}
	// errOverBudget ends a server's walk whose proof would be longer than that of the merge.
	errOverBudget = errors.New("the activity sets exceed their budget")
)

// activityWalk is the scratch space of one read through activity sets.
type activityWalk struct {
	// reader is the proof, or on a server the reader whose reads are not proven.
	reader trie.Reader
	// streams is sorted, and filter has a bit for each of them.
	streams []fingerprintedStream
	filter  [1 << filterBits / 64]uint64
	// witnesses is sorted, and empty on a server.
	witnesses []witness
	// groups and ranges record the reads of a server, which proves them if it completes the walk.
	groups []matchGroup
	ranges []trie.Range
	// found holds the entries of the current bucket.
	found             []head
	sets              []trie.Entry
	elements          []activity.Element
	values            []schema.Value
	keys, primaryKeys [][]byte
}

type fingerprintedStream struct {
	fingerprint uint32
	*stream
}

// matchGroup is the scans of the streams that have one fingerprint of one set.
type matchGroup struct {
	rangeCount, limit int
	// missingCount is the fingerprint's count, less the entries that are part of the result. If it is 0, they are witnesses.
	missingCount int64
}

// planActivity lets a sibling or the page read activity sets, if its streams are ordered by the time of such an index.
func (n *node) planActivity() {
	if n.operator == scanOperator && n.list != nil && n.index.CanHaveActivitySets() && len(n.equalities) == n.index.DeclaredCount-1 {
		n.activityTree = n.index.GetActivityTree()
		n.allowsWitnesses = !n.index.CarriesPins || n.collection.Primary().CarriesPins
	}
}

// mergeActiveStreams is mergeStreams through activity sets. It returns false if the caller must merge instead.
func (s scan) mergeActiveStreams(limit int) (isMerged bool, err error) {
	if s.activityTree == "" || !s.openWalk() {
		return false, nil
	}
	buckets, err := s.walkBuckets(limit)
	if s.walk.reader == s.reader || errors.Is(err, errOverBudget) {
		// The merge fails too if the proof covers neither way.
		return err == nil, nil
	} else if err != nil {
		return false, err
	}
	return true, s.proveWalk(buckets)
}

func (e *Executor) getWalk() *activityWalk {
	if e.walk == nil {
		e.walk = new(activityWalk)
	}
	return e.walk
}

// openWalk prepares Executor.walk. It returns false unless the sets are complete, and the client can read them.
func (s scan) openWalk() bool {
	reader := s.TierReader
	proof, isProof := s.reader.(*trie.Proof)
	// A waiting query would depend on the newest set, which each write changes.
	if _, isRecorder := s.reader.(DependencyRecorder); isProof && proof.HasTree(s.activityTree) && proof.Reveals(schema.Tree, schemaKeys[0], 0) {
		reader = proof
	} else if isProof || isRecorder || reader == nil || !s.knowsActivitySets || s.state.spentBytes > s.getActivityBudget() {
		return false
	}
	var err error
	if s.entries, err = reader.Lookup(s.entries[:0], schema.Tree, schemaKeys, 1<<schema.ActivityPart); err != nil || !s.index.HasActivityID(s.entries[0].GetPart(schema.ActivityPart)) {
		return false
	}
	w := s.getWalk()
	w.reader, w.streams, w.witnesses, w.groups, w.ranges = reader, w.streams[:0], w.witnesses[:0], w.groups[:0], w.ranges[:0]
	clear(w.filter[:])
	for index := range s.state.streams {
		if next := &s.state.streams[index]; !next.keys.IsEmpty() {
			fingerprint := activity.ComputeFingerprint(next.prefix)
			w.streams = append(w.streams, fingerprintedStream{fingerprint, next})
			word, bit := locateFilterBit(fingerprint)
			w.filter[word] |= bit
		}
	}
	if len(w.streams) == 0 {
		return false
	}
	slices.SortFunc(w.streams, func(a, b fingerprintedStream) int { return a.compareFingerprint(b.fingerprint) })
	if isProof && s.allowsWitnesses {
		s.listWitnesses(proof)
	}
	return true
}

func (f fingerprintedStream) compareFingerprint(other uint32) int {
	return int(f.fingerprint) - int(other)
}

func locateFilterBit(fingerprint uint32) (word uint32, bit uint64) {
	index := fingerprint >> (activity.FingerprintBits - filterBits)
	return index / 64, 1 << (index % 64)
}

// getActivityBudget returns the estimated proof bytes of a merge, which all rounds of a server's scan may spend on sets.
func (s scan) getActivityBudget() int { return len(s.state.streams) * streamProofBytes }

// spendBytes adds to a server's estimate of its proof. The proof itself bounds the work of a client.
func (s scan) spendBytes(byteCount int) error {
	if s.state.spentBytes += byteCount; s.state.spentBytes > s.getActivityBudget() && s.walk.reader != s.reader {
		return errOverBudget
	}
	return nil
}

// getBucketRange returns the keys of the buckets in which a stream can have an entry.
func (s scan) getBucketRange() trie.Range {
	first, end := ^activity.Bucket(0), []byte{}
	for _, next := range s.walk.streams {
		first = min(first, activity.GetBucket(next.keys.Start[len(next.prefix):]))
		if suffix, isBounded := bytes.CutPrefix(next.keys.End, next.prefix); !isBounded {
			end = nil
		} else if end != nil && bytes.Compare(suffix, end) > 0 {
			end = suffix
		}
	}
	start := len(s.arena)
	s.arena = first.AppendKey(s.arena)
	return trie.Range{Start: s.getStored(start), End: end}
}

// walkBuckets sets Executor.keys to the first limit keys of the streams, and returns the range of the sets that it has read.
func (s scan) walkBuckets(limit int) (visited trie.Range, err error) {
	w, visited := s.walk, s.getBucketRange()
	s.keys = s.keys[:0]
	for remaining, batchLength := visited, 1; ; batchLength = min(2*batchLength, maxSetBatchLength) {
		if w.reader == s.reader {
			batchLength = 1 // A proof ends with the last set that the walk needs.
		}
		if w.sets, err = w.reader.Scan(w.sets[:0], s.activityTree, remaining, s.direction, batchLength, trie.AllParts); err != nil {
			return visited, err
		}
		for _, set := range w.sets {
			if err := s.readBucket(set, limit-len(s.keys)); err != nil {
				return visited, err
			}
			if len(s.keys) == limit && s.direction {
				return s.narrowRange(visited, GreaterOrEqual, set.Key), nil
			} else if len(s.keys) == limit {
				return s.narrowRange(visited, LessOrEqual, set.Key), nil
			}
		}
		if len(w.sets) < batchLength {
			return visited, nil
		} else if lastKey := w.sets[batchLength-1].Key; s.direction {
			remaining = s.narrowRange(remaining, Less, lastKey)
		} else {
			remaining = s.narrowRange(remaining, Greater, lastKey)
		}
	}
}

// readBucket appends to Executor.keys the first limit keys that the streams have in the bucket of set.
func (s scan) readBucket(set trie.Entry, limit int) (err error) {
	w, setBytes := s.walk, bucketProofBytes
	for _, part := range set.Parts {
		setBytes += len(part)
	}
	if err := s.spendBytes(setBytes); err != nil {
		return err
	}
	if w.elements, err = activity.DecodeSet(w.elements[:0], set.Parts); err != nil {
		return err
	}
	w.found = w.found[:0]
	for _, element := range w.elements {
		if word, bit := locateFilterBit(element.Fingerprint); w.filter[word]&bit != 0 {
			if err := s.readElement(activity.GetBucket(set.Key), element, limit); err != nil {
				return err
			}
		}
	}
	if slices.SortFunc(w.found, func(a, b head) int { return a.compare(b.position) }); s.direction {
		slices.Reverse(w.found)
	}
	for _, found := range w.found[:min(len(w.found), limit)] {
		s.keys = append(s.keys, found.key)
		w.groups[found.streamIndex].missingCount--
	}
	return nil
}

// readElement adds to activityWalk.found the entries in bucket of the streams with the fingerprint of element, or at
// least the first limit of each. Their streamIndex is the index of their group.
func (s scan) readElement(bucket activity.Bucket, element activity.Element, limit int) (err error) {
	w, group := s.walk, matchGroup{limit: limit, missingCount: element.Count}
	index, isMatch := slices.BinarySearchFunc(w.streams, element.Fingerprint, fingerprintedStream.compareFingerprint)
	if !isMatch {
		return nil
	}
	witnesses := w.findWitnesses(bucket, element)
	for ; index < len(w.streams) && w.streams[index].fingerprint == element.Fingerprint; index++ {
		keys := s.narrowToBucket(w.streams[index].stream, bucket)
		s.entries = s.entries[:0]
		for _, next := range witnesses {
			if keys.Contains(next.key) {
				s.entries = append(s.entries, trie.Entry{Key: next.key})
			}
		}
		if witnesses == nil {
			if s.entries, err = w.reader.Scan(s.entries, s.index.Tree, keys, s.direction, limit, 0); err != nil {
				return err
			}
		}
		for _, entry := range s.entries {
			w.found = append(w.found, head{s.getPosition(entry.Key), entry.Key, len(w.groups)})
		}
		w.ranges, group.rangeCount = append(w.ranges, keys), group.rangeCount+1
		if err := s.spendBytes(max(len(s.entries), 1) * streamProofBytes); err != nil {
			return err
		}
	}
	w.groups = append(w.groups, group)
	return nil
}

func (s scan) narrowToBucket(active *stream, bucket activity.Bucket) trie.Range {
	start := len(s.arena)
	s.arena = bucket.AppendKey(append(s.arena, active.prefix...))
	keys := s.narrowRange(active.keys, GreaterOrEqual, s.getStored(start))
	start = len(s.arena)
	s.arena = bucket.GetNext().AppendKey(append(s.arena, active.prefix...))
	return s.narrowRange(keys, Less, s.getStored(start))
}

// proveWalk selects the sets in buckets, and the scans of each group whose entries are not witnesses.
func (s scan) proveWalk(buckets trie.Range) (err error) {
	w := s.walk
	if err := s.reader.Include(schema.Tree, schemaKeys, 1<<schema.ActivityPart); err != nil {
		return err
	}
	if w.sets, err = s.reader.Scan(w.sets[:0], s.activityTree, buckets, s.direction, s.getActivityBudget(), trie.AllParts); err != nil {
		return err
	}
	ranges := w.ranges
	for _, group := range w.groups {
		for _, keys := range ranges[:group.rangeCount] {
			if s.allowsWitnesses && group.missingCount == 0 && !keys.IsEmpty() {
				s.state.witnessed = append(s.state.witnessed, keys)
			} else if s.entries, err = s.reader.Scan(s.entries[:0], s.index.Tree, keys, s.direction, group.limit, 0); err != nil {
				return err
			}
		}
		ranges = ranges[group.rangeCount:]
	}
	slices.SortFunc(s.state.witnessed, func(a, b trie.Range) int { return bytes.Compare(a.Start, b.Start) })
	return nil
}
