package relay

import (
	"math"
	"slices"
)

// maxSingleRow is the size up to which every replica links to every other.
const maxSingleRow = 8

// maxUndividedWidth is the width up to which a relay sends to every member of its row or column itself.
const maxUndividedWidth = 12

// MaxUndividedReplicas is the size up to which the grid has no sections, so that Message.Urgent costs nothing.
const MaxUndividedReplicas = maxUndividedWidth * maxUndividedWidth

// grid puts replica i in row i/width and column i%width. A missing index is an empty cell, so adding
// or removing a replica moves no other one unless the width changes. Indexes are never reused, so most cells may be
// empty, and the number of members decides whether there are several rows and sections.
type grid struct {
	width uint32
	// sectionLength divides each row and column into sections of this many cells. It is width in a narrow grid.
	sectionLength uint32
	// rows lists the members of each row in ascending order.
	rows [][]uint32
}

// newGrid takes the members in strictly ascending order.
func newGrid(members []uint32) grid {
	cellCount := members[len(members)-1] + 1
	layout := grid{width: cellCount}
	if len(members) > maxSingleRow {
		layout.width = uint32(math.Ceil(math.Sqrt(float64(cellCount))))
	}
	if layout.sectionLength = layout.width; len(members) > MaxUndividedReplicas {
		layout.sectionLength = uint32(math.Ceil(math.Sqrt(float64(layout.width))))
	}
	layout.rows = make([][]uint32, layout.getRow(cellCount-1)+1)
	for _, member := range members {
		layout.rows[layout.getRow(member)] = append(layout.rows[layout.getRow(member)], member)
	}
	return layout
}

func (g *grid) getRow(replica uint32) int { return int(replica / g.width) }

// countColumns returns the width, without the empty cells of a single row.
func (g *grid) countColumns() int {
	if len(g.rows) == 1 {
		return len(g.rows[0])
	}
	return int(g.width)
}

// getSection returns the index of the section of its row that holds replica.
func (g *grid) getSection(replica uint32) uint32 { return replica % g.width / g.sectionLength }

// getSectionCells returns the first cell and the length of the section of its row that holds replica.
func (g *grid) getSectionCells(replica uint32) (first, length uint32) {
	first = replica - replica%g.width%g.sectionLength
	return first, min(g.sectionLength, g.width-first%g.width)
}

// getColumnSection returns the index of the section of its column that holds replica.
func (g *grid) getColumnSection(replica uint32) uint32 { return replica / g.width / g.sectionLength }

func (g *grid) hasSections() bool { return g.sectionLength < g.width }

func (g *grid) contains(replica uint32) bool {
	return g.getRow(replica) < len(g.rows) && containsReplica(g.rows[g.getRow(replica)], replica)
}

func (g *grid) areNeighbors(a, b uint32) bool {
	return a/g.width == b/g.width || a%g.width == b%g.width
}

// findSectionEntry returns the cell through which from reaches its neighbor to: the one that has the
// offset of from within the section of to. The cell may be empty. Within one section it is to.
func (g *grid) findSectionEntry(from, to uint32) uint32 {
	fromPosition, toPosition, stride := from%g.width, to%g.width, uint32(1)
	if fromPosition == toPosition {
		fromPosition, toPosition, stride = from/g.width, to/g.width, g.width
	}
	if fromPosition/g.sectionLength == toPosition/g.sectionLength {
		return to
	}
	// The last section may be shorter.
	offset := fromPosition % g.sectionLength
	if sectionStart := toPosition - toPosition%g.sectionLength; sectionStart+g.sectionLength > g.width {
		offset %= g.width - sectionStart
	}
	return to - toPosition%g.sectionLength*stride + offset*stride
}

func containsReplica(ascending []uint32, replica uint32) bool {
	_, found := slices.BinarySearch(ascending, replica)
	return found
}
