package trie

// PartMask is a set of part indexes: bit i selects part i.
type PartMask uint32

// AllParts selects every part of a leaf.
const AllParts = ^PartMask(0)

// Entry is a leaf as a Reader returns it. It is read-only, and valid until the reader is reset.
type Entry struct {
	// Key is nil if a lookup found no leaf.
	Key []byte
	// Parts omits trailing empty parts. A part outside the requested PartMask has unspecified bytes.
	Parts [][]byte
}

// GetPart returns the part at index, which is empty if the entry has fewer parts.
func (e Entry) GetPart(index int) []byte {
	if index < len(e.Parts) {
		return e.Parts[index]
	}
	return nil
}

// Reader reads one state. The server's implementation records what each call depends on, as the
// Selection values named below, and proves their union. The client's implementation, Proof, answers
// the same calls from that proof or fails. A tree that does not exist is empty. An empty range
// selects nothing. No method retains its arguments.
type Reader interface {
	// Scan appends the first limit entries of r, in ascending or descending key order.
	// It selects r if it finds fewer than limit entries, and otherwise r up to the last entry.
	// A limit of 0 selects nothing.
	Scan(destination []Entry, tree string, r Range, descending bool, limit int, parts PartMask) ([]Entry, error)

	// Lookup appends one entry for each of keys, which may repeat and may have any order.
	// It selects NewKeyRange of each key.
	Lookup(destination []Entry, tree string, keys [][]byte, parts PartMask) ([]Entry, error)

	// Include selects what Lookup selects, for a caller that does not need the entries.
	Include(tree string, keys [][]byte, parts PartMask) error

	// Aggregate appends the aggregate of each range of a Counted or Summed tree.
	// It selects each range with AggregateOnly.
	Aggregate(destination []Aggregate, tree string, ranges []Range) ([]Aggregate, error)

	// Select returns the key that follows the first offset keys of r, in ascending or descending
	// order, in a Counted or Summed tree. It selects that key without parts, and the part of r that
	// precedes it with AggregateOnly. If r has at most offset keys, it returns nil and selects r
	// with AggregateOnly.
	Select(tree string, r Range, descending bool, offset uint64) ([]byte, error)
}

// Prefetcher is a Reader whose disk reads or cache misses overlap if it learns of several scans at once.
type Prefetcher interface {
	// PrefersPrefetch reports whether PrefetchScans is worth its cost, which may change with each scan.
	PrefersPrefetch() bool
	// PrefetchScans announces a Scan of each range. It selects nothing.
	PrefetchScans(tree string, ranges []Range, descending bool, limit int) error
}

// StreamingReader is a Reader whose scan overlaps its cache misses with the caller's work on the entries.
type StreamingReader interface {
	// VisitScan is Scan, except that it passes each entry to visitor, which must not call the reader.
	VisitScan(visitor EntryVisitor, tree string, r Range, descending bool, limit int, parts PartMask) error
}

// PrefixPrefetcher is a StreamingReader whose scan also overlaps the cache misses of later lookups.
type PrefixPrefetcher interface {
	// PrefetchPrefix announces that the next scan is followed by lookups of keys with prefix. It selects nothing.
	PrefetchPrefix(tree string, prefix []byte)
}

// EntryVisitor receives the entries of a scan. Both arguments are valid as long as an Entry is.
type EntryVisitor interface {
	VisitEntry(key []byte, value Value)
}

// Selection is a non-empty range that a proof must cover.
//
// A proof opens exactly the nodes whose label some selection opens, and the leaves for which
// IsSmallLeaf holds below an opened node. It reveals the union of Parts over the selections that
// contain a leaf's key. The directory opens the leaf or absence of each tree that has a selection.
type Selection struct {
	Range
	Parts PartMask
	// AggregateOnly means that a subtree that lies wholly in the range stays pruned.
	AggregateOnly bool
}

// Opens reports whether s requires the node with this label to be opened.
func (s Selection) Opens(label Label) bool {
	return label.Overlaps(s.Range) && (!s.AggregateOnly || !label.IsWithin(s.Range))
}
