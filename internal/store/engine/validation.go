package engine

import (
	"fmt"
	"strings"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// CheckTree checks the name and the kind of a tree.
func CheckTree(name string, kind trie.Kind) error {
	if len(name) > trie.MaxTreeNameBytes || strings.Contains(name, "\x00") || kind > trie.Summed {
		return fmt.Errorf("name is %q and kind is %v, expected at most %d bytes without 0x00 and a known kind", name, kind, trie.MaxTreeNameBytes)
	}
	return nil
}

// CheckKey checks the length of a key.
func CheckKey(key []byte) error {
	if len(key) == 0 || len(key) > trie.MaxKeyBytes {
		return fmt.Errorf("key has %d bytes, expected 1 to %d", len(key), trie.MaxKeyBytes)
	}
	return nil
}

// CheckValue enforces the limits under which a value can be read back from disk.
func CheckValue(value trie.Value) (err error) {
	for index := 0; len(value) > 0 && err == nil; index++ {
		var part trie.Part
		part, value = value.Cut()
		err = checkPart(index, part.Data)
	}
	return err
}

// CheckParts is CheckValue for the value of parts.
func CheckParts(parts []trie.Part) (err error) {
	for index := 0; index < len(parts) && err == nil; index++ {
		err = checkPart(index, parts[index].Data)
	}
	return err
}

func checkPart(index int, data []byte) error {
	if index >= trie.MaxPartCount || len(data) > trie.MaxPartBytes {
		return fmt.Errorf("part %d has %d bytes, expected at most %d parts of %d bytes", index+1, len(data), trie.MaxPartCount, trie.MaxPartBytes)
	}
	return nil
}
