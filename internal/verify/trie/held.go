package trie

// HeldParts is a server's view of what a client holds; see package delta. No verifier uses it.
type HeldParts interface {
	// CountParts returns the number of parts with which the client starts its list of long parts.
	CountParts() int
	// FindPart returns the index of the part with this hash, or -1. Unless needsData, it may be withheld.
	FindPart(hash *Hash, needsData bool) int
	// GetNodeLog returns the list to which a Writer appends the start of each node, or nil.
	GetNodeLog() *[]NodeStart
}

// NodeStart is the offset of a node in a Writer's output, with its form. A node's own bytes end where
// the next node starts.
type NodeStart uint32

// NodeForm is a NodeType, or one of the two special leaves.
type NodeForm uint8

// The forms beyond those of NodeType. A leaf of the form LeafNode has only references to long parts.
const (
	DirectoryLeafForm NodeForm = NodeForm(LeafNode) + 1 + iota
	LongLeafForm
)

const formBits = 3

// NewNodeStart returns the start of a node of this form.
func NewNodeStart(offset int, form NodeForm) NodeStart {
	return NodeStart(offset<<formBits | int(form))
}

// GetOffset returns the offset of the node's first byte.
func (s NodeStart) GetOffset() int { return int(s >> formBits) }

// GetForm returns the node's form.
func (s NodeStart) GetForm() NodeForm { return NodeForm(s & (1<<formBits - 1)) }
