package codec_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

func TestReaderDecodesEachPrimitive(t *testing.T) {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{7}, 8), 9)
	data = binary.AppendVarint(binary.AppendUvarint(data, math.MaxUint64), math.MinInt64)
	reader := codec.NewReader(codec.AppendPrefixed(data, "text"))
	if reader.ReadUint8() != 7 || reader.ReadUint32() != 8 || reader.ReadUint64() != 9 || reader.ReadUvarint() != math.MaxUint64 ||
		reader.ReadVarint() != math.MinInt64 || string(reader.ReadPrefixed("name", 4)) != "text" || reader.Finish() != nil {
		t.Fatalf("decoded a wrong value before byte %d, error %v", reader.Offset(), reader.Err())
	}
}

func TestReaderRejectsMalformedPrefixedBytes(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty": {}, "truncated": {2, 'a'}, "over the limit": {3, 'a', 'b', 'c'}, "trailing byte": {1, 'a', 'b'},
		"length not minimal": {0x81, 0, 'a'}, "length overflows": bytes.Repeat([]byte{0xff}, 11),
	} {
		reader := codec.NewReader(data)
		reader.ReadPrefixed("name", 2)
		if err := reader.Finish(); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzReaderAcceptsOneEncoding(f *testing.F) {
	f.Add([]byte{0x80, 1, 3, 1, 'a'})
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		encoded := binary.AppendVarint(binary.AppendUvarint(nil, reader.ReadUvarint()), reader.ReadVarint())
		encoded = codec.AppendPrefixed(encoded, reader.ReadPrefixed("name", 200))
		if reader.Finish() == nil && !bytes.Equal(encoded, data) {
			t.Fatalf("accepted %x, which encodes as %x", data, encoded)
		}
	})
}
