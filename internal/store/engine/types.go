package engine

import "github.com/proofjoin/proofjoin/internal/verify/trie"

// Statistics holds a store's gauges, and its counters since Open.
type Statistics struct {
	// ResidentBytes is the size of the latest snapshot in memory, and InnerBytes that of its part above the leaves.
	ResidentBytes, InnerBytes int64
	// SlabBytes is the memory for trees: ResidentBytes, what waits for old snapshots, and FreeBytes.
	SlabBytes, FreeBytes int64
	// DiskBytes is the size of the files.
	DiskBytes int64
	// PageLoadCount counts the leaves loaded from disk, and ReadCount the reads, of which one may serve several.
	PageLoadCount, ReadCount int64
	// WrittenBytes counts all bytes appended, CleanedBytes those that the cleaner copied, and ZeroedBytes those that purges overwrote.
	WrittenBytes, CleanedBytes, ZeroedBytes int64
	// DamageCount counts the segments that were found damaged, and DamagedSegmentCount is the number of those that remain.
	DamageCount, DamagedSegmentCount int64
	// FetchCount counts the leaves and partitions that peers supplied, and FetchedBytes all their responses.
	FetchCount, FetchedBytes int64
	// ScrubbedBytes counts the bytes that the scrubber read, ScrubPassBytes those of its last pass, and ScrubPassCount its finished passes.
	ScrubbedBytes, ScrubPassBytes, ScrubPassCount int64
}

// TreeSize describes a non-empty tree.
type TreeSize struct {
	Name string
	Kind trie.Kind
	// ByteCount is the total length of the keys and values.
	EntryCount, ByteCount uint64
}

// ScanWindow is the Limit entries of Range that follow the first SkipCount.
type ScanWindow struct {
	Range            trie.Range
	SkipCount, Limit int
}

// TreeSpan locates the nodes of one tree in the output of Prover.AppendProof, from Start to End, exclusive.
type TreeSpan struct {
	Start, End int
	// HasLongParts means that the nodes add to the list of long parts, which shifts the indexes in later trees.
	HasLongParts bool
}
