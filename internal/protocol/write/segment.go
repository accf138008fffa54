package write

// SegmentKind tells whether the last write of a block is only a segment of one, and which.
type SegmentKind uint8

// A split write has a FirstSegment, any number of NextSegment and a LastSegment, in different blocks.
const (
	NoSegment SegmentKind = iota
	FirstSegment
	NextSegment
	LastSegment
)
