package record

import (
	"bytes"
	"testing"
)

// FuzzFind requires that Find returns each payload of a sorted list, and survives any other input.
func FuzzFind(f *testing.F) {
	var writer Writer
	for _, keyLength := range []int{1, 127, 128, 256, 300} {
		for _, payloadLength := range []int{0, 1, 127, 128} {
			writer.Append(append(bytes.Repeat([]byte{0xff}, keyLength), byte(payloadLength)), bytes.Repeat([]byte{7}, payloadLength))
			f.Add(writer.Bytes)
			f.Add(writer.Bytes[:len(writer.Bytes)-1])
		}
	}
	f.Fuzz(func(t *testing.T, list []byte) {
		Find(list, []byte{0xff, 0xff, 0xff})
		var reader Reader
		var rewritten Writer
		for reader.Reset(list); reader.Next() && bytes.Compare(reader.Key, rewritten.previousKey) > 0; {
			rewritten.Append(reader.Key, reader.Payload)
			if actual := Find(rewritten.Bytes, reader.Key); actual == nil || !bytes.Equal(actual, reader.Payload) {
				t.Fatalf("payload of key %x is %x, expected %x", reader.Key, actual, reader.Payload)
			}
		}
	})
}
