package strictjson

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errInvalidUTF16 = errors.New("the text is not valid UTF-16: it has half a surrogate pair or half a code unit")

// utf16ByteOrders maps a byte order mark to its order.
var utf16ByteOrders = map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}

// escapePattern matches each escape of a JSON string. Its group matches an unpaired surrogate.
var escapePattern = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f]..)|.)`)

// CheckEscapes rejects an escape in the JSON text that encoding/json would decode to U+FFFD.
func CheckEscapes(text []byte) error {
	if bytes.Contains(text, []byte(`\ud`)) || bytes.Contains(text, []byte(`\uD`)) {
		for _, match := range escapePattern.FindAllSubmatch(text, -1) {
			if match[1] != nil {
				return fmt.Errorf(`the escape \%s is half of a surrogate pair`, match[1])
			}
		}
	}
	return nil
}

// NewTextReader returns input without its byte order mark. It converts UTF-16 to UTF-8, and fails where that is invalid.
func NewTextReader(input io.Reader) io.Reader {
	text := bufio.NewReader(input)
	mark, _ := text.Peek(2) // The next read repeats an error.
	if input = text; utf16ByteOrders[string(mark)] != nil {
		input = transform.NewReader(text, utf16Validator{order: utf16ByteOrders[string(mark)]})
	}
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// checkSurrogates returns an error that names the first line of data with invalid UTF-16 or an escaped unpaired surrogate.
func checkSurrogates(data []byte) error {
	text, err := io.ReadAll(NewTextReader(bytes.NewReader(data)))
	lineNumber := 0
	for line := range bytes.SplitSeq(text, []byte{'\n'}) {
		lineNumber++
		if escapeErr := CheckEscapes(line); escapeErr != nil {
			err = escapeErr
			break
		}
	}
	if err != nil {
		return fmt.Errorf("line %d: %w", lineNumber, err)
	}
	return nil
}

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
		case len(rest) < size, size == 4 && utf16.DecodeRune(rune(v.order.Uint16(rest)), rune(v.order.Uint16(rest[2:]))) == utf8.RuneError:
			err = errInvalidUTF16
		case readBytes+size > len(destination):
			err = transform.ErrShortDst
		default:
			readBytes += size
		}
	}
	return copy(destination, source[:readBytes]), readBytes, err
}
