package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/statesync"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// DefaultRetention is that of a new archive.
	DefaultRetention = 30 * 24 * time.Hour
	// A chain restarts with a whole layer at maxChainLength layers, or at maxChainSizeFactor times the size of its subtree.
	// Those bound the requests and the bytes that a restore reads.
	maxChainLength     = 32
	maxChainSizeFactor = 2
)

// ErrConcurrentSnapshot is the error of the later of two concurrent writers.
var ErrConcurrentSnapshot = errors.New("another snapshot was added to the archive meanwhile, so this one was discarded")

var errUnlistedSnapshot = errors.New(`the storage does not list the new snapshot; some S3 servers do that for a prefix with "//", "/./" or "/../"`)

// SnapshotSource is a replica.
type SnapshotSource interface {
	// FetchOffer leases a state. previousHeight is that of the newest snapshot, or 0.
	FetchOffer(ctx context.Context, previousHeight uint64) (*statesync.ArchiveOffer, error)
	// FetchChunk answers a transfer.Request for the state at height, and renews its lease. An empty request only renews.
	FetchChunk(ctx context.Context, height uint64, request []byte) ([]byte, error)
}

// SnapshotOptions describes a snapshot. The zero value is valid.
type SnapshotOptions struct {
	// IsFull makes the snapshot share no object with earlier ones.
	IsFull bool
	// Retention, unless 0, replaces that of the archive.
	Retention time.Duration
	// OnDamage, unless nil, receives each damage to the previous snapshot that the new one avoids. Calls may be concurrent.
	OnDamage func(error)
	// OnWait, unless nil, receives the tasks of a schema change for which the snapshot waits, whenever they change.
	OnWait func(tasks []string)
	// AfterCommit, unless nil, runs once the snapshot is stored, and while its lease is still being renewed.
	AfterCommit func(SnapshotResult)
}

// SnapshotResult describes an added snapshot.
type SnapshotResult struct {
	Header certificate.Header
	// WrittenBytes is the size of the new objects, and TotalBytes that of all objects of the snapshot. ReadBytes is that of the
	// layers that were read from the archive.
	WrittenBytes, TotalBytes, ReadBytes int64
}

// snapshotWriter writes the layers of one snapshot. It verifies each new layer against the certified root before it stores it.
type snapshotWriter struct {
	archive  *Archive
	source   SnapshotSource
	onDamage func(error)
	current  *snapshot
	// previous has no subtree if nothing is to be reused.
	previous *snapshot
	// layerSizes has the layers that existed at the start.
	layerSizes map[string]int64
	takedowns  *takedownFilter

	writtenBytes, readBytes atomic.Int64
}

// AddSnapshot stores the difference between the newest snapshot and the state of source.
func (a *Archive) AddSnapshot(ctx context.Context, source SnapshotSource, options SnapshotOptions) (result SnapshotResult, err error) {
	w := &snapshotWriter{archive: a, source: source, onDamage: options.OnDamage}
	if w.onDamage == nil {
		w.onDamage = func(error) {}
	}
	if err := w.prepareSnapshot(ctx, options); err != nil {
		return result, err
	}
	renewalContext, stopRenewal := context.WithCancel(ctx)
	defer stopRenewal()
	go w.renewLease(renewalContext)
	current := w.current
	current.Chains = make([][]layer, len(current.subtrees))
	if err := runConcurrently(ctx, len(current.subtrees), func(ctx context.Context, index int) (err error) {
		current.Chains[index], err = w.writeSubtree(ctx, &current.subtrees[index])
		return err
	}); err != nil {
		// The pruning that follows another writer's snapshot deletes the temporary files of this one.
		if sequences, _ := a.listSequences(ctx); len(sequences) > 0 && sequences[len(sequences)-1] >= current.sequence {
			return result, ErrConcurrentSnapshot
		}
		return result, err
	}
	indexBytes, err := a.commitSnapshot(ctx, current)
	if err != nil {
		return result, err
	}
	result = SnapshotResult{Header: *current.getHeader(), WrittenBytes: w.writtenBytes.Load() + indexBytes, TotalBytes: indexBytes, ReadBytes: w.readBytes.Load()}
	sizes := map[string]int64{} // The halves of a split subtree share layers.
	for _, stored := range slices.Concat(current.Chains...) {
		result.TotalBytes += stored.StoredBytes - sizes[stored.Name]
		sizes[stored.Name] = stored.StoredBytes
	}
	if options.AfterCommit != nil {
		options.AfterCommit(result)
	}
	return result, nil
}

// prepareSnapshot reads the newest snapshot, and leases the next one.
func (w *snapshotWriter) prepareSnapshot(ctx context.Context, options SnapshotOptions) error {
	a := w.archive
	var previousHeight uint64
	var err error
	switch w.previous, err = a.readNewestSnapshot(ctx); {
	case errors.Is(err, ErrEmpty):
		w.previous = &snapshot{snapshotIndex: snapshotIndex{Retention: DefaultRetention}}
	case errors.Is(err, ErrDamaged): // The retention is unknown then, and a guess could prune too much.
		return fmt.Errorf("%w; delete that object to continue from the snapshot before it", err)
	case err != nil:
		return err
	default:
		previousHeight = w.previous.getHeader().Height
	}
	// The listing may take longer than an unused lease lasts.
	if !options.IsFull {
		if w.layerSizes, err = a.objects.List(ctx, layerPrefix); err != nil {
			return err
		}
	}
	offer, err := waitForOffer(ctx, w.source, previousHeight, options.OnWait)
	if err != nil {
		return err
	}
	w.current, err = a.verifyIndex(w.previous.sequence+1, snapshotIndex{
		Version: formatVersion, Metadata: offer.Metadata, Manifest: offer.Manifest, Catalog: offer.Catalog, Retention: cmp.Or(options.Retention, w.previous.Retention),
		RestoreHeight: offer.RestoreHeight, PreviousDigest: w.previous.digest,
	})
	if err != nil {
		return fmt.Errorf("the replica's offer: %w", err)
	}
	header := w.current.getHeader()
	if header.Height < previousHeight {
		return fmt.Errorf("the replica's state has height %d, expected at least %d, that of the archive's newest snapshot", header.Height, previousHeight)
	}
	w.takedowns, err = newTakedownFilter(offer, !bytes.Equal(offer.Catalog, w.previous.Catalog) || offer.RestoreHeight != w.previous.RestoreHeight)
	if options.IsFull {
		w.previous = &snapshot{}
	}
	return err
}

// renewLease covers the times in which w only reads the archive. The next chunk reports a failure.
func (w *snapshotWriter) renewLease(ctx context.Context) {
	for ticks := time.Tick(statesync.RenewalInterval); ; {
		select {
		case <-ticks:
			_, _ = w.source.FetchChunk(ctx, w.current.getHeader().Height, nil)
		case <-ctx.Done():
			return
		}
	}
}

// findBase returns the largest subtree of the previous snapshot that overlaps subtree, and its chain, or nil.
func (w *snapshotWriter) findBase(subtree *treeSubtree) (base *treeSubtree, chain []layer) {
	candidates := w.previous.subtrees
	compare := func(index int) int {
		return cmp.Or(strings.Compare(candidates[index].treeName, subtree.treeName), record.CompareIDs(candidates[index].ID, subtree.ID))
	}
	for index := sort.Search(len(candidates), func(index int) bool { return compare(index) >= 0 }); index < len(candidates) && compare(index) == 0; index++ {
		if base == nil || candidates[index].ByteCount > base.ByteCount {
			base, chain = &candidates[index], w.previous.Chains[index]
		}
	}
	return base, chain
}

// writeSubtree returns the chain of subtree.
func (w *snapshotWriter) writeSubtree(ctx context.Context, subtree *treeSubtree) ([]layer, error) {
	chain, err := w.extendChain(ctx, subtree)
	if errors.Is(err, ErrDamaged) {
		w.onDamage(err)
	} else if chain != nil || err != nil {
		return chain, err
	}
	chain, err = w.appendLayer(ctx, subtree, nil, nil)
	if chain == nil && err == nil {
		err = fmt.Errorf("the replica's entries of subtree %x of tree %q do not have the certified hash %x", subtree.ID, subtree.treeName, subtree.Hash)
	}
	return chain, err
}

// extendChain returns a chain for subtree that starts with one of the previous snapshot, or nil if subtree needs a new one.
func (w *snapshotWriter) extendChain(ctx context.Context, subtree *treeSubtree) ([]layer, error) {
	base, chain := w.findBase(subtree)
	if base == nil {
		return nil, nil
	}
	var storedBytes int64
	var chunkBytes uint64
	for _, stored := range chain {
		if size, exists := w.layerSizes[stored.Name]; !exists {
			return nil, fmt.Errorf("%w: object %s is missing", ErrDamaged, stored.Name)
		} else if size != stored.StoredBytes {
			return nil, wrapDamage(stored.Name, fmt.Errorf("it has %d bytes, expected %d", size, stored.StoredBytes))
		}
		storedBytes += stored.StoredBytes
		chunkBytes += stored.ChunkBytes
	}
	isUnchanged := base.Hash == subtree.Hash
	isErased, coversAll := w.takedowns.getPredicate(subtree.treeName)
	// A single layer with the same hash holds only current entries.
	if isUnchanged && (len(chain) == 1 || isErased == nil && !coversAll) {
		return chain, nil
	}
	isTooLong := len(chain) >= maxChainLength || chunkBytes > maxChainSizeFactor*subtree.ByteCount || base.Count > transfer.MaxKnownEntryCount
	if coversAll || isTooLong && !isUnchanged {
		return nil, nil
	}
	holdsErased := false
	entries, err := w.archive.readChain(ctx, chain, func(entry trie.Leaf) { holdsErased = holdsErased || isErased != nil && isErased(entry) })
	if w.readBytes.Add(storedBytes); err != nil || holdsErased {
		return nil, err
	}
	if isUnchanged {
		return chain, nil
	}
	return w.appendLayer(ctx, subtree, chain, entries)
}

// appendLayer stores the difference between subtree and knownEntries, which are those of chain. It returns nil if the result
// has another hash than subtree, which a collision of the entries' fingerprints can cause.
func (w *snapshotWriter) appendLayer(ctx context.Context, subtree *treeSubtree, chain []layer, knownEntries []trie.Leaf) ([]layer, error) {
	request := transfer.Request{TreeName: subtree.treeName, Ranges: []transfer.IDRange{{FirstID: subtree.ID, LastID: subtree.ID}}, KnownEntries: knownEntries}
	chunk, err := w.source.FetchChunk(ctx, w.current.getHeader().Height, request.Encode())
	if err != nil {
		return nil, err
	}
	entries, err := transfer.DecodeEntries(chunk, knownEntries, ignoreEntry)
	if err != nil {
		return nil, fmt.Errorf("the replica's chunk of tree %q: %w", subtree.treeName, err)
	}
	if transfer.HashEntries(subtree.kind, entries) != subtree.Hash {
		return nil, nil
	}
	compressed := compressObject(chunk)
	// One directory for all snapshots would exceed the 5 million names that ext4 can index.
	added := layer{fmt.Sprintf("%s%s/%x", layerPrefix, formatNumber(w.current.sequence), sha256.Sum256(compressed)), int64(len(compressed)), uint64(len(chunk))}
	if err := w.archive.objects.Put(ctx, added.Name, compressed); err != nil {
		return nil, fmt.Errorf("write object %s: %w", added.Name, err)
	}
	w.writtenBytes.Add(added.StoredBytes)
	return append(slices.Clip(chain), added), nil
}

// commitSnapshot writes the index of s, and returns its size.
func (a *Archive) commitSnapshot(ctx context.Context, s *snapshot) (int64, error) {
	content, err := json.Marshal(s.snapshotIndex)
	if err != nil {
		return 0, err
	}
	name, compressed := getSnapshotName(s.sequence), compressObject(content)
	err = a.objects.Create(ctx, name, compressed)
	isCreated := err == nil
	if !isCreated {
		// The write may have taken effect and lost its response, and its repetition then finds the name taken.
		switch stored, readErr := a.objects.Get(ctx, name); {
		case readErr == nil && bytes.Equal(stored, compressed):
		case readErr == nil || errors.Is(err, fs.ErrExist) && errors.Is(readErr, fs.ErrNotExist):
			return 0, ErrConcurrentSnapshot
		default:
			return 0, fmt.Errorf("write object %s: %w", name, err)
		}
	}
	// Without a listing, an equal index that was not created here may be an earlier snapshot of the same state.
	if err = a.checkIndexIsListed(ctx, s.sequence, content); errors.Is(err, ErrConcurrentSnapshot) || errors.Is(err, errUnlistedSnapshot) && isCreated {
		err = errors.Join(err, a.objects.Delete(ctx, name))
	}
	return int64(len(compressed)), err
}

// checkIndexIsListed returns an error unless the index with content, which has just been stored as sequence, is the newest
// or has a successor. Its name is also free if another writer has used it, and that snapshot has been pruned along with this one's layers.
func (a *Archive) checkIndexIsListed(ctx context.Context, sequence uint64, content []byte) error {
	sequences, err := a.listSequences(ctx)
	switch {
	case err != nil:
		return err
	case len(sequences) == 0 || sequences[len(sequences)-1] < sequence:
		return errUnlistedSnapshot
	case sequences[len(sequences)-1] == sequence:
		return nil
	case !slices.Contains(sequences, sequence+1):
		return ErrConcurrentSnapshot
	}
	next, err := a.readSnapshot(ctx, sequence+1)
	if err == nil && !bytes.Equal(next.PreviousDigest, computeDigest(content)) {
		return ErrConcurrentSnapshot
	}
	return err
}
