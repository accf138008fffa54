package relay

import (
	"math"
	"slices"
)

// maxSingleRow is the size up to which every replica links to every other.
const maxSingleRow = 8

// grid puts replica i in row i/width and column i%width. A missing index is an empty cell, so adding
// or removing a replica moves no other one unless the width changes.
type grid struct {
	width uint32
	// rows lists the members of each row in ascending order.
	rows [][]uint32
}

// newGrid takes the members in strictly ascending order.
func newGrid(members []uint32) grid {
	cellCount := members[len(members)-1] + 1
	layout := grid{width: cellCount}
	if cellCount > maxSingleRow {
		layout.width = uint32(math.Ceil(math.Sqrt(float64(cellCount))))
	}
	layout.rows = make([][]uint32, layout.getRow(cellCount-1)+1)
	for _, member := range members {
		layout.rows[layout.getRow(member)] = append(layout.rows[layout.getRow(member)], member)
	}
	return layout
}

func (g *grid) getRow(replica uint32) int { return int(replica / g.width) }

func (g *grid) contains(replica uint32) bool {
	return g.getRow(replica) < len(g.rows) && containsReplica(g.rows[g.getRow(replica)], replica)
}

func (g *grid) areNeighbors(a, b uint32) bool {
	return a/g.width == b/g.width || a%g.width == b%g.width
}

func containsReplica(ascending []uint32, replica uint32) bool {
	_, found := slices.BinarySearch(ascending, replica)
	return found
}
