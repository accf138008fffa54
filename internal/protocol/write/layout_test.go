package write_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func findCollection(t testing.TB, schemaJSON, name string) *schema.Collection {
	t.Helper()
	collection, err := schematest.Parse(t, schemaJSON).FindCollection(name)
	if err != nil {
		t.Fatal(err)
	}
	return collection
}

func TestLayoutSpecificationExample(t *testing.T) {
	layout, err := write.NewLayout(findCollection(t, socialschema.JSON, "likes"), nil)
	if err != nil {
		t.Fatal(err)
	}
	signed := signWrite(t, &write.Write{
		Account: "ann", ID: [16]byte(bytes.Repeat([]byte{0xaa}, 16)), Expiry: 1_800_000_000_000_000,
		Operations: []write.Operation{{Kind: write.Put, Collection: "likes", Key: []byte("ann\x00p1\x00"), Body: []byte{1}, Layout: layout}},
	})
	specification, err := os.ReadFile("../../../docs/spec/write.md")
	if err != nil {
		t.Fatal(err)
	}
	key := signed.GetResultKey()
	for _, data := range [][]byte{signed.Operations[0].Layout, key[:]} {
		if text := "  " + hex.EncodeToString(data) + "\n"; !bytes.Contains(specification, []byte(text)) {
			t.Errorf("the specification lacks %s", text)
		}
	}
}

func TestLayoutMatchesOnlyTheSameFields(t *testing.T) {
	const original = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["a", "b"], "fields": [{"name": "a", "type": "int"},
		{"name": "b", "type": "int"}, {"name": "unused", "type": "bool", "optional": true}, {"name": "used", "type": "int", "optional": true}]}]}`
	layout, err := write.NewLayout(findCollection(t, original, "notes"), write.FieldSet{1 << 3})
	if err != nil {
		t.Fatal(err)
	}
	for _, change := range []struct {
		old, new      string
		expectedMatch bool
	}{
		{`"unused"`, `"other"`, true},
		{`"used"`, `"other"`, false},
		{`"used", "type": "int"`, `"used", "type": "timestamp"`, false},
		{`["a", "b"]`, `["b", "a"]`, false},
		{`, {"name": "used", "type": "int", "optional": true}`, ``, false},
	} {
		if layout.Matches(findCollection(t, strings.Replace(original, change.old, change.new, 1), "notes")) != change.expectedMatch {
			t.Errorf("the match after the change %+v is %v", change, !change.expectedMatch)
		}
	}
}

func TestMalformedLayoutIsRefused(t *testing.T) {
	unsigned := newWrite()
	for _, length := range []int{1, 8, 25} {
		unsigned.Operations[0].Layout = make(write.Layout, length)
		if _, err := write.Sign(unsigned, getClusterID(), newKey(1)); err == nil || !strings.Contains(err.Error(), "layout") {
			t.Errorf("the error for a layout of %d bytes is %v, expected one that names it", length, err)
		}
	}
	unsigned.Operations = unsigned.Operations[5:6]
	data := slices.Concat([]byte{write.LayoutVersion}, signWrite(t, unsigned).Bytes[1:])
	if err := write.Validate(data); err == nil || !strings.Contains(err.Error(), "without a layout") {
		t.Errorf("the error for version 2 without a layout is %v", err)
	}
}
