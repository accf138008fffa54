package terminal

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"unicode"

	"github.com/proofjoin/proofjoin"
)

// maxIndentationBytes bounds the indentation of one json.RawMessage, which is written on one line if it might need more.
const maxIndentationBytes = 1 << 20

// WriteJSON writes value and a line feed as encoding/json does, on one line or indented. It expands
// each proofjoin.Row in value as it reaches it, so it holds one document at a time. It also escapes
// the C1 control characters, on which a terminal can act.
func WriteJSON(output io.Writer, value any, isIndented bool) error {
	return WriteJSONValues(output, []any{value}, isIndented)
}

// WriteJSONValues is WriteJSON for each of values, with one buffer for all.
func WriteJSONValues[T any](output io.Writer, values []T, isIndented bool) error {
	w := &jsonWriter{output: bufio.NewWriterSize(output, 64<<10)}
	w.encoder = json.NewEncoder(&w.leaf)
	w.encoder.SetEscapeHTML(false)
	if isIndented {
		w.indent, w.lineFeed, w.space = "  ", "\n", " "
	}
	for _, value := range values {
		if err := w.writeValue(value, ""); err != nil {
			return err
		}
		w.writeText("\n")
	}
	return w.output.Flush()
}

type jsonWriter struct {
	output *bufio.Writer
	// encoder writes to leaf.
	encoder *json.Encoder
	leaf    bytes.Buffer
	// indent, lineFeed and space are empty for one line.
	indent, lineFeed, space string
}

// writeValue starts each line after the first with prefix.
func (w *jsonWriter) writeValue(value any, prefix string) error {
	switch value := value.(type) {
	case proofjoin.Row:
		return w.writeValue(value.DecodeLazily(), prefix)
	case []any:
		return w.writeItems("[", "]", len(value), prefix, func(index int, prefix string) error { return w.writeValue(value[index], prefix) })
	case map[string]any:
		keys := slices.Sorted(maps.Keys(value))
		return w.writeItems("{", "}", len(keys), prefix, func(index int, prefix string) error {
			if err := w.writeLeaf(keys[index], prefix); err != nil {
				return err
			}
			w.writeText(":", w.space)
			return w.writeValue(value[keys[index]], prefix)
		})
	}
	return w.writeLeaf(value, prefix)
}

func (w *jsonWriter) writeItems(opening, closing string, count int, prefix string, writeItem func(index int, prefix string) error) error {
	w.writeText(opening)
	itemPrefix := prefix + w.indent
	for index := range count {
		if index > 0 {
			w.writeText(",")
		}
		w.writeText(w.lineFeed, itemPrefix)
		if err := writeItem(index, itemPrefix); err != nil {
			return err
		}
	}
	if count > 0 {
		w.writeText(w.lineFeed, prefix)
	}
	w.writeText(closing)
	return nil
}

func (w *jsonWriter) writeLeaf(value any, prefix string) error {
	w.leaf.Reset()
	w.encoder.SetIndent(prefix, w.indent)
	// Any account chooses the nesting of a stored value, whose indentation takes up to its length times its depth.
	if raw, isRaw := value.(json.RawMessage); isRaw && len(raw)*(bytes.Count(raw, []byte("["))+bytes.Count(raw, []byte("{"))) > maxIndentationBytes {
		w.encoder.SetIndent("", "")
	}
	if err := w.encoder.Encode(value); err != nil {
		return err
	}
	// In UTF-8, each C1 control character is this byte and its own code point.
	const leadByte = 0xc2
	text := bytes.TrimSuffix(w.leaf.Bytes(), []byte("\n"))
	for index := bytes.IndexByte(text, leadByte); index >= 0; index = bytes.IndexByte(text, leadByte) {
		if character := rune(text[index+1]); unicode.IsControl(character) {
			fmt.Fprintf(w.output, `%s\u%04x`, text[:index], character)
		} else {
			_, _ = w.output.Write(text[:index+2]) // The last Write returns the first error.
		}
		text = text[index+2:]
	}
	_, err := w.output.Write(text)
	return err
}

func (w *jsonWriter) writeText(texts ...string) {
	for _, text := range texts {
		_, _ = w.output.WriteString(text) // Flush returns the first error.
	}
}
