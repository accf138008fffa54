package nodestore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// fetchTimeout bounds the wait for the peers, for one leaf or one piece of a partition.
	fetchTimeout = 5 * time.Second
	// restoreDelay is how long the peers have for a leaf before its parity is read too.
	restoreDelay = 100 * time.Millisecond
	// The pause between two attempts of a fetch, and of the rewrite of a segment, doubles up to these.
	maxFetchDelay, maxRewriteDelay = 500 * time.Millisecond, time.Minute
)

var errNoPeer = errors.New("the store has no peer")

// repairer removes damage in two independent steps. A reader that meets a damaged leaf takes its entries from a peer or from parity, and
// continues. Any damage also marks its segment: the cleaner rewrites the leaves, and a checkpoint the partitions, which are
// in memory, and then removes the file. That covers dead records, footers and the index alike. See journal/repair.md.
type repairer struct {
	store *Store
	wake  engine.Signal
	// retryDeadline, unless nil, ends the retries of all unreadable records; see retryRead.
	retryDeadline atomic.Pointer[time.Time]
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
		} else {
			r.retryDeadline.Store(nil)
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

// readStoredLeaf returns the verified entries of the saved stub from its record at location, and reports its damage.
func (r *repairer) readStoredLeaf(kind trie.Kind, stub *node.Stub, location segment.Location) ([]trie.Leaf, error) {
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

// retryRead repeats read, of the segment with this number, during an outage of the disk. All reads share the deadline of the first that has
// failed, so lasting damage costs one wait, however many records it covers. A successful retry or the repair of all damage resets that
// deadline. So does the first failure of another segment, unless it follows so soon that it belongs to the same damage.
func (r *repairer) retryRead(ctx context.Context, number uint32, read func() error) error {
	if last := r.retryDeadline.Load(); r.store.space.markRetried(number) && last != nil && time.Since(*last) > diskread.RetryDuration {
		r.retryDeadline.CompareAndSwap(last, nil)
	}
	deadline := time.Now().Add(diskread.RetryDuration)
	if !r.retryDeadline.CompareAndSwap(nil, &deadline) {
		deadline = *cmp.Or(r.retryDeadline.Load(), &deadline)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := diskread.RetryContext(ctx, read)
	if err == nil {
		r.retryDeadline.Store(nil)
	}
	return err
}

// checkLeaf reports the damage of the saved stub, unless its segment is marked already. It is for background work that skips a
// batch whose read has failed with ErrCorrupt, because it holds a pin and so must not wait for a peer.
func (r *repairer) checkLeaf(kind trie.Kind, stub *node.Stub) {
	if !r.store.space.isDamaged(stub.GetLocation().GetSegment()) {
		_, _ = r.readStoredLeaf(kind, stub, stub.GetLocation())
	}
}

// recoverLeaf returns the verified entries of the saved stub, from its record, a peer or its parity. It is for each leaf of a batch
// whose read has failed with ErrCorrupt. If shouldRetry is set, it asks the peers until fetchTimeout, because they may be behind or restarting.
func (r *repairer) recoverLeaf(ctx context.Context, tree treeKey, stub *node.Stub, shouldRetry bool) (entries []trie.Leaf, err error) {
	location := stub.GetLocation() // The repair of its segment may move the record meanwhile.
	entries, damage := r.readStoredLeaf(tree.kind, stub, location)
	if !errors.Is(damage, engine.ErrCorrupt) {
		return entries, damage
	}
	entries, fetchErr := r.fetchOrRestoreLeaf(ctx, tree, stub, location, shouldRetry)
	if fetchErr == nil {
		return entries, nil
	}
	if diskread.IsMediaError(damage) {
		if damage = r.retryRead(ctx, location.GetSegment(), func() (err error) {
			entries, err = r.readStoredLeaf(tree.kind, stub, stub.GetLocation())
			return err
		}); !errors.Is(damage, engine.ErrCorrupt) {
			return entries, damage
		}
	}
	return nil, wrapUnrepaired(tree, damage, fetchErr)
}

// fetchOrRestoreLeaf asks the peers, and reads the parity of the leaf's record once they have failed or after restoreDelay. The first
// success ends the other. A peer's answer is a few KB, whereas parity takes the whole stripe, whose bad sectors may be slow. The error is the fetch's.
func (r *repairer) fetchOrRestoreLeaf(ctx context.Context, tree treeKey, stub *node.Stub, location segment.Location, shouldRetry bool) ([]trie.Leaf, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fetched []trie.Leaf
	var fetchErr error
	fetchDone := make(chan struct{})
	go func() {
		defer close(fetchDone)
		if fetched, fetchErr = r.fetchLeaf(ctx, tree, stub, shouldRetry); fetchErr == nil {
			cancel()
		}
	}()
	select {
	case <-fetchDone:
	case <-time.After(restoreDelay):
	}
	var restored []trie.Leaf
	content, err := r.store.segments.RestoreRecord(ctx, location)
	if err == nil {
		restored, err = new(leaf.Decoder).DecodeEntries(stub, content, tree.kind)
	}
	if err == nil {
		cancel()
	}
	<-fetchDone // It reads stub.
	if err == nil {
		return restored, nil
	}
	return fetched, fetchErr
}

func (r *repairer) fetchLeaf(ctx context.Context, tree treeKey, stub *node.Stub, shouldRetry bool) ([]trie.Leaf, error) {
	request := subtreeRequest{tree: tree, label: stub.GetLabel(), hash: stub.Hash, byteCount: uint64(stub.ByteCount)}
	return r.fetchSubtree(ctx, &request, shouldRetry, func(received []trie.Leaf) ([]trie.Leaf, error) {
		// The peer's record may have the same entries as the damaged one.
		var allocator node.HeapAllocator
		defer runtime.KeepAlive(&allocator)
		content := new(leaf.Encoder).EncodeRecord(nil, tree.name, buildSubtree(&allocator, tree.kind, received))
		return new(leaf.Decoder).DecodeEntries(stub, content, tree.kind)
	})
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
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	accept := func(response []byte) (err error) {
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
	fetch := func() error { return r.callPeers(ctx, request, accept) }
	if shouldRetry {
		err = retryFetch(ctx, fetch)
	} else {
		err = fetch()
	}
	if err != nil {
		return nil, err
	}
	r.fetchCount.Add(1)
	return entries, nil
}

// callPeers makes one attempt of request, which takes at most fetchTimeout.
func (r *repairer) callPeers(ctx context.Context, request *subtreeRequest, accept func(response []byte) error) error {
	if r.store.options.FetchSubtree == nil {
		return errNoPeer
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return r.store.options.FetchSubtree(ctx, request.encode(), func(response []byte) error {
		r.fetchedBytes.Add(int64(len(response)))
		return accept(response)
	})
}

// retryFetch calls fetch until it succeeds, and starts no call after fetchTimeout.
func retryFetch(ctx context.Context, fetch func() error) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for delay := 10 * time.Millisecond; ; delay = min(2*delay, maxFetchDelay) {
		err := fetch()
		if err == nil || errors.Is(err, errNoPeer) {
			return err
		}
		if engine.Sleep(ctx, delay); ctx.Err() != nil {
			return err
		}
	}
}
