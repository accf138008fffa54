package state_test

import (
	"bytes"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func TestOnlyEarlierRulesApplyASchemaWithHalfASurrogatePair(t *testing.T) {
	const start = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}]}`
	const next = start + `, {"name": "tags", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8}],
		"write": {"rules": [{"field": "id", "pattern": "?"}]}}]}`
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(next)
	for _, body := range []string{strings.Replace(utf16, "?\x00", "\x00\xd8", 1), strings.Replace(next, "?", `\ud800`, 1)} {
		for rules, expected := range map[state.RulesVersion]write.Status{
			state.RulesVersion2: write.Applied, state.RulesVersion3: write.InvalidSchema,
		} {
			f := newFixture(t, schematest.Parse(t, start+"]}"), state.Options{})
			f.rules = rules
			f.expectStatus(expected, "admin", write.Operation{Kind: write.SetSchema, Body: []byte(body)})
			if stored := f.loadCatalog().Declared.JSON; bytes.ContainsRune(stored, '\ufffd') != (expected == write.Applied) {
				t.Errorf("rules version %d stored %s, expected U+FFFD only after an applied change", rules, stored)
			}
		}
	}
}
