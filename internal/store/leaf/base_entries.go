package leaf

import (
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// DecodeBaseEntries returns the entries of the record of stub without its delta, which are an earlier version of the leaf. No
// hash is known for those, so nothing checks them. They are valid until the next call.
func (d *Decoder) DecodeBaseEntries(stub *node.Stub, record []byte) ([]trie.Leaf, error) {
	// maxRemovedBytes bounds the keys and values that the delta may have deleted or shortened.
	const maxRemovedBytes = 64 << 10
	_, body, err := splitRecord(record)
	if err == nil && record[0] == compressedFormat {
		body.list, err = d.expandList(body.list)
	}
	if err == nil {
		err = d.merger.merge(&body, nil, int(stub.GetCount())+len(stub.GetDelta()), int(stub.ByteCount)+maxRemovedBytes)
	}
	d.merger.tree.GroupHashes = nil // It aliases record.
	if err != nil {
		return nil, wrapLeafError(stub, err)
	}
	return d.ListEntries(), nil
}

// ListEntries returns the entries of the last record that d has decoded or checked. They are valid until the next call.
func (d *Decoder) ListEntries() []trie.Leaf {
	d.entries = d.entries[:0]
	for index := range d.merger.tree.Entries {
		key, value := d.merger.tree.GetEntry(index)
		d.entries = append(d.entries, trie.Leaf{Key: key, Value: value})
	}
	return d.entries
}
