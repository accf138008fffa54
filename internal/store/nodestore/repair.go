package nodestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// fetchTimeout bounds the wait for the peers, of one read or of one step of the cleaner.
	fetchTimeout = 5 * time.Second
	// The pause between two attempts of a fetch, and of the rewrite of a segment, doubles up to these.
	maxFetchDelay, maxRewriteDelay = 500 * time.Millisecond, time.Minute
)

var errNoPeer = errors.New("the store has no peer")

// repairer removes damage in two independent steps. A reader that meets a damaged leaf takes its entries from a peer, and
// continues. Any damage also marks its segment: the cleaner rewrites the leaves, and a checkpoint the partitions, which are
// in memory, and then removes the file. That covers dead records, footers and the index alike. See journal/repair.md.
type repairer struct {
	store *Store
	wake  engine.Signal
	// The counters of engine.Statistics.
	damageCount, fetchCount, fetchedBytes atomic.Int64
}

// reportDamage marks the segment with this number, in which a read has failed with damage. A reader of a closed view may
// have met a segment that is gone.
func (r *repairer) reportDamage(number uint32, damage error) {
	if !r.store.space.isDamaged(number) && slices.Contains(r.store.segments.ListNumbers(), number) && r.store.space.markDamaged(number) {
		r.damageCount.Add(1)
		r.store.options.Logger.Warn("found a damaged segment", "segment", number, "error", damage)
		r.wake.Send()
	}
}

// run rewrites the damaged segments until ctx ends.
func (r *repairer) run(ctx context.Context) {
	var retry <-chan time.Time
	for delay := retryDelay; ; {
		select {
		case <-r.wake:
		case <-retry:
		case <-ctx.Done():
			return
		}
		if err := r.rewriteDamaged(ctx); err != nil && ctx.Err() == nil {
			r.store.options.Logger.Error("repair failed", "error", err)
			delay = min(2*delay, maxRewriteDelay)
		} else {
			delay = retryDelay
		}
		if retry = nil; len(r.store.space.listDamaged()) > 0 {
			retry = time.After(delay)
		}
	}
}

// rewriteDamaged makes one pass of the cleaner over the damaged segments.
func (r *repairer) rewriteDamaged(ctx context.Context) error {
	s, c := r.store, &r.store.cleaner
	if err := c.runLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.runLock.Release(1)
	for _, number := range s.space.listDamaged() {
		if !slices.Contains(s.segments.ListNumbers(), number) {
			s.space.clearDamaged(number) // It was released while reportDamage ran.
		} else if !slices.ContainsFunc(s.segments.ListSealed(), func(info segment.Info) bool { return info.Number == number }) {
			if err := s.segments.Seal(); err != nil {
				return err
			}
		}
	}
	defer c.listCandidates() // It asks for the checkpoint.
	return c.cleanSegments(ctx, slices.DeleteFunc(c.listCandidates(), func(state segmentState) bool { return !state.isDamaged }))
}

// readRecord returns the content of one record, also if a purge has just zeroed it, and reports its damage.
func (s *Store) readRecord(location segment.Location) ([]byte, error) {
	content, err := s.readRecordOnce(location)
	if errors.Is(err, engine.ErrCorrupt) {
		if content = s.erased.find(location); content != nil {
			return content, nil
		}
		s.repairer.reportDamage(location.GetSegment(), err)
	}
	return content, err
}

func (s *Store) readRecordOnce(location segment.Location) ([]byte, error) {
	reader := takeLeafReader()
	defer reader.release()
	contents, err := reader.readRecords(s, s.backgroundReaders, []segment.Location{location})
	if err != nil {
		return nil, err
	}
	return bytes.Clone(contents[0]), nil
}

// readStoredLeaf returns the verified entries of the saved stub from its record, and reports its damage.
func (r *repairer) readStoredLeaf(kind trie.Kind, stub *node.Stub) ([]trie.Leaf, error) {
	location := stub.GetLocation()
	content, err := r.store.readRecord(location)
	if err != nil {
		return nil, err
	}
	entries, err := new(leaf.Decoder).DecodeEntries(stub, content, kind)
	if err != nil {
		r.reportDamage(location.GetSegment(), err)
	}
	return entries, err
}

// startFetches returns the context of the fetches of one operation.
func (r *repairer) startFetches() (context.Context, context.CancelFunc) {
	return context.WithTimeout(r.store.background, fetchTimeout)
}

// recoverLeaf returns the verified entries of the saved stub, from its record or else from a peer. It is for each leaf of a batch
// whose read has failed with ErrCorrupt. If shouldRetry is set, it asks the peers until ctx ends, because they may be behind or restarting.
func (r *repairer) recoverLeaf(ctx context.Context, tree treeKey, stub *node.Stub, shouldRetry bool) (entries []trie.Leaf, err error) {
	entries, damage := r.readStoredLeaf(tree.kind, stub)
	if !errors.Is(damage, engine.ErrCorrupt) {
		return entries, damage
	}
	request := subtreeRequest{tree, stub.GetLabel(), stub.Hash, uint64(stub.ByteCount)}
	entries, fetchErr := r.fetchSubtree(ctx, &request, shouldRetry, func(received []trie.Leaf) ([]trie.Leaf, error) {
		// The peer's record may have the same entries as the damaged one.
		var allocator node.HeapAllocator
		defer runtime.KeepAlive(&allocator)
		content := new(leaf.Encoder).EncodeRecord(nil, tree.name, buildSubtree(&allocator, tree.kind, received))
		return new(leaf.Decoder).DecodeEntries(stub, content, tree.kind)
	})
	if fetchErr == nil {
		return entries, nil
	}
	if diskread.IsMediaError(damage) {
		if damage = diskread.Retry(func() (err error) {
			entries, err = r.readStoredLeaf(tree.kind, stub)
			return err
		}); !errors.Is(damage, engine.ErrCorrupt) {
			return entries, damage
		}
	}
	return nil, wrapUnrepaired(tree, damage, fetchErr)
}

// wrapUnrepaired does not wrap fetchErr, which describes a peer.
func wrapUnrepaired(tree treeKey, damage, fetchErr error) error {
	return fmt.Errorf("tree %q: %w; %w: %s", tree.name, damage, engine.ErrUnrepaired, fetchErr.Error())
}

// fetchSubtree returns the entries of request from a peer. deriveEntries, unless nil, gets the entries of a response that is
// another version, and returns the verified ones if it can derive them.
func (r *repairer) fetchSubtree(
	ctx context.Context, request *subtreeRequest, shouldRetry bool, deriveEntries func([]trie.Leaf) ([]trie.Leaf, error),
) (entries []trie.Leaf, err error) {
	fetch := r.store.options.FetchSubtree
	if fetch == nil {
		return nil, errNoPeer
	}
	accept := func(response []byte) (err error) {
		r.fetchedBytes.Add(int64(len(response)))
		if entries, err = decodeEntries(response, request.getMaxVersionBytes()); err != nil || request.matches(entries) {
			return err
		}
		if deriveEntries != nil {
			if entries, err = deriveEntries(entries); err == nil {
				return nil
			}
		}
		return fmt.Errorf("the entries do not have hash %x", request.hash)
	}
	for delay := 10 * time.Millisecond; ; delay = min(2*delay, maxFetchDelay) {
		if err = fetch(ctx, request.encode(), accept); err == nil {
			r.fetchCount.Add(1)
			return entries, nil
		}
		if !shouldRetry {
			return nil, err
		}
		if engine.Sleep(ctx, delay); ctx.Err() != nil {
			return nil, err
		}
	}
}

// replacePartition returns new partitions with the content of damaged, which Open could not load. Its stubs had the only
// locations and deltas of its leaves, so all of those are fetched.
func (r *repairer) replacePartition(tree treeKey, damaged *indexlog.Partition, damage error) ([]*indexlog.Partition, error) {
	s := r.store
	ctx, cancel := r.startFetches()
	defer cancel()
	request := subtreeRequest{tree, record.GetIDLabel(damaged.ID), damaged.Hash, damaged.ByteCount}
	entries, err := r.fetchSubtree(ctx, &request, true, nil)
	if err != nil {
		return nil, wrapUnrepaired(tree, damage, err)
	}
	index := newIndexBuilder(tree.name, tree.kind, s.limits.PartitionStubCount, s.indexStreams.First)
	leaves := newLeafBuilder(tree.name, tree.kind, s.limits.Leaf, s.coldStream, index.addLeaf)
	for _, entry := range entries {
		if err := leaves.addEntry(entry.Key, entry.Value); err != nil {
			return nil, err
		}
	}
	if err := leaves.finishSubtree(); err != nil {
		return nil, err
	}
	err = index.cutter.finish()
	return index.tree.Partitions, err
}
