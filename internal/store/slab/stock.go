package slab

const (
	// refillLength is the number of blocks of one class that a Stock takes from its pool at once.
	refillLength = 8
	stockLength  = 2 * refillLength
)

// Stock allocates many blocks on one goroutine.
type Stock struct {
	Pool     *Pool
	classes  [classCount]classStock
	returned []Block
}

// classStock is a queue of blocks, from start to end. Reserve has returned the first reservedCount.
type classStock struct {
	start, end, reservedCount int
	blocks                    [stockLength]Block
}

// refill appends at least one block to a queue that is not full.
func (c *classStock) refill(pool *Pool, blockBytes int) {
	if c.end+refillLength > stockLength {
		c.start, c.end = 0, copy(c.blocks[:], c.blocks[c.start:c.end])
	}
	c.end += pool.takeBlocks(c.blocks[c.end:min(c.end+refillLength, stockLength)], blockBytes)
}

// Take is Pool.Take.
func (s *Stock) Take(blockBytes int) Block {
	class := getClass(blockBytes)
	if class >= classCount {
		return s.Pool.Take(blockBytes)
	}
	stock := &s.classes[class]
	if stock.start == stock.end {
		stock.refill(s.Pool, blockBytes)
	}
	stock.start, stock.reservedCount = stock.start+1, max(stock.reservedCount-1, 0)
	return stock.blocks[stock.start-1]
}

// Reserve returns the address of a block that a later Take of this size returns, so that the caller can
// prefetch it. It returns each address once, and 0 for a size that has no class or too many reservations.
func (s *Stock) Reserve(blockBytes int) Address {
	class := getClass(blockBytes)
	if class >= classCount || s.classes[class].reservedCount == stockLength {
		return 0
	}
	stock := &s.classes[class]
	if stock.start+stock.reservedCount == stock.end {
		stock.refill(s.Pool, blockBytes)
	}
	stock.reservedCount++
	return stock.blocks[stock.start+stock.reservedCount-1].Start
}

// ReturnBlocks frees the blocks that Take has not returned.
func (s *Stock) ReturnBlocks() {
	s.returned = s.returned[:0]
	for class := range s.classes {
		stock := &s.classes[class]
		s.returned = append(s.returned, stock.blocks[stock.start:stock.end]...)
		stock.start, stock.end, stock.reservedCount = 0, 0, 0
	}
	s.Pool.Free(s.returned...)
}
