package state

import (
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// readChunkLength is the number of lookups or scans on one goroutine.
const readChunkLength = 256

// startChunks starts read in group for each chunk of count elements, from start to end, exclusive.
func startChunks(group *errgroup.Group, count int, read func(start, end int) error) {
	for start := 0; start < count; start += readChunkLength {
		group.Go(func() error { return read(start, min(start+readChunkLength, count)) })
	}
}

// startLookups starts reading keys from a tree in group, with overlapped cache misses and disk reads.
// visit receives the index of each key and its value, or nil. Its calls may be concurrent.
func (e *execution) startLookups(group *errgroup.Group, treeName string, keys [][]byte, visit func(index int, value trie.Value)) {
	tree := e.snapshot.Tree(treeName)
	startChunks(group, len(keys), func(start, end int) error {
		var buffer [readChunkLength]trie.Value
		values, err := tree.GetAll(buffer[:0], keys[start:end])
		for offset, value := range values {
			visit(start+offset, value)
		}
		return err
	})
}

// prefetchWrites reads, in a few batches, what executing the writes one by one will probably read.
// It has no effect on the outcome, so it need not validate or authorize anything.
func (e *execution) prefetchWrites(writes []*write.Signed) {
	// changed lists the documents whose body or embedded values may change.
	changed := make([]*document, 0, len(writes))
	for _, signed := range writes {
		if signed == nil {
			continue
		}
		e.scratch = write.AppendAccountKey(e.scratch[:0], signed.Account)
		e.requestDocument(e.getCollection(e.schema.Accounts), e.scratch)
		for index := range signed.Operations {
			changed = e.prefetchOperation(changed, &signed.Operations[index])
		}
	}
	e.loadRequested()
	for _, c := range e.collections {
		for _, p := range c.pinnedBy {
			e.prefetchReferrers(p, changed)
		}
	}
	e.loadRequested()
}

// prefetchOperation requests the documents that operation names or refers to, and appends those that
// it may change.
func (e *execution) prefetchOperation(changed []*document, operation *write.Operation) []*document {
	c := e.collectionsByName[operation.Collection]
	if c == nil {
		return changed
	}
	d, proposed := e.requestDocument(c, operation.Key), &version{body: operation.Body}
	if operation.Kind == write.Check {
		return changed
	}
	if e.mayHaveTombstones(c) {
		e.requestTombstone(d)
	}
	if proposed.body == nil {
		// A deletion has no body, but its key may hold references.
		proposed.body = []byte(schema.AbsentPin)
	}
	for _, embedded := range c.EmbeddedIn {
		if key := e.getReference(d, proposed, embedded.By); key != nil {
			changed = append(changed, e.requestDocument(e.getCollection(embedded.Collection), key))
		}
	}
	for _, p := range c.pins {
		if p.Parent != nil {
			continue
		}
		if key := e.getReference(d, proposed, p.Field); key != nil {
			e.requestDocument(p.target, key)
		}
	}
	if len(c.pinnedBy) > 0 {
		changed = append(changed, d)
	}
	return changed
}

// prefetchReferrers requests the documents that pin one of targets along p.
func (e *execution) prefetchReferrers(p *pin, targets []*document) {
	groups := make([]*referrers, 0, len(targets))
	for _, target := range targets {
		if target.collection == p.target && isValidKey(target) {
			groups = append(groups, e.getReferrers(p, target.key))
		}
	}
	e.scanReferrers(p, groups)
	for _, r := range groups {
		for rank := range r.stored {
			e.requestReferrer(p, r, rank)
		}
	}
}

// isValidKey reports whether the key of d, whose collection has a primary key of one field, is one whole component.
func isValidKey(d *document) bool {
	component, rest := d.collection.PrimaryKey[0].Type.CutComponent(d.key)
	return component != nil && len(rest) == 0
}
