// Package jsonl reads and writes the JSON Lines format of import and export: one object per line,
// with the key "collection" and the fields of one document.
package jsonl

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/proofjoin/proofjoin/internal/client/structs"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

// CollectionKey is the key of a line that names its collection.
const CollectionKey = "collection"

// textSuffix follows the name of a JSON field whose value is a string that holds its exact text. Export
// uses it for a text with whitespace between its tokens, which could break the line and which import
// otherwise removes.
const textSuffix = ":text"

// ParseObject splits one JSON object into its values. It rejects a repeated key, which
// encoding/json would drop silently.
func ParseObject(data []byte) (map[string]json.RawMessage, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return nil, fmt.Errorf("found %.32q, expected a JSON object", data)
	}
	values := map[string]json.RawMessage{}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return nil, fmt.Errorf("invalid JSON: %w", replaceEOF(err))
		}
		name, _ := token.(string)
		var value json.RawMessage
		if err = decoder.Decode(&value); err == nil && values[name] != nil {
			err = errors.New("the key occurs twice")
		}
		if err != nil {
			return nil, fmt.Errorf("field %.64q: %w", name, replaceEOF(err))
		}
		values[name] = value
	}
	if token, _ := decoder.Token(); token != json.Delim('}') {
		return nil, errors.New("invalid JSON: the object does not end with }")
	}
	if rest := data[decoder.InputOffset():]; len(bytes.TrimSpace(rest)) > 0 {
		return nil, fmt.Errorf("data follows the object: %.16q; expected one object, or one on each line that ends with LF or CRLF", rest)
	}
	return values, nil
}

// replaceEOF keeps the end of a truncated object from being taken for the end of the input.
func replaceEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// checkText rejects the JSON that encoding/json would decode to other characters.
func checkText(value []byte) error {
	if !utf8.Valid(value) {
		return errors.New("the text is not valid UTF-8")
	}
	return strictjson.CheckEscapes(value)
}

// DecodeFields converts the values of ParseObject for collection.Encode. It keeps the tokens of a
// JSON field and the digits of a number. values may be a row that `proofjoin query` has printed with hidden fields.
func DecodeFields(collection *schema.Collection, values map[string]json.RawMessage) (map[string]any, error) {
	if text := values[query.HiddenFieldsKey]; text != nil {
		hidden, err := ParseObject(text)
		if err != nil {
			return nil, fmt.Errorf("key %q: %w", query.HiddenFieldsKey, err)
		}
		if values, err = structs.MergeHiddenFields(values, hidden); err != nil {
			return nil, err
		}
	}
	fields := make(map[string]any, len(values))
	for key, value := range values {
		name, isText := strings.CutSuffix(key, textSuffix)
		field, err := collection.FindField(name)
		switch isJSON := err == nil && field.Type == schema.JSON; {
		case !isJSON:
			fields[key], err = decodeValue(value)
		case !isText:
			fields[name], err = compactJSON(value)
		case values[name] != nil:
			err = fmt.Errorf("the object also has the key %q", name)
		default:
			fields[name], err = decodeJSONText(value)
		}
		if err != nil {
			return nil, fmt.Errorf("field %.64q: %w", key, err)
		}
	}
	return fields, nil
}

func decodeValue(value json.RawMessage) (decoded any, err error) {
	if err := checkText(value); err != nil {
		return nil, err
	}
	if value[0] == '"' && !bytes.Contains(value, []byte(`\`)) {
		return string(value[1 : len(value)-1]), nil
	}
	decoder := json.NewDecoder(bytes.NewReader(value))
	decoder.UseNumber()
	err = decoder.Decode(&decoded)
	return decoded, err
}

func compactJSON(value json.RawMessage) (json.RawMessage, error) {
	var compacted bytes.Buffer
	err := json.Compact(&compacted, value)
	return compacted.Bytes(), err
}

// decodeJSONText returns the JSON text in the value of a key with textSuffix.
func decodeJSONText(value json.RawMessage) (json.RawMessage, error) {
	decoded, err := decodeValue(value)
	text, _ := decoded.(string)
	if err == nil && !json.Valid([]byte(text)) {
		err = fmt.Errorf("value is %.64s, expected a string that holds JSON", value)
	}
	return json.RawMessage(text), err
}

// ParseLine returns the complete document of one line.
func ParseLine(current *schema.Schema, line []byte) (schema.Document, error) {
	values, err := ParseObject(line)
	if err != nil {
		return schema.Document{}, err
	}
	var name string
	if json.Unmarshal(values[CollectionKey], &name) != nil {
		return schema.Document{}, fmt.Errorf("field %q: it is missing or not a string", CollectionKey)
	}
	delete(values, CollectionKey)
	collection, err := current.FindCollection(name)
	if err != nil {
		return schema.Document{}, fmt.Errorf("field %q: %w", CollectionKey, err)
	}
	fields, err := DecodeFields(collection, values)
	if err != nil {
		return schema.Document{}, err
	}
	document, err := collection.Encode(fields)
	if field := collection.BlockTimeField; err == nil && field != nil && fields[field.Name] == nil {
		err = fmt.Errorf("field %q: it is missing, and an imported document keeps its own time", field.Name)
	}
	if err == nil {
		err = collection.CheckPatterns(document.Key, document.Body)
	}
	return document, err
}

// AppendLine appends the line of a document, with its fields in the schema's order.
func AppendLine(destination []byte, collection *schema.Collection, fields map[string]any) ([]byte, error) {
	buffer := bytes.NewBuffer(destination)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	// Names are ASCII identifiers, for which Go and JSON quoting agree.
	fmt.Fprintf(buffer, "{%q:%q", CollectionKey, collection.Name)
	for _, field := range collection.Fields {
		if value := fields[field.Name]; value != nil {
			key := field.Name
			if text, isJSON := value.(json.RawMessage); isJSON {
				if compacted, err := compactJSON(text); err == nil && len(compacted) < len(text) {
					key, value = key+textSuffix, string(text)
				}
			}
			buffer.WriteString(`,"` + key + `":`)
			if err := encoder.Encode(value); err != nil {
				return destination, fmt.Errorf("field %q of collection %q: %w", field.Name, collection.Name, err)
			}
			buffer.Truncate(buffer.Len() - len("\n"))
		}
	}
	buffer.WriteString("}\n")
	return buffer.Bytes(), nil
}

// ParseAssignments converts FIELD=VALUE arguments for collection.Encode. The value of a JSON field
// or of a string array is JSON; any other is plain text.
func ParseAssignments(collection *schema.Collection, assignments []string) (map[string]any, error) {
	fields := map[string]any{}
	for _, assignment := range assignments {
		name, text, found := strings.Cut(assignment, "=")
		if _, isRepeated := fields[name]; !found || isRepeated {
			return nil, fmt.Errorf("argument is %.64q, expected FIELD=VALUE with each field at most once", assignment)
		}
		field, err := collection.FindField(name)
		if err != nil {
			return nil, err
		}
		if fields[name] = text; field.Type != schema.JSON && field.Type != schema.StringArray {
			continue
		}
		if !json.Valid([]byte(text)) {
			return nil, fmt.Errorf("field %q: value is %.64q, expected JSON", name, text)
		}
		decoded, err := DecodeFields(collection, map[string]json.RawMessage{name: json.RawMessage(strings.TrimSpace(text))})
		if err != nil {
			return nil, err
		}
		fields[name] = decoded[name]
	}
	return fields, nil
}
