package writes

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// notesSchema has a field of each type, and each scalar type in the primary key.
const notesSchema = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id", "number", "day", "flag"],
	"write": {"owner_field": "owner"}, "tombstones": true, "fields": [
	{"name": "id", "type": "string", "max_bytes": 64}, {"name": "number", "type": "int"},
	{"name": "day", "type": "timestamp"}, {"name": "flag", "type": "bool"},
	{"name": "owner", "type": "string", "max_bytes": 8}, {"name": "created_at", "type": "timestamp", "block_time": true},
	{"name": "text", "type": "string", "optional": true, "max_bytes": 131072}, {"name": "size", "type": "int", "optional": true},
	{"name": "due", "type": "timestamp", "optional": true}, {"name": "done", "type": "bool", "optional": true},
	{"name": "tags", "type": "string_array", "optional": true}, {"name": "extra", "type": "json", "optional": true, "min_bytes": 3}]}]}`

// valueGenerator draws encoded values that a text format is likely to change.
type valueGenerator struct{ *rand.Rand }

func pick[T any](g valueGenerator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g valueGenerator) concatenate(maxCount int, fragments ...string) string {
	var text strings.Builder
	for range g.IntN(maxCount + 1) {
		text.WriteString(pick(g, fragments...))
	}
	return text.String()
}

func (g valueGenerator) generateString() string {
	return g.concatenate(5, "a", " ", "\x00", "\x01", "\x7f", "\r", "\n", `"`, `\`, `\ud83d`, "<&>", "é", "😀", "\u0085", "\u2028", "\ufeff", "\ufffd", "null", "true", "1")
}

func (g valueGenerator) generateJSON(depth int) string {
	var text string
	switch kind := g.IntN(4); {
	case kind == 0 && depth > 0:
		text = "[" + g.generateJSON(depth-1) + "," + g.generateJSON(depth-1) + "]"
	case kind == 1 && depth > 0:
		text = fmt.Sprintf(`{"b":%s,%s:%s}`, g.generateJSON(depth-1), pick(g, `"b"`, `"1"`, `"\udc00"`, `"__proto__"`), g.generateJSON(depth-1))
	case kind == 2:
		text = pick(g, "1.0", "-0", "1E400", "1234567890123456789", "0.12345678901234567890123", "true", "[null]", "{}", "7")
	default:
		text = `"` + g.concatenate(4, "a", " ", `\ud83d`, `\uDE00`, `\u00e9`, `\/`, `\\`, `\"`, "<&>", "\u2028", "😀") + `"`
	}
	return pick(g, "", "", "", "", " ", "\n", "\t") + text + pick(g, "", "", "", "", "", "\r\n")
}

func (g valueGenerator) generateValue(field *schema.Field) (value schema.Value) {
	switch field.Type {
	case schema.String:
		return schema.NewString(g.generateString())
	case schema.Int, schema.Timestamp:
		return schema.AppendInt(nil, pick(g, field.Min, field.Max, -1, 0, 1<<53+1, min(g.Int64N(math.MaxInt64), field.Max)))
	case schema.Bool:
		return schema.Value{byte(g.IntN(2))}
	case schema.JSON:
		return schema.Value(g.generateJSON(3))
	}
	value = schema.Value{}
	for range g.IntN(4) {
		value = codec.AppendPrefixed(value, g.generateString())
	}
	return value
}

// generateNotes returns puts of valid notes in wire form, so that no SDK normalizes their values.
func generateNotes(notes *schema.Collection, seed uint64, count int) (operations []proofjoin.Operation) {
	g := valueGenerator{rand.New(rand.NewPCG(seed, 0))}
	// The first notes have the longest line and the deepest JSON text.
	extremes := []map[string]string{{"text": strings.Repeat("\x00", 131000)}, {"extra": strings.Repeat("[", 10000) + strings.Repeat("]", 10000)}}
	for len(operations) < count {
		values := make([]schema.Value, len(notes.Fields))
		var allFields write.FieldSet
		for _, field := range notes.Fields {
			allFields.Add(field.Number)
			if index := len(operations); field.Optional && index < len(extremes) {
				if text, found := extremes[index][field.Name]; found {
					values[field.Number] = schema.Value(text)
				}
			} else if !field.Optional || g.IntN(4) > 0 {
				values[field.Number] = g.generateValue(field)
			}
		}
		if values[notes.OwnerField.Number] = schema.Value("ann"); notes.CheckValues(values) == nil {
			operations = append(operations, proofjoin.NewEncodedOperation(write.Operation{
				Kind: write.Put, Collection: notes.Name, Key: notes.AppendKey(nil, values), Body: notes.AppendBody(nil, values),
				Layout: write.NewFieldLayout(notes, allFields),
			}))
		}
	}
	return operations
}

// startNotesFixture returns a cluster in which the returned account has put random notes.
func startNotesFixture(t *testing.T, seed uint64, count int) (*fixture, *proofjoin.Key) {
	t.Helper()
	parsed, err := schema.Parse([]byte(notesSchema))
	requireNoError(t, err)
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(notesSchema)})
	author := f.createAccount(f.admin, "ann")
	f.mustWrite(author, generateNotes(parsed.Collections[2], seed, count)...)
	return f, author
}

func (f *fixture) readPage(collection string) proofjoin.Rows {
	f.t.Helper()
	result, err := f.session.Query(f.t.Context(), proofjoin.From(collection).Limit(1000).Build())
	requireNoError(f.t, err)
	return result.Page()
}

// readStoredBytes returns the body of each note, tombstone and account but the admin's, by key.
func (f *fixture) readStoredBytes() map[string]string {
	f.t.Helper()
	bodies := map[string]string{}
	for _, collection := range []string{"notes", schema.TombstonesName, schema.AccountsName} {
		for row := range f.readPage(collection).All() {
			bodies[collection+"/"+string(row.Key())] = string(row.Body())
		}
	}
	delete(bodies, schema.AccountsName+"/"+string(write.AppendAccountKey(nil, write.AdminAccount)))
	return bodies
}

// runCommand returns the standard output of the proofjoin binary, or an error with its standard error.
func runCommand(t *testing.T, arguments ...string) ([]byte, error) {
	t.Helper()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), arguments...)
	command.Env, command.Stderr = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir()), &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", arguments[0], err, errorOutput.String())
	}
	return output, err
}

func writeTemporaryFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	requireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// initFromFile runs `cluster init --import`, and starts the cluster.
func initFromFile(t *testing.T, schemaJSON, path string) (*fixture, error) {
	t.Helper()
	directory := t.TempDir()
	_, err := runCommand(t, "cluster", "init", "--dir", directory, "--replicas", "1", "--memory", "512MiB",
		"--schema", writeTemporaryFile(t, []byte(schemaJSON)), "--import", path)
	if err != nil {
		return nil, err
	}
	created, err := cluster.Open(directory, cluster.StartOptions{Executable: clustertest.GetExecutable(t)})
	requireNoError(t, err)
	t.Cleanup(created.Kill)
	clustertest.StartAll(t, created)
	client, admin := clustertest.OpenClient(t, created, proofjoin.Options{})
	return &fixture{created, t, client, admin, client.NewSession()}, nil
}

func (f *fixture) importFile(path string) error {
	f.t.Helper()
	_, err := runCommand(f.t, "import", "--cluster", f.ManifestPath(), "--key", f.AdminKeyPath(), path)
	return err
}

func TestEveryWrittenDocumentSurvivesExportAndBothImports(t *testing.T) {
	t.Parallel()
	source, author := startNotesFixture(t, 1, 900)
	source.mustWrite(author, proofjoin.Delete("notes", source.readPage("notes").At(450).Fields()))
	source.createAccount(source.admin, "\x00\"é\u2028", "moderator")
	exported, err := runCommand(t, "export", "--cluster", source.ManifestPath())
	requireNoError(t, err)
	path, expected := writeTemporaryFile(t, exported), source.readStoredBytes()
	if len(expected) < 800 {
		t.Fatalf("the source has %d documents, expected about 900", len(expected))
	}

	online := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(notesSchema)})
	requireNoError(t, online.importFile(path))
	offline, err := initFromFile(t, notesSchema, path)
	requireNoError(t, err)
	for name, target := range map[string]*fixture{"import": online, "cluster init": offline} {
		if difference := cmp.Diff(expected, target.readStoredBytes()); difference != "" {
			t.Errorf("%s changed the stored bytes: %.2000s", name, difference)
		}
	}
}

func TestRowThatIsWrittenBackIsUnchanged(t *testing.T) {
	t.Parallel()
	f, author := startNotesFixture(t, 2, 300)
	expected := f.readStoredBytes()
	var operations []proofjoin.Operation
	for row := range f.readPage("notes").All() {
		operations = append(operations, proofjoin.Put("notes", row.Fields()).IfUnchanged(row.Fields()))
	}
	f.mustWrite(author, operations...)
	if difference := cmp.Diff(expected, f.readStoredBytes()); difference != "" {
		t.Errorf("the stored bytes changed: %.2000s", difference)
	}
}
