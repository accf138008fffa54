package nodestore

import (
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/node"
)

// noBit is below every crit bit. It stands before the first item and after the last.
const noBit = -1

// cutter cuts a sorted sequence of entries or of subtrees into the largest whole subtrees that are within limit. It holds little
// more than one of those.
type cutter[T any] struct {
	limit node.SizeLimit
	// emit receives each subtree. items is valid during the call.
	emit func(items []T) error

	items     []T
	positions []itemPosition
	byteCount int
}

// itemPosition has the crit bit between an item and the one before it, and the item's size.
type itemPosition struct{ leftBit, byteCount int }

// add appends an item whose crit bit with the previous one is leftBit. That is noBit for the first item, and after finish.
func (c *cutter[T]) add(item T, leftBit, byteCount int) error {
	c.items = append(c.items, item)
	c.positions = append(c.positions, itemPosition{leftBit, byteCount})
	c.byteCount += byteCount
	// No later item can join the first subtree then.
	for !c.limit.IsWithin(len(c.items), c.byteCount) {
		if err := c.emitFirst(noBit); err != nil {
			return err
		}
	}
	return nil
}

func (c *cutter[T]) finish() error { return c.finishBefore(noBit) }

// finishBefore emits all items. rightBit is the crit bit between the last and a subtree that the cutter does not get.
func (c *cutter[T]) finishBefore(rightBit int) error {
	for len(c.items) > 0 {
		if err := c.emitFirst(rightBit); err != nil {
			return err
		}
	}
	return nil
}

// emitFirst emits the longest prefix that is a whole subtree: one whose inner crit bits all exceed the two beside it.
func (c *cutter[T]) emitFirst(rightBit int) error {
	count, subtreeBytes := 1, c.positions[0].byteCount
	minBit, byteCount := math.MaxInt, subtreeBytes
	for end := 2; end <= len(c.items); end++ {
		minBit = min(minBit, c.positions[end-1].leftBit)
		byteCount += c.positions[end-1].byteCount
		if minBit < c.positions[0].leftBit || !c.limit.IsWithin(end, byteCount) {
			break
		}
		if end == len(c.items) && rightBit < minBit || end < len(c.items) && c.positions[end].leftBit < minBit {
			count = end
			subtreeBytes = byteCount
		}
	}
	err := c.emit(c.items[:count])
	c.items = slices.Delete(c.items, 0, count)
	c.positions = slices.Delete(c.positions, 0, count)
	c.byteCount -= subtreeBytes
	return err
}
