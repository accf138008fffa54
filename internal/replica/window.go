package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// minWindowLength is the number of roots that the window retains whatever their size.
const minWindowLength = 2

// windowCacheDivisor gives the share of the cache that only old roots may retain. The rest of what
// the store reserves for old snapshots is for those that await a certificate, and for checkpoints.
const windowCacheDivisor = 48

// Root is the state after one block. It is immutable.
type Root struct {
	Header   certificate.Header
	Snapshot *store.Snapshot
	Schema   *schema.Schema
	// Catalog is that whose public schema is Schema.
	Catalog *catalog.Catalog
	// EncodedCertificate is set in every Root that leaves this package.
	EncodedCertificate []byte

	certificate *certificate.Certificate
	position    consensus.Position
	// chain ends with the set that signs the next header.
	chain        *checkpoint.Chain
	nonceRoots   []trie.Hash
	schemaChange *api.SchemaChange
}

// withCertificate returns a copy of r that has proof, the certificate of its header.
func (r *Root) withCertificate(proof *certificate.Certificate) *Root {
	certified := *r
	certified.certificate, certified.EncodedCertificate = proof, proof.Append(nil)
	return &certified
}

func (r *Root) getMetadata() *checkpoint.Metadata {
	return &checkpoint.Metadata{Position: r.position, HeaderHash: r.Header.Hash(), Certificate: r.certificate, Transitions: r.chain.ListTransitions(0)}
}

func (r *Root) isWithinBounds(selector *api.RootSelector) bool {
	return r.Header.Height >= selector.MinHeight && r.Header.Timestamp >= selector.MinTimestamp
}

// window holds the certified roots that the replica serves. Readers take no lock; calls of publish
// and clear must not be concurrent.
type window struct {
	retention time.Duration
	// maxSupersededBytes bounds the memory that only old roots keep alive, unless spareBytes is higher.
	maxSupersededBytes int64
	// spareBytes is store.Store.GetSpareBytes, which the caller of publish updates.
	spareBytes int64
	current    atomic.Pointer[windowState]
}

// windowState is one immutable version of a window.
type windowState struct {
	// roots is in ascending order of height, and skips the heights that got no certificate. It is
	// empty while the replica does not serve.
	roots []*Root
	// replaced is closed when the next version is published.
	replaced chan struct{}
	// publishTime has a reading of the monotonic clock.
	publishTime time.Time
}

func newWindow(retention time.Duration, maxSupersededBytes int64) *window {
	w := &window{retention: retention, maxSupersededBytes: maxSupersededBytes}
	w.current.Store(&windowState{replaced: make(chan struct{})})
	return w
}

// publish adds root, which is higher than every root in the window, and drops the old ones.
func (w *window) publish(root *Root) {
	roots := w.current.Load().roots
	for len(roots) >= minWindowLength && (root.Header.Time().Sub(roots[0].Header.Time()) > w.retention || roots[0].Snapshot.RetainsNeededSpace() ||
		root.Snapshot.GetSupersededBytes()-roots[0].Snapshot.GetSupersededBytes() > max(w.maxSupersededBytes, w.spareBytes)) {
		roots = roots[1:]
	}
	// A new array lets the garbage collector free the dropped roots.
	w.replace(slices.Concat(roots, []*Root{root}))
}

func (w *window) clear() { w.replace(nil) }

func (w *window) replace(roots []*Root) {
	close(w.current.Swap(&windowState{roots, make(chan struct{}), time.Now()}).replaced)
}

// getNewest returns the highest root, or nil.
func (s *windowState) getNewest() *Root {
	if len(s.roots) == 0 {
		return nil
	}
	return s.roots[len(s.roots)-1]
}

// findRoot returns the root at height, or nil.
func (s *windowState) findRoot(height uint64) *Root {
	index, isFound := slices.BinarySearchFunc(s.roots, height, func(root *Root, height uint64) int {
		return cmp.Compare(root.Header.Height, height)
	})
	if !isFound {
		return nil
	}
	return s.roots[index]
}
