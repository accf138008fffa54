// Package strictjson decodes JSON files that people write. It accepts a byte order mark and any
// line ending, rejects unknown and duplicate keys, and names the line and field in each error.
package strictjson

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxDepth limits the nesting of decoded structs, maps and slices. Each of a query's 64 nodes can take two levels, and a condition four.
const maxDepth = 2*64 + 4

// File is a decoded file. It maps a path, such as "collections[0].name", to its position.
type File struct {
	data    []byte
	offsets map[string]int
	decoder *json.Decoder
}

// Decode decodes data, of at most maxBytes, into the struct that destination points to. Keys match
// json tags exactly, a null is the same as an omitted key, and numbers in an `any` are json.Number.
func Decode(data []byte, maxBytes int, destination any) (*File, error) {
	file, err := DecodeWithReplacement(data, maxBytes, destination)
	if err != nil {
		return file, err
	}
	return file, checkSurrogates(data)
}

// DecodeWithReplacement is Decode that reads an unpaired surrogate as U+FFFD, as the schema changes of rules versions 1 and 2 do.
func DecodeWithReplacement(data []byte, maxBytes int, destination any) (*File, error) {
	if len(data) > maxBytes {
		return nil, fmt.Errorf("input has %d bytes, expected at most %d", len(data), maxBytes)
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, fmt.Errorf("decode text: %w", err)
	}
	file := &File{data: data, offsets: map[string]int{}, decoder: json.NewDecoder(bytes.NewReader(data))}
	if err := file.checkSyntax(); err != nil {
		return nil, err
	}
	file.decoder.UseNumber()
	return file, file.decodeValue(reflect.ValueOf(destination).Elem(), "", 0)
}

// Errorf returns an error that names path and the line of path, or of its nearest present parent.
func (f *File) Errorf(path, format string, arguments ...any) error {
	ancestor := path
	for ancestor != "" && f.offsets[ancestor] == 0 {
		ancestor = ancestor[:max(strings.LastIndexAny(ancestor, ".["), 0)]
	}
	line, cause := f.getLine(f.offsets[ancestor]), fmt.Errorf(format, arguments...)
	if path == "" {
		return fmt.Errorf("line %d: %w", line, cause)
	}
	return fmt.Errorf("line %d: field %q: %w", line, path, cause)
}

// HasValue reports whether the file has a value other than null at path.
func (f *File) HasValue(path string) bool {
	offset, found := f.offsets[path]
	return found && f.data[offset] != 'n'
}

// HasKey reports whether the file has any value at path, also null.
func (f *File) HasKey(path string) bool { return f.offsets[path] != 0 }

// JoinPath returns the path of key in the object at path.
func JoinPath(path, key string) string { return strings.TrimPrefix(path+"."+key, ".") }

// JoinIndex returns the path of an element of the array at key in the object at path.
func JoinIndex(path, key string, index int) string {
	return fmt.Sprintf("%s[%d]", JoinPath(path, key), index)
}

func (f *File) getLine(offset int) int { return 1 + bytes.Count(f.data[:offset], []byte{'\n'}) }

func (f *File) checkSyntax() error {
	for offset := 0; offset < len(f.data); {
		character, size := utf8.DecodeRune(f.data[offset:])
		if character == utf8.RuneError && size == 1 {
			return fmt.Errorf("line %d: byte %#x is not valid UTF-8", f.getLine(offset), f.data[offset])
		}
		offset += size
	}
	err := json.Unmarshal(f.data, new(json.RawMessage))
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", f.getLine(max(int(syntaxError.Offset)-1, 0)), err)
	}
	return err
}

func (f *File) decodeValue(value reflect.Value, path string, depth int) error {
	rest := bytes.TrimLeft(f.data[f.decoder.InputOffset():], " \t\r\n:,")
	f.offsets[path] = len(f.data) - len(rest)
	kind := value.Kind()
	isContainer := kind == reflect.Struct || kind == reflect.Map || kind == reflect.Slice
	switch {
	case depth > maxDepth:
		return f.Errorf(path, "nesting exceeds %d levels", maxDepth)
	case kind == reflect.Pointer && rest[0] != 'n':
		value.Set(reflect.New(value.Type().Elem()))
		return f.decodeValue(value.Elem(), path, depth)
	case !isContainer || rest[0] == 'n':
		err := f.decoder.Decode(value.Addr().Interface())
		_, isText := value.Addr().Interface().(encoding.TextUnmarshaler)
		switch typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); {
		case isTypeError && isText:
			return f.Errorf(path, "found %s, expected string", typeError.Value)
		case isTypeError:
			return f.Errorf(path, "found %s, expected %s", typeError.Value, typeError.Type.Kind())
		case err != nil && isText:
			return f.Errorf(path, "%w", err)
		}
		return err
	case kind == reflect.Slice && rest[0] != '[':
		return f.Errorf(path, "expected an array")
	case kind != reflect.Slice && rest[0] != '{':
		return f.Errorf(path, "expected an object")
	}
	return f.decodeContainer(value, path, depth)
}

func (f *File) decodeContainer(value reflect.Value, path string, depth int) error {
	_, err := f.decoder.Token()
	for index := 0; err == nil && f.decoder.More(); index++ {
		if value.Kind() == reflect.Slice {
			value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
			err = f.decodeValue(value.Index(index), fmt.Sprintf("%s[%d]", path, index), depth+1)
		} else {
			err = f.decodeMember(value, path, depth+1)
		}
	}
	if err == nil {
		_, err = f.decoder.Token()
	}
	return err
}

func (f *File) decodeMember(object reflect.Value, objectPath string, depth int) error {
	token, err := f.decoder.Token()
	key, isString := token.(string)
	if !isString {
		return errors.Join(err, io.ErrUnexpectedEOF)
	}
	path := JoinPath(objectPath, key)
	isDuplicate := f.offsets[path] != 0
	f.offsets[path] = int(f.decoder.InputOffset())
	if isDuplicate {
		return f.Errorf(path, "duplicate key")
	}
	if object.Kind() == reflect.Map {
		if object.IsNil() {
			object.Set(reflect.MakeMap(object.Type()))
		}
		element := reflect.New(object.Type().Elem()).Elem()
		err := f.decodeValue(element, path, depth)
		object.SetMapIndex(reflect.ValueOf(key), element)
		return err
	}
	var knownKeys []string
	for _, field := range reflect.VisibleFields(object.Type()) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name == key && name != "" {
			return f.decodeValue(object.FieldByIndex(field.Index), path, depth)
		} else if name != "" {
			knownKeys = append(knownKeys, name)
		}
	}
	return f.Errorf(path, "unknown key, expected one of %s", strings.Join(knownKeys, ", "))
}
