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

func TestLimitOfZeroIsRefusedFromRulesVersion5(t *testing.T) {
	for _, replacement := range [][2]string{
		{`"owner_field":"owner"`, `"owner_field":"owner","quota":{"max_stored_bytes":0}`},
		{`"owner_field":"owner"`, `"owner_field":"owner","quota":{"max_operations":0}`},
		{`"version":1`, `"version":1,"change_stream":{"retention_seconds":0}`},
		{`"version":1`, `"version":1,"change_stream":{"max_changes":0}`},
		{`"references":"notes"}`, `"references":"notes"},{"name":"added","type":"string","optional":true,"max_bytes":0}`},
		{`"references":"notes"}`, `"references":"notes"},{"name":"added","type":"string_array","optional":true,"max_items":0}`},
		{`"references":"notes"}`, `"references":"notes"},{"name":"added","type":"timestamp","optional":true,"period_seconds":0}`},
	} {
		for rules, expected := range map[state.RulesVersion]write.Status{state.RulesVersion4: write.Applied, state.RulesVersion5: write.InvalidSchema} {
			f := newFixture(t, schematest.Parse(t, notesSchemaJSON), state.Options{})
			f.rules = rules
			operation := f.newSetSchemaText(notesSchemaJSON)
			operation.Body = bytes.Replace(operation.Body, []byte(replacement[0]), []byte(replacement[1]), 1)
			f.expectStatus(expected, "admin", operation)
		}
	}
}
