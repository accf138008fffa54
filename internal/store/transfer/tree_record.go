package transfer

import (
	"math"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// TreeRecord is a tree with a record list of subtrees that cover it.
type TreeRecord struct {
	Name string
	Kind trie.Kind
	List []byte
}

// Append appends the encoding of t.
func (t TreeRecord) Append(destination []byte) []byte {
	return codec.AppendPrefixed(append(codec.AppendPrefixed(destination, t.Name), byte(t.Kind)), t.List)
}

// TreeListEnd ends a list of trees before the end of the input. No TreeRecord starts with it.
const TreeListEnd = "\x01\x00"

// ReadTreeRecords reads trees in name order until the end of the input or TreeListEnd.
func ReadTreeRecords(reader *codec.Reader) ([]TreeRecord, error) {
	var trees []TreeRecord
	for reader.Remaining() > 0 {
		name := string(reader.ReadPrefixed("tree name", trie.MaxTreeNameBytes))
		if name == TreeListEnd[1:] {
			break
		}
		tree := TreeRecord{name, trie.Kind(reader.ReadUint8()), reader.ReadPrefixed("tree", math.MaxInt)}
		if err := engine.CheckTree(tree.Name, tree.Kind); err != nil {
			reader.Failf("%v", err)
		}
		if len(trees) > 0 && trees[len(trees)-1].Name >= tree.Name {
			reader.Failf("tree %q follows tree %q, expected increasing names", tree.Name, trees[len(trees)-1].Name)
		}
		trees = append(trees, tree)
	}
	return trees, reader.Err()
}
