package slab

// stockLength is the number of blocks of one class that a Stock takes from its pool at once.
const stockLength = 8

// Stock allocates many blocks on one goroutine.
type Stock struct {
	Pool    *Pool
	classes [classCount]struct {
		count  int
		blocks [stockLength]Block
	}
	returned []Block
}

// Take is Pool.Take. next is the address of the block that the next call of this size returns, or 0.
func (s *Stock) Take(blockBytes int) (taken Block, next Address) {
	class := getClass(blockBytes)
	if class >= classCount {
		return s.Pool.Take(blockBytes), 0
	}
	stock := &s.classes[class]
	if stock.count == 0 {
		stock.count = s.Pool.takeBlocks(stock.blocks[:], blockBytes)
	}
	stock.count--
	if taken = stock.blocks[stock.count]; stock.count == 0 {
		stock.count = s.Pool.takeBlocks(stock.blocks[:], blockBytes)
	}
	return taken, stock.blocks[stock.count-1].Start
}

// ReturnBlocks frees the blocks that Take has not returned.
func (s *Stock) ReturnBlocks() {
	s.returned = s.returned[:0]
	for class := range s.classes {
		stock := &s.classes[class]
		s.returned, stock.count = append(s.returned, stock.blocks[:stock.count]...), 0
	}
	s.Pool.Free(s.returned...)
}
