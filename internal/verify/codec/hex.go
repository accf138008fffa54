package codec

import (
	"encoding/hex"
	"fmt"
)

// DecodeHex fills destination from exactly twice as many hexadecimal digits. An error calls the value name.
func DecodeHex(name string, destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", name, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
