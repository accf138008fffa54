package watch

import "github.com/proofjoin/proofjoin/internal/verify/trie"

// Source is the state that a Recorder reads.
type Source interface {
	trie.Reader
	trie.Prefetcher
}

// recorder does not embed the Reader, so that no read can bypass it.
type recorder struct {
	trie.Prefetcher
	source trie.Reader
	reads  *ReadSet
}

// NewRecorder returns a reader of source that adds what each call selects to reads.
func NewRecorder(source Source, reads *ReadSet) trie.Reader { return &recorder{source, source, reads} }

// Scan implements trie.Reader. It also records the entry after the limit, on which the HasMore of a page depends.
func (r *recorder) Scan(destination []trie.Entry, tree string, keys trie.Range, descending bool, limit int, parts trie.PartMask) ([]trie.Entry, error) {
	if limit <= 0 {
		return destination, nil
	}
	return r.scanWithNextEntry(destination, tree, keys, descending, limit, parts)
}

// RecordFirstEntry implements query.DependencyRecorder.
func (r *recorder) RecordFirstEntry(tree string, keys trie.Range, descending bool) error {
	_, err := r.scanWithNextEntry(nil, tree, keys, descending, 0, 0)
	return err
}

// scanWithNextEntry returns limit entries, and records the range up to the one after them.
func (r *recorder) scanWithNextEntry(destination []trie.Entry, tree string, keys trie.Range, descending bool, limit int, parts trie.PartMask) ([]trie.Entry, error) {
	entries, err := r.source.Scan(destination, tree, keys, descending, limit+1, parts)
	if err != nil {
		return entries, err
	}
	if isFull := len(entries)-len(destination) > limit; isFull && descending {
		keys.Start = entries[len(entries)-1].Key
	} else if isFull {
		keys.End = trie.AppendSuccessor(nil, entries[len(entries)-1].Key)
	}
	r.reads.AddRanges(tree, keys)
	return entries[:min(len(entries), len(destination)+limit)], nil
}

// Lookup implements trie.Reader.
func (r *recorder) Lookup(destination []trie.Entry, tree string, keys [][]byte, parts trie.PartMask) ([]trie.Entry, error) {
	r.reads.AddKeys(tree, keys...)
	return r.source.Lookup(destination, tree, keys, parts)
}

// Include implements trie.Reader. Nothing is proven, so it need not read.
func (r *recorder) Include(tree string, keys [][]byte, _ trie.PartMask) error {
	r.reads.AddKeys(tree, keys...)
	return nil
}

// Aggregate implements trie.Reader.
func (r *recorder) Aggregate(destination []trie.Aggregate, tree string, ranges []trie.Range) ([]trie.Aggregate, error) {
	r.reads.AddRanges(tree, ranges...)
	return r.source.Aggregate(destination, tree, ranges)
}

// Select implements trie.Reader.
func (r *recorder) Select(tree string, keys trie.Range, descending bool, offset uint64) ([]byte, error) {
	r.reads.AddRanges(tree, keys)
	return r.source.Select(tree, keys, descending, offset)
}
