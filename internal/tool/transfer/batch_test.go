package transfer

import (
	"errors"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func TestBatchWaitsForThoseThatItMustNotOvertake(t *testing.T) {
	current, err := schema.Parse([]byte(`{"version": 1, "collections": [
		{"name": "notes", "primary_key": ["id"], "write": {"owner_field": "id"}, "fields": [{"name": "id", "type": "string", "max_bytes": 64}]},
		{"name": "users", "primary_key": ["id"], "indexes": [{"name": "by_handle", "fields": ["handle"], "unique": true}],
			"fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "handle", "type": "string", "max_bytes": 64}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	parseBatch := func(line string) *batch {
		reader, err := jsonl.NewReader(strings.NewReader(line), current, nil)
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := (&batchReader{reader: reader}).readBatch(maxBatchBytes)
		if !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
		return parsed
	}
	const note = `{"collection":"notes","id":"a"}`
	for _, test := range []struct {
		earlier, later string
		isDependent    bool
	}{
		{note, `{"collection":"notes","id":"b"}`, false},
		{note, note, true},
		{`{"collection":"users","id":"a","handle":"new"}`, `{"collection":"users","id":"b","handle":"released"}`, true},
		{note, `{"collection":"$accounts","owner":"a","keys":[],"deletion":"done"}`, true},
	} {
		if actual := parseBatch(test.later).dependsOn(parseBatch(test.earlier)); actual != test.isDependent {
			t.Errorf("dependsOn is %t for %s after %s, expected %t", actual, test.later, test.earlier, test.isDependent)
		}
	}
}

func TestLargestBatchArrivesInTimeAfterTheUplinkFalls(t *testing.T) {
	// A replica waits 10 s for a request, of which a lingering attempt can take 2 s.
	const maxBytes = 8 * 500_000 / 8
	current, err := schema.Parse([]byte(`{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"],
		"fields": [{"name": "id", "type": "int"}, {"name": "text", "type": "string", "max_bytes": 130000}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	line := `{"collection":"notes","id":1,"text":"` + strings.Repeat("x", 130_000) + "\"}\n"
	reader, err := jsonl.NewReader(strings.NewReader(strings.Repeat(line, 10)), current, nil)
	if err != nil {
		t.Fatal(err)
	}
	if largest, err := (&batchReader{reader: reader}).readBatch(math.MaxInt); err != nil || largest.byteCount > maxBytes {
		t.Errorf("the batch has %d bytes with error %v, expected at most %d", largest.byteCount, err, maxBytes)
	}
}
