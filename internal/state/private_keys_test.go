package state_test

import (
	"fmt"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

func TestVersion1WriteCannotRemoveAllPrivateKeys(t *testing.T) {
	for name, writeKeys := range map[string]string{
		"rules":          `, "rules": [{"exists": "posts", "key": ["parent"]}]`,
		"deleter_fields": `, "deleter_fields": ["parent.owner"]`,
		"change_stream":  "",
	} {
		t.Run(name, func(t *testing.T) {
			f := newRulesFixture(t, "", state.Options{})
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
