package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// The database holds one record for each page, and one state record:
//
//	pageKeyTag, tree name, 0x00, section (2 bytes), id, 0x00 if inner  ->  items
//	stateKey  ->  format version, metadata, each tree's root item
//
// Pages of height 0 and 1 share a section. There a parent lies among its leaf pages, so one disk
// block usually holds both. Every other height has a section of its own.
//
// An item is the length of the prefix that its key shares with the previous key, the rest of the key,
// and a payload. An entry's payload is its value without hashes. A child's payload is its hash,
// height and summary. No other hash is stored: a load recomputes them and compares the result with
// the parent's. The changed items of a page may be stored as a Pebble merge operand in the same format,
// a delta. There an entry omits its long parts if none of them is new; see keptPartLength.
const (
	formatVersion = 1
	pageKeyTag    = 'p'
	stateKey      = "s"
)

const (
	maxIDBytes      = trie.MaxKeyBytes + 1
	maxPayloadBytes = trie.MaxPartCount * (trie.MaxPartBytes + binary.MaxVarintLen32)
)

func appendTreePrefix(destination []byte, tree string) []byte {
	return append(append(append(destination, pageKeyTag), tree...), 0)
}

func getSection(height uint16) uint16 { return max(height, 1) - 1 }

func appendPageKey(destination []byte, tree string, height uint16, id []byte) []byte {
	destination = append(binary.BigEndian.AppendUint16(appendTreePrefix(destination, tree), getSection(height)), id...)
	if height > 0 {
		return append(destination, 0)
	}
	return destination
}

func isLeafPageKey(key []byte) bool { return key[len(key)-1] != 0 }

// recordWriter encodes sorted items.
type recordWriter struct {
	record, previousKey, payload []byte
}

func (w *recordWriter) reset() { w.record, w.previousKey = w.record[:0], w.previousKey[:0] }

func (w *recordWriter) appendItem(key, payload []byte) {
	sharedLength := countSharedBits(key, w.previousKey) / 8
	w.record = codec.AppendPrefixed(binary.AppendUvarint(w.record, uint64(sharedLength)), key[sharedLength:])
	w.record = codec.AppendPrefixed(w.record, payload)
	w.previousKey = append(w.previousKey[:sharedLength], key[sharedLength:]...)
}

func (w *recordWriter) appendEntry(key []byte, value trie.Value) {
	w.payload = value.AppendStripped(w.payload[:0])
	w.appendItem(key, w.payload)
}

// appendPageItem appends the item of p at index.
func (w *recordWriter) appendPageItem(p *page, index int) {
	if p.height == 0 {
		w.appendEntry(p.getKey(index), p.getValue(index))
		return
	}
	w.appendChild(p.getKey(index), p.getSlot(index).childHeight, p.getItemHash(index), decodeSummary(p.getValue(index)))
}

func (w *recordWriter) appendChild(id []byte, height uint16, hash *trie.Hash, total summary) {
	w.payload = binary.AppendUvarint(append(w.payload[:0], hash[:]...), uint64(height))
	w.payload = binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(w.payload, total.Count), total.byteCount), total.Sum)
	w.appendItem(id, w.payload)
}

// encodePage returns the record of p. It is valid until the next call.
func (w *recordWriter) encodePage(p *page) []byte {
	w.reset()
	for index := range int(p.count) {
		w.appendPageItem(p, index)
	}
	return w.record
}

// encodeDelta is encodePage for what changed after savedVersion.
func (w *recordWriter) encodeDelta(p *page, savedVersion uint32) []byte {
	w.reset()
	for index := range int(p.count) {
		switch slot := p.getSlot(index); {
		case slot.version <= savedVersion:
		case p.height == 0 && slot.getLongPartVersion() <= savedVersion:
			w.payload = appendShortParts(w.payload[:0], p.getValue(index))
			w.appendItem(p.getKey(index), w.payload)
		default:
			w.appendPageItem(p, index)
		}
	}
	return w.record
}

// recordReader decodes items from untrusted input. key and payload are valid until the next item.
type recordReader struct {
	codec.Reader
	key, payload []byte
}

func (r *recordReader) reset(record []byte) { r.Reader, r.key = codec.NewReader(record), r.key[:0] }

// readItem advances to the next item. It returns false at the end and after an error.
func (r *recordReader) readItem() bool {
	if r.Remaining() == 0 {
		return false
	}
	sharedLength := r.ReadCount("shared key length", len(r.key))
	r.key = append(r.key[:sharedLength], r.ReadPrefixed("key suffix", maxIDBytes-sharedLength)...)
	r.payload = r.ReadPrefixed("payload", maxPayloadBytes)
	return r.Err() == nil
}

// itemDecoder turns records into items. Its buffers are reusable.
type itemDecoder struct {
	reader                 recordReader
	items                  []item
	arena                  arena
	value, pageKey, record []byte
}

// decodeEntryValue returns the value of the current item, which is valid until the next call.
func (d *itemDecoder) decodeEntryValue() (value trie.Value, err error) {
	if err = checkKey(d.reader.key); err == nil {
		d.value, err = trie.AppendRehashed(d.value[:0], d.reader.payload)
	}
	return d.value, err
}

func (d *itemDecoder) decodeChild(kind trie.Kind) (item, error) {
	id, payload := d.reader.key, codec.NewReader(d.reader.payload)
	var hash trie.Hash
	payload.ReadInto(hash[:])
	height := uint16(payload.ReadCount("height", math.MaxUint16))
	var total summary
	total.Count, total.byteCount, total.Sum = payload.ReadUvarint(), payload.ReadUvarint(), payload.ReadVarint()
	if !isValidID(id) {
		payload.Failf("page id %x is invalid", id)
	}
	return d.arena.newChildItem(kind, id, height, &hash, total), payload.Finish()
}

// decodeItems returns the 1 to maxCount linked items of a record, which are valid until the next call.
func (d *itemDecoder) decodeItems(kind trie.Kind, height uint16, record []byte, maxCount int) ([]item, error) {
	d.reader.reset(record)
	d.arena.reset()
	d.items = d.items[:0]
	for len(d.items) < maxCount && d.reader.readItem() {
		if height == 0 {
			value, err := d.decodeEntryValue()
			if err != nil {
				return nil, err
			}
			d.items = append(d.items, d.arena.newEntryItem(d.reader.key, value))
			continue
		}
		child, err := d.decodeChild(kind)
		if err != nil {
			return nil, err
		}
		d.items = append(d.items, child)
	}
	if len(d.items) == 0 {
		d.reader.Failf("record has no item")
	}
	if err := d.reader.Finish(); err != nil {
		return nil, err
	}
	return d.items, linkItems(height, d.items)
}

func sortTrees(trees map[string]treeState) []treeState {
	return slices.SortedFunc(maps.Values(trees), func(a, b treeState) int { return strings.Compare(a.name, b.name) })
}

// treeRecord is a tree with a record of subtrees that cover it.
type treeRecord struct {
	name   string
	kind   trie.Kind
	record []byte
}

func (t treeRecord) append(destination []byte) []byte {
	return codec.AppendPrefixed(append(codec.AppendPrefixed(destination, t.name), byte(t.kind)), t.record)
}

// readTreeRecords reads trees in name order until the end of the input.
func readTreeRecords(reader *codec.Reader) ([]treeRecord, error) {
	var trees []treeRecord
	for reader.Remaining() > 0 {
		tree := treeRecord{string(reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes)), trie.Kind(reader.ReadUint8()), reader.ReadPrefixed("tree", math.MaxInt)}
		if err := checkTree(tree.name, tree.kind); err != nil {
			reader.Failf("%v", err)
		}
		if len(trees) > 0 && trees[len(trees)-1].name >= tree.name {
			reader.Failf("tree %q follows tree %q, expected increasing names", tree.name, trees[len(trees)-1].name)
		}
		trees = append(trees, tree)
	}
	return trees, reader.Err()
}

func encodeState(trees map[string]treeState, metadata []byte) []byte {
	record := codec.AppendPrefixed([]byte{formatVersion}, metadata)
	var writer recordWriter
	for _, tree := range sortTrees(trees) {
		record = treeRecord{tree.name, tree.kind, writer.encodePage(tree.top)}.append(record)
	}
	return record
}

func decodeState(record []byte) (trees map[string]treeState, metadata []byte, err error) {
	reader := codec.NewReader(record)
	if version := reader.ReadUint8(); version != formatVersion {
		return nil, nil, fmt.Errorf("%w: version is %d, expected %d", ErrUnknownVersion, version, formatVersion)
	}
	metadata = bytes.Clone(reader.ReadPrefixed("metadata", math.MaxInt))
	records, err := readTreeRecords(&reader)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: state record: %w", ErrCorrupt, err)
	}
	trees = map[string]treeState{}
	var decoder itemDecoder
	for _, tree := range records {
		items, err := decoder.decodeItems(tree.kind, 1, tree.record, 1)
		if err != nil {
			return nil, nil, fmt.Errorf("%w: root of tree %q: %w", ErrCorrupt, tree.name, err)
		}
		trees[tree.name] = treeState{tree.name, tree.kind, buildTopPage(tree.kind, items[0])}
	}
	return trees, metadata, nil
}
