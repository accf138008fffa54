package changes

import (
	"bytes"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func encodeParts(records []Record) (parts [][]byte) {
	EncodeLeaves(records, Summary{Last: Position{1, uint64(len(records))}}, func(_ []byte, value trie.Value) {
		parts = append(parts, bytes.Clone(value.GetPart(recordsPart).Data))
	})
	return parts
}

func FuzzRecordsHaveOneEncoding(f *testing.F) {
	likes := &schema.Collection{Name: "likes", PrimaryKey: []*schema.Field{{Name: "owner"}, {Name: "day", Type: schema.Timestamp}}}
	key := schema.AppendInt([]byte("ann\x00"), 7)
	f.Add(encodeParts([]Record{{Put, likes, key}, {SchemaChange, &schema.Collection{Name: schema.Tree}, nil}, {Takedown, likes, key}})[0])
	f.Fuzz(func(t *testing.T, part []byte) {
		records, err := parseRecords(part)
		if err != nil || len(records) > maxLeafRecordCount || len(part) > maxLeafBytes {
			return
		}
		for _, record := range records {
			record.DecodeKey()
		}
		if encoded := slices.Concat(encodeParts(records)...); !bytes.Equal(encoded, part) {
			t.Fatalf("the records encode to %x, expected %x", encoded, part)
		}
	})
}
