package membership_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

func TestFileWithAByteOrderMarkLoads(t *testing.T) {
	for _, textEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		path := filepath.Join(t.TempDir(), membership.IdentityFileName)
		expected, createErr := membership.CreateKeys(filepath.Dir(path))
		content, readErr := os.ReadFile(path)
		content, encodeErr := textEncoding.NewEncoder().Bytes(content)
		if err := errors.Join(createErr, readErr, encodeErr, os.WriteFile(path, content, 0o600)); err != nil {
			t.Fatal(err)
		}
		if actual, err := membership.LoadIdentity(path); err != nil || actual != expected {
			t.Errorf("%v: identity is %v (%v), expected %v", textEncoding, actual.PeerKey, err, expected.PeerKey)
		}
	}
}
