package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	indexName = "pages"
	// slotCount bounds the number of pages. Their names are those of the slots, so DeletePages needs no intact index.
	slotCount = 256
	// blockBytes is the unit of a page's size in the index, which then stays the same through most refreshes.
	blockBytes = 16 << 10
)

// PageKey identifies a query with its arguments and its cursor.
type PageKey [sha256.Size]byte

// NewPageKey returns the key of the page that request reads.
func NewPageKey(request *api.QueryRequest) PageKey {
	return sha256.Sum256(append(codec.AppendPrefixed(codec.AppendPrefixed(nil, request.Template), request.Arguments), request.Cursor...))
}

// Page is a verified answer, as the arguments of trie.Proof.Verify.
type Page struct {
	Header    certificate.Header
	Proof     []byte
	HeldParts []trie.LongPart
	// WallTime is the client's clock when it saved the page, and ClusterTime its estimate then, in microseconds.
	WallTime, ClusterTime int64
}

// indexEntry is an element of the index, which lists the pages from the least recently saved or touched. The index is saved before a
// page, so a slot can hold no page or another one, and each page has its key.
type indexEntry struct {
	key        PageKey
	slot       uint8
	blockCount int
}

func getSlotName(slot uint8) string { return fmt.Sprint("page-", slot) }

func (r Records) loadIndex() (index []indexEntry, err error) {
	payload, err := r.Load(indexName)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(payload)
	for reader.Remaining() > 0 && reader.Err() == nil {
		var entry indexEntry
		reader.ReadInto(entry.key[:])
		entry.slot, entry.blockCount = reader.ReadUint8(), int(reader.ReadUint32())
		index = append(index, entry)
	}
	if err := reader.Finish(); err != nil {
		return nil, NewDamageError(indexName, err)
	}
	return index, nil
}

func (r Records) saveIndex(index []indexEntry) error {
	var payload []byte
	for _, entry := range index {
		payload = binary.BigEndian.AppendUint32(append(append(payload, entry.key[:]...), entry.slot), uint32(entry.blockCount))
	}
	return r.saveOnce(indexName, payload)
}

// LoadPage returns nil if no page has key.
func (r Records) LoadPage(key PageKey) (*Page, error) {
	index, err := r.loadIndex()
	position := slices.IndexFunc(index, func(entry indexEntry) bool { return entry.key == key })
	if position < 0 {
		return nil, err
	}
	name := getSlotName(index[position].slot)
	payload, err := r.Load(name)
	if len(payload) < len(key) || PageKey(payload) != key {
		return nil, err
	}
	reader := codec.NewReader(payload[len(key):])
	page := &Page{Header: certificate.ReadHeader(&reader), WallTime: reader.ReadVarint(), ClusterTime: reader.ReadVarint()}
	page.Proof = reader.ReadPrefixed("proof", len(payload))
	for reader.Remaining() > 0 && reader.Err() == nil {
		if isWithheld := reader.ReadUint8() == 1; isWithheld {
			var hash trie.Hash
			reader.ReadInto(hash[:])
			page.HeldParts = append(page.HeldParts, trie.NewWithheldPart(hash))
		} else {
			page.HeldParts = append(page.HeldParts, trie.NewRevealedPart(reader.ReadPrefixed("part", len(payload))))
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, NewDamageError(name, err)
	}
	return page, nil
}

// TouchPage makes the page with key the last to be evicted. It saves the index only for a page in its older half, so that most
// reads write nothing.
func (r Records) TouchPage(key PageKey) error {
	index, err := r.loadIndex()
	position := slices.IndexFunc(index, func(entry indexEntry) bool { return entry.key == key })
	if position < 0 || position >= len(index)/2 {
		return err
	}
	return r.saveIndex(slices.Concat(index[:position], index[position+1:], index[position:position+1]))
}

func (p *Page) encode(key PageKey) []byte {
	payload := binary.AppendVarint(binary.AppendVarint(p.Header.Append(key[:]), p.WallTime), p.ClusterTime)
	payload = codec.AppendPrefixed(payload, p.Proof)
	for index := range p.HeldParts {
		if part := &p.HeldParts[index]; part.IsWithheld() {
			payload = append(append(payload, 1), part.GetData()...)
		} else {
			payload = codec.AppendPrefixed(append(payload, 0), part.GetData())
		}
	}
	return payload
}

// SavePage replaces the page with key, and deletes the oldest ones beyond capacityBytes. It skips a page above that,
// and replaces a damaged index. Calls must not be concurrent.
func (r Records) SavePage(key PageKey, page *Page, capacityBytes int) error {
	payload := page.encode(key)
	added := indexEntry{key: key, blockCount: (len(payload) + blockBytes - 1) / blockBytes}
	if added.blockCount*blockBytes > capacityBytes {
		return nil
	}
	stored, err := r.loadIndex()
	if errors.Is(err, ErrInvalid) {
		err = r.DeletePages()
	}
	if err != nil {
		return err
	}
	var index []indexEntry
	var isSlotUsed [slotCount]bool
	usedBytes, ownSlot := added.blockCount*blockBytes, -1
	for _, entry := range slices.Backward(stored) {
		if entry.key == key {
			ownSlot = int(entry.slot)
		} else if usedBytes += entry.blockCount * blockBytes; usedBytes <= capacityBytes && len(index)+1 < slotCount {
			index, isSlotUsed[entry.slot] = append(index, entry), true
		} else if err := r.Delete(getSlotName(entry.slot)); err != nil {
			return err
		}
	}
	if ownSlot < 0 {
		ownSlot = slices.Index(isSlotUsed[:], false)
	}
	added.slot = uint8(ownSlot)
	slices.Reverse(index)
	if index = append(index, added); !slices.Equal(index, stored) {
		if err := r.saveIndex(index); err != nil {
			return err
		}
	}
	return r.saveOnce(getSlotName(added.slot), payload)
}

// DeletePages deletes all pages, whatever their state or cluster.
func (r Records) DeletePages() error {
	for slot := range slotCount {
		if err := r.Delete(getSlotName(uint8(slot))); err != nil {
			return err
		}
	}
	return r.Delete(indexName)
}
