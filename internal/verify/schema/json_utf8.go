package schema

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"unicode/utf8"
)

// replacementEscape is what encoding/json writes, without an error, for each byte of a string that is not valid UTF-8.
// It never escapes a U+FFFD that the string really has.
const replacementEscape = `\ufffd`

// mayHaveReplacement reports whether encoding/json may have replaced invalid UTF-8 to produce text. Its
// implementation of GOEXPERIMENT=jsonv2 can write the character itself.
func mayHaveReplacement(text []byte) bool {
	return bytes.Contains(text, []byte(replacementEscape)) || bytes.ContainsRune(text, utf8.RuneError)
}

func checkUTF8(text string) error {
	if !utf8.ValidString(text) {
		return fmt.Errorf("value has the string %.64q, expected valid UTF-8", text)
	}
	return nil
}

// checkMapKey checks the text that encoding/json gives key.
func checkMapKey(key reflect.Value) error {
	if key.Kind() == reflect.String {
		return checkUTF8(key.String())
	}
	if marshaler, isMarshaler := getMarshaler(key).(encoding.TextMarshaler); isMarshaler {
		return checkTextMarshaler(marshaler)
	}
	return nil
}

// getMarshaler returns value, or nil if encoding/json calls none of its methods.
func getMarshaler(value reflect.Value) any {
	if value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	if !value.IsValid() || !value.CanInterface() || value.Kind() == reflect.Pointer && value.IsNil() {
		return nil
	}
	return value.Interface()
}

// checkMarshalerText checks the text of a value whose type has a marshaler.
func checkMarshalerText(value reflect.Value) error {
	switch marshaler := getMarshaler(value).(type) {
	case json.RawMessage, *json.RawMessage:
		// Its bytes are copied, so Field.CheckValue sees them.
		return nil
	case json.Marshaler:
		text, err := marshaler.MarshalJSON()
		// The marshaler's own call of encoding/json leaves no other trace of invalid UTF-8.
		if err == nil && bytes.Contains(bytes.ReplaceAll(text, []byte(`\\`), nil), []byte(replacementEscape)) {
			return fmt.Errorf("value has a %T that writes %s, as encoding/json does for invalid UTF-8; expected valid UTF-8 or a json.RawMessage", marshaler, replacementEscape)
		}
		return err
	case encoding.TextMarshaler:
		return checkTextMarshaler(marshaler)
	}
	return nil
}

func checkTextMarshaler(marshaler encoding.TextMarshaler) error {
	text, err := marshaler.MarshalText()
	if err != nil {
		return err
	}
	return checkUTF8(string(text))
}
