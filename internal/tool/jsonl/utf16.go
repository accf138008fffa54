package jsonl

import (
	"encoding/binary"
	"errors"
	"unicode"
	"unicode/utf16"

	"golang.org/x/text/transform"
)

var errInvalidUTF16 = errors.New("the text is not valid UTF-16: it has half a surrogate pair or half a code unit")

// utf16ByteOrders maps a byte order mark to its order.
var utf16ByteOrders = map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}

// utf16Validator copies its input, and fails where the library's decoder would substitute U+FFFD.
type utf16Validator struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (v utf16Validator) Transform(destination, source []byte, atEOF bool) (writtenBytes, readBytes int, err error) {
	for err == nil && readBytes < len(source) {
		rest, size := source[readBytes:], 2
		if len(rest) >= 2 && utf16.IsSurrogate(rune(v.order.Uint16(rest))) {
			size = 4
		}
		switch {
		case len(rest) < size && !atEOF:
			err = transform.ErrShortSrc
		case len(rest) < size, size == 4 && utf16.DecodeRune(rune(v.order.Uint16(rest)), rune(v.order.Uint16(rest[2:]))) == unicode.ReplacementChar:
			err = errInvalidUTF16
		case readBytes+size > len(destination):
			err = transform.ErrShortDst
		default:
			readBytes += size
		}
	}
	return copy(destination, source[:readBytes]), readBytes, err
}
