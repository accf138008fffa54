package bench

import (
	"encoding/binary"
	"fmt"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const (
	// highestValue bounds the buckets: 71 minutes in microseconds, 4 s in nanoseconds or 4 GiB.
	highestValue = 1 << 32
	// fineFigures gives buckets at most 0.8% wide, and coarseFigures at most 6.3%.
	fineFigures   = 2
	coarseFigures = 1
)

// histogram counts non-negative values. The merge of two histograms equals the histogram of all their values.
type histogram struct {
	buckets  *hdrhistogram.Histogram
	sum, max int64
}

func newHistogram(significantFigures int) histogram {
	return histogram{buckets: hdrhistogram.New(1, highestValue, significantFigures)}
}

func (h *histogram) record(value int64) {
	value = max(0, value)
	_ = h.buckets.RecordValue(min(value, highestValue)) // fails only for a value out of range
	h.sum += value
	h.max = max(h.max, value)
}

func (h *histogram) merge(other histogram) {
	if other.buckets == nil { // absent from a report file
		return
	}
	h.buckets.Merge(other.buckets)
	h.sum += other.sum
	h.max = max(h.max, other.max)
}

func (h *histogram) count() int64 { return h.buckets.TotalCount() }

func (h *histogram) mean() float64 { return divide(float64(h.sum), float64(h.count())) }

// percentile returns the upper bound of the bucket that holds the percentile, so it never understates.
func (h *histogram) percentile(percent float64) float64 {
	return float64(min(h.buckets.ValueAtQuantile(percent), h.max))
}

// MarshalBinary encodes the precision, sum, maximum and the counts up to the last non-zero one, as uvarints.
func (h histogram) MarshalBinary() ([]byte, error) {
	snapshot := h.buckets.Export()
	counts := snapshot.Counts
	for len(counts) > 0 && counts[len(counts)-1] == 0 {
		counts = counts[:len(counts)-1]
	}
	var data []byte
	for _, value := range append([]int64{snapshot.SignificantFigures, h.sum, h.max, int64(len(counts))}, counts...) {
		data = binary.AppendUvarint(data, uint64(value))
	}
	return data, nil
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (h *histogram) UnmarshalBinary(data []byte) error {
	reader := codec.NewReader(data)
	figures := reader.ReadUvarint()
	if figures != fineFigures && figures != coarseFigures {
		return fmt.Errorf("histogram has %d significant figures, expected %d or %d", figures, coarseFigures, fineFigures)
	}
	snapshot := newHistogram(int(figures)).buckets.Export()
	h.sum, h.max = int64(reader.ReadUvarint()), int64(reader.ReadUvarint())
	for index := range reader.ReadCount("histogram bucket count", len(snapshot.Counts)) {
		snapshot.Counts[index] = int64(reader.ReadUvarint())
	}
	h.buckets = hdrhistogram.Import(snapshot)
	return reader.Finish()
}

// divide returns 0 for a zero divisor, since JSON cannot represent NaN.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}
