package workload

import (
	"bytes"
	"compress/gzip"
	"testing"
)

func TestRealisticTextKeepsTheLengthsAndCompressesLikeEnglish(t *testing.T) {
	var text []byte
	size := Size{Median: 110, Sigma: 0.8, Max: 3000}
	for index := uint64(0); len(text) < 28_000; index++ {
		first, second := newStream(1, postText, index), newStream(1, postText, index)
		realistic, random := first.drawText(size, true), second.drawText(size, false)
		if len(realistic) != len(random) {
			t.Fatalf("text %d has %d bytes, expected %d as without realistic_text", index, len(realistic), len(random))
		}
		text = append(text, realistic...)
	}
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	// Writing to memory cannot fail.
	_, _ = compressor.Write(text)
	_ = compressor.Close()
	if ratio := float64(compressed.Len()) / float64(len(text)); ratio < 0.46 || ratio > 0.54 {
		t.Errorf("the text compresses to %.2f of its length, expected 0.46 to 0.54", ratio)
	}
}
