package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func TestVersion1WriteCannotRemoveAllPrivateKeys(t *testing.T) {
	for name, writeKeys := range map[string]string{
		"rules":          `, "rules": [{"exists": "posts", "key": ["parent"]}]`,
		"deleter_fields": `, "deleter_fields": ["parent.owner"]`,
		"change_stream":  "",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, schematest.Parse(t, fmt.Sprintf(rulesSchemaFormat, "")), state.Options{})
			f.rules = state.RulesVersion3
			removal := f.newSetSchema(f.machine.GetSchema().CopyDefinition())
			private := schematest.Parse(t, fmt.Sprintf(rulesSchemaFormat, writeKeys)).CopyDefinition()
			if writeKeys == "" {
				private.ChangeStream.RetentionSeconds = 604_800
			}
			addition := f.newSetSchema(private)
			addition.CanRemovePrivateKeys, removal.CanRemovePrivateKeys = false, false
			f.expectStatus(write.Applied, "admin", removal)
			f.expectStatus(write.Applied, "admin", addition)
			f.expectStatus(write.Applied, "admin", addition)
			f.expectStatus(write.InvalidSchema, "admin", removal)
			removal.CanRemovePrivateKeys = true
			f.expectStatus(write.Applied, "admin", removal)
		})
	}
}

func TestVersion1WriteCannotCancelAHiddenTask(t *testing.T) {
	f := newFixture(t, schematest.Parse(t, fmt.Sprintf(rulesSchemaFormat, "")), state.Options{})
	f.rules = state.RulesVersion3
	definition := f.machine.GetSchema().CopyDefinition()
	definition.Collections[0].Indexes = []schema.IndexDefinition{{Name: "by_owner", Fields: []string{"owner"}}}
	cancellation := f.newSetSchema(definition)
	cancellation.CanRemovePrivateKeys = false
	definition.Collections[0].Indexes[0].Unique = true
	explicit := cancellation
	explicit.Body = append([]byte(`{"drop": [],`), explicit.Body[1:]...)
	outcomes := f.executeBlock(f.signWrite("admin", f.newSetSchema(definition)), f.signWrite("admin", cancellation), f.signWrite("admin", explicit)).Outcomes
	for index, expected := range []write.Status{write.Applied, write.InvalidSchema, write.Applied} {
		if outcomes[index].Result.Status != expected {
			t.Errorf("the outcome of write %d is %+v, expected %v", index, outcomes[index], expected)
		}
	}
}

func TestRulesVersion1RejectsAnEmptyPrivateKey(t *testing.T) {
	text := fmt.Sprintf(rulesSchemaFormat, "")
	f := newFixture(t, schematest.Parse(t, text), state.Options{})
	f.rules = state.RulesVersion1
	for member, successor := range map[string]string{
		`"drop": []`: `"version"`, `"drop": null`: `"version"`, `"change_stream": {}`: `"version"`,
		`"rules": []`: `"owner_field"`, `"deleter_fields": []`: `"owner_field"`, `"dropped": false`: `"optional"`,
	} {
		body := strings.Replace(text, successor, member+", "+successor, 1)
		f.expectStatus(write.InvalidSchema, "admin", write.Operation{Kind: write.SetSchema, Body: []byte(body)})
	}
	f.expectStatus(write.Applied, "admin", write.Operation{Kind: write.SetSchema, Body: []byte(text)})
}
