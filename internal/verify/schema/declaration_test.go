package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func TestInvalidPeriodsAndActivitySetsAreRefused(t *testing.T) {
	const format = `{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8},
		{"name": "tags", "type": "string_array", "max_bytes": 8}, {"name": "time", "type": "timestamp", "block_time": %t}, {"name": "day", %s}], %s}]}`
	const day, noIndexes = `"type": "timestamp", "optional": true, "period_seconds": 86400`, `"indexes": []`
	newIndex := func(fields string) string {
		return `"indexes": [{"name": "active", "activity_sets": true, "fields": [` + fields + `]}]`
	}
	for _, test := range []struct {
		hasBlockTime          bool
		field, keys, expected string
	}{
		{false, day, noIndexes, "has a block_time field"},
		{true, `"type": "timestamp", "period_seconds": 60`, noIndexes, "optional timestamp"},
		{true, `"type": "int", "optional": true, "period_seconds": 60`, noIndexes, "optional timestamp"},
		{true, `"type": "timestamp", "optional": true, "period_seconds": -1`, noIndexes, "expected 1 to"},
		{true, day, `"write": {"rules": [{"field": "day", "immutable": true}]}`, "the cluster sets"},
		{true, day, newIndex(`"time"`), "after at least one field"},
		{true, day, newIndex(`"id", "day"`), "end with the block_time field"},
		{true, day, newIndex(`"tags", "time"`), "no array"},
		{false, `"type": "int"`, newIndex(`"id", "time"`), "end with the block_time field"},
	} {
		_, err := schema.Parse(fmt.Appendf(nil, format, test.hasBlockTime, test.field, test.keys))
		if err == nil || !strings.Contains(err.Error(), test.expected) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%s with %s: error is %v, expected %q on line 2", test.field, test.keys, err, test.expected)
		}
	}
}

func TestInvalidQuotasAreRefused(t *testing.T) {
	const format = `{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8}],
		"write": {%s}}]}`
	for keys, expected := range map[string]string{
		`"quota": {"max_stored_bytes": 1}`:                                                "needs write.owner_field",
		`"owner_field": "id", "quota": {"max_stored_bytes": -1}`:                          "no negative value",
		`"owner_field": "id", "quota": {"max_operations": 1}`:                             "period_seconds is 0",
		`"owner_field": "id", "quota": {"period_seconds": 60}`:                            "need a max_operations",
		`"owner_field": "id", "quota": {"max_operations": 1, "period_seconds": 31622401}`: "expected 1 to",
	} {
		if _, err := schema.Parse(fmt.Appendf(nil, format, keys)); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%s: error is %v, expected %q on line 2", keys, err, expected)
		}
	}
}

func TestInvalidExpiriesAreRefused(t *testing.T) {
	const format = `{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"},
		{"name": "time", "type": "timestamp", "block_time": true}, {"name": "end", "type": "timestamp", "optional": true}], "indexes": [{"name": "expiry", %s}]}]}`
	for keys, expected := range map[string]string{
		`"fields": ["id"], "expire_after_seconds": 1`:                     "one timestamp",
		`"fields": ["time", "id"], "expire_after_seconds": 1`:             "one timestamp",
		`"fields": ["end"], "expire_after_seconds": 1`:                    "must be sparse",
		`"fields": ["time"], "expire_after_seconds": -1`:                  "expected 0 to",
		`"fields": ["time"], "expire_after_seconds": 9223372036854775807`: "expected 0 to",
		`"fields": ["time"], "expire_after_seconds": 0`:                   "would delete every document",
	} {
		if _, err := schema.Parse(fmt.Appendf(nil, format, keys)); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%s: error is %v, expected %q on line 2", keys, err, expected)
		}
	}
}
