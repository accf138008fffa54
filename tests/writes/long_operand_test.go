package writes

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

const longOperandSchema = `{"version": 1, "collections": [
	{"name": "words", "primary_key": ["word"], "fields": [{"name": "word", "type": "string", "max_bytes": 511}],
		"embedded": [{"name": "uses", "count": "notes", "by": "word"}]},
	{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "word", "type": "string", "max_bytes": 2048, "references": "words"}]}]}`

// The operands end before, at and after the truncation, which also falls into a character.
func TestJoinsOnLongOperandsEqualAFilter(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(longOperandSchema)})
	var words, operands []string
	for _, filler := range []string{"\x00", "\x01", "x"} {
		word := strings.Repeat(filler, 511)
		words = append(words, word, word[:510], word[:509]+"é")
		operands = append(operands, word, word[:510]+"é", word+"\x00", word+"é", word+word+word)
	}
	slices.Sort(words)
	var operations []proofjoin.Operation
	for _, word := range words {
		operations = append(operations, proofjoin.Put("words", proofjoin.Fields{"word": word}))
	}
	for id, operand := range operands {
		operations = append(operations, proofjoin.Put("notes", proofjoin.Fields{"id": id, "word": operand}))
	}
	f.mustWrite(f.admin, operations...)
	for op, isMatch := range map[string]func(word, operand string) bool{
		"eq":     func(word, operand string) bool { return word == operand },
		"lt":     func(word, operand string) bool { return word < operand },
		"le":     func(word, operand string) bool { return word <= operand },
		"gt":     func(word, operand string) bool { return word > operand },
		"ge":     func(word, operand string) bool { return word >= operand },
		"prefix": strings.HasPrefix,
	} {
		query, err := proofjoin.ParseQuery(fmt.Appendf(nil,
			`{"collection": "notes", "limit": 15, "join": [{"name": "match", "collection": "words", "where": [{"field": "word", "op": %q, "parent": "word"}]}]}`, op))
		requireNoError(t, err)
		for _, variant := range []proofjoin.Query{query, query.BypassJoinIndex()} {
			result, err := f.session.Query(t.Context(), variant)
			requireNoError(t, err)
			for id, operand := range operands {
				var actual []string
				for matches, index := result.Page().At(id).GetJoin("match"), 0; matches.At(index).Exists(); index++ {
					actual = append(actual, matches.At(index).GetString("word"))
				}
				if expected := slices.DeleteFunc(slices.Clone(words), func(word string) bool { return !isMatch(word, operand) }); !slices.Equal(actual, expected) {
					t.Errorf("%s: note %d has %d words, expected %d", op, id, len(actual), len(expected))
				}
			}
		}
	}
	f.checkReplica(0)
}
