package writes

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/client/structs"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// rowCase is a random collection, whose documents have the ids below rowCount, and a query with random joins.
type rowCase struct {
	collection *schema.Collection
	documents  []proofjoin.Fields
	template   []byte
	// joinKeys are the keys of the joins and of their flags. An app removes them before a write.
	joinKeys []string
}

const rowCount = 6

var (
	// rowKeys are the names from which both the fields and the joins are drawn.
	rowKeys = []string{"a", "a_truncated", "b", "b_truncated", "c"}
	goTypes = map[schema.Type]reflect.Type{
		schema.String: reflect.TypeFor[*string](), schema.Int: reflect.TypeFor[*int64](), schema.Timestamp: reflect.TypeFor[*time.Time](),
		schema.Bool: reflect.TypeFor[*bool](), schema.JSON: reflect.TypeFor[json.RawMessage](), schema.StringArray: reflect.TypeFor[[]string](),
	}
	// joinFormats give a row or null, a list, a count, a sum and a list that is truncated. They take a name and a collection.
	joinFormats = []string{
		`{"name":%q,"collection":%q,"where":[{"field":"id","parent":"target"}]}`,
		`{"name":%q,"collection":%q,"limit":2}`,
		`{"name":%q,"collection":%q,"index":"by_target","where":[{"field":"target","parent":"id"}],"count":true}`,
		`{"name":%q,"collection":%q,"index":"by_target","where":[{"field":"target","parent":"id"}],"sum":"target"}`,
		`{"name":%q,"collection":%[2]q,"limit":1,"scan_limit":2,"exclude":[{"collection":%[2]q,"where":[{"field":"id","parent":"id"}]}]}`,
	}
)

func (g valueGenerator) generateRowCollection(name string) string {
	fields := `{"name":"id","type":"int"},{"name":"edit","type":"int"},{"name":"target","type":"int","min":0,"max":99}`
	for _, key := range rowKeys {
		if g.IntN(4) > 0 {
			fields += fmt.Sprintf(`,{"name":%q,"type":%q,"optional":%t}`, key, pick(g, "string", "int", "timestamp", "bool", "json", "string_array"), g.IntN(4) > 0)
		}
	}
	return fmt.Sprintf(`{"name":%q,"primary_key":["id"],"fields":[%s],"indexes":[{"name":"by_target","fields":["target"],"sum":"target"}]}`, name, fields)
}

func (g valueGenerator) generateRowCase(collection *schema.Collection) rowCase {
	generated := rowCase{collection: collection}
	var joins []string
	for _, name := range []string{"a", "b", "c", "id"} {
		if g.IntN(4) == 0 {
			continue
		}
		format := pick(g, joinFormats...)
		joins = append(joins, fmt.Sprintf(format, name, collection.Name))
		generated.joinKeys = append(generated.joinKeys, name)
		if strings.Contains(format, "exclude") {
			generated.joinKeys = append(generated.joinKeys, name+"_truncated")
		}
	}
	generated.template = fmt.Appendf(nil, `{"collection":%q,"limit":%d,"join":[%s]}`, collection.Name, rowCount, strings.Join(joins, ","))
	return generated
}

// generateRowFields returns a valid document. Its json values have no whitespace, which the commands do not keep.
func (g valueGenerator) generateRowFields(t *testing.T, collection *schema.Collection, id int) proofjoin.Fields {
	fields := proofjoin.Fields{}
	for _, field := range collection.Fields {
		if field.Optional && g.IntN(3) == 0 {
			continue
		}
		value := g.generateValue(field)
		for field.CheckValue(value) != nil {
			value = g.generateValue(field)
		}
		if field.Type == schema.JSON {
			var compacted bytes.Buffer
			requireNoError(t, json.Compact(&compacted, value))
			value = compacted.Bytes()
		}
		fields[field.Name] = field.Type.Decode(value)
	}
	fields["id"], fields["edit"], fields["target"] = int64(id), int64(0), int64(g.IntN(2*rowCount))
	return fields
}

func (c rowCase) readRows(f *fixture) proofjoin.Rows {
	query, err := proofjoin.ParseQuery(c.template)
	requireNoError(f.t, err)
	result, err := f.session.Query(f.t.Context(), query)
	requireNoError(f.t, err)
	return result.Page()
}

// decodeMap returns Row.Decode without its joins.
func (c rowCase) decodeMap(row proofjoin.Row) proofjoin.Fields {
	object := row.Decode().(map[string]any)
	for _, key := range c.joinKeys {
		delete(object, key)
	}
	return object
}

// decodeStruct returns a pointer to a struct with each field of row.
func (c rowCase) decodeStruct(t *testing.T, row proofjoin.Row) reflect.Value {
	var members []reflect.StructField
	for _, field := range c.collection.Fields {
		tag := reflect.StructTag(fmt.Sprintf(`proofjoin:%q`, field.Name))
		members = append(members, reflect.StructField{Name: strings.ToUpper(field.Name), Type: goTypes[field.Type], Tag: tag})
	}
	decoded := reflect.New(reflect.StructOf(members))
	requireNoError(t, structs.DecodeRow(decoded.Elem(), row))
	return decoded
}

// printRows returns the rows that `proofjoin query` prints, without their joins.
func (c rowCase) printRows(f *fixture) []map[string]json.RawMessage {
	output, err := runCommand(f.t, "query", "--cluster", f.ManifestPath(), "--hide-fields", string(c.template))
	requireNoError(f.t, err)
	var result struct{ Page []map[string]json.RawMessage }
	requireNoError(f.t, json.Unmarshal(output, &result))
	for _, object := range result.Page {
		for _, key := range c.joinKeys {
			delete(object, key)
		}
	}
	return result.Page
}

func formatObject(t *testing.T, object map[string]json.RawMessage) string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	requireNoError(t, encoder.Encode(object))
	return text.String()
}

// editRows increments the field "edit" of each document by writing its row back, each by another method.
func (c rowCase) editRows(f *fixture, firstMethod int) {
	name := c.collection.Name
	rows, printed := c.readRows(f), c.printRows(f)
	for index := range rowCount {
		row := rows.At(index)
		edit, unchanged, edited := row.GetInt("edit")+1, c.decodeMap(row), c.decodeMap(row)
		edited["edit"] = edit
		switch method := []string{"map put", "map update", "struct", "put", "update", "import"}[(firstMethod+index)%rowCount]; method {
		case "map put":
			f.mustWrite(f.admin, proofjoin.Put(name, edited).IfUnchanged(unchanged))
		case "map update":
			f.mustWrite(f.admin, proofjoin.Check(name, unchanged).IfPresent(), proofjoin.Update(name, edited))
		case "struct":
			decoded := c.decodeStruct(f.t, row)
			decoded.Elem().FieldByName("EDIT").Elem().SetInt(edit)
			f.mustWrite(f.admin, proofjoin.Put(name, decoded.Interface()).IfUnchanged(c.decodeStruct(f.t, row).Interface()))
		default:
			object := printed[index]
			object["edit"] = fmt.Append(nil, edit)
			if method == "import" {
				object["collection"] = fmt.Appendf(nil, "%q", name)
				requireNoError(f.t, f.importFile(writeTemporaryFile(f.t, []byte(formatObject(f.t, object)))))
				continue
			}
			_, err := runCommand(f.t, method, "--cluster", f.ManifestPath(), "--key", f.AdminKeyPath(), name, formatObject(f.t, object))
			requireNoError(f.t, err)
		}
	}
}

func (c rowCase) checkRoundTrip(f *fixture, firstMethod int) {
	var puts []proofjoin.Operation
	for _, fields := range c.documents {
		puts = append(puts, proofjoin.Put(c.collection.Name, fields))
	}
	f.mustWrite(f.admin, puts...)
	c.editRows(f, firstMethod)
	// The receipt raises the session's height above the writes of the commands.
	f.mustWrite(f.admin, proofjoin.Check(c.collection.Name, c.documents[0]))
	rows := c.readRows(f)
	for id, expected := range c.documents {
		if expected["edit"] = int64(1); !reflect.DeepEqual(rows.At(id).Fields(), expected) {
			f.t.Errorf("with the query %s, the fields are %q, expected %q", c.template, rows.At(id).Fields(), expected)
		}
	}
}

func TestWritingARowBackChangesOnlyTheEditedField(t *testing.T) {
	t.Parallel()
	const collectionCount = 18
	g := valueGenerator{rand.New(rand.NewPCG(1, 0))}
	definitions := make([]string, collectionCount)
	for index := range definitions {
		definitions[index] = g.generateRowCollection(fmt.Sprint("rows", index))
	}
	schemaJSON := fmt.Appendf(nil, `{"version":1,"collections":[%s]}`, strings.Join(definitions, ","))
	parsed, err := schema.Parse(schemaJSON)
	requireNoError(t, err)
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: schemaJSON})
	for index := range collectionCount {
		collection, err := parsed.FindCollection(fmt.Sprint("rows", index))
		requireNoError(t, err)
		c := g.generateRowCase(collection)
		for id := range rowCount {
			c.documents = append(c.documents, g.generateRowFields(t, collection, id))
		}
		t.Run(collection.Name, func(t *testing.T) {
			t.Parallel()
			c.checkRoundTrip(&fixture{f.Cluster, t, f.client, f.admin, f.client.NewSession()}, index)
		})
	}
}

func TestHiddenFieldIsEditedUnderItsOwnKey(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWrite(f.admin, proofjoin.Put("posts", proofjoin.Fields{"id": "p", "owner": "ann", "topic": "t", "text": "x", "quote": "absent"}))
	query := proofjoin.From("posts").Join("quote", proofjoin.From("posts").Where("id", proofjoin.Equal, proofjoin.Parent("quote"))).Build()
	readRow := func() proofjoin.Fields {
		result, err := f.session.Query(t.Context(), query)
		requireNoError(t, err)
		row := result.Page().At(0).Decode().(map[string]any)
		delete(row, "quote")
		return row
	}
	for _, quote := range []any{"p", nil, "absent"} {
		row, expected := readRow(), proofjoin.Fields{"quote": quote}
		row["$fields"] = expected
		f.mustWrite(f.admin, proofjoin.Update("posts", row))
		if actual := readRow()["$fields"]; !reflect.DeepEqual(actual, expected) {
			t.Errorf("$fields is %v, expected %v", actual, expected)
		}
	}
	// A join can have each value but the string, so a writer that ignored those would lose an edit.
	for _, edit := range []struct {
		key   string
		input any
	}{{"quote", "p"}, {"quote", nil}, {"quote", uint64(5)}, {"quote", true}, {"quote", []any{}}, {"quote", proofjoin.Fields{"id": "p"}}, {"$fields", "not an object"}} {
		row := readRow()
		row[edit.key] = edit.input
		if _, err := f.session.Write(t.Context(), f.admin, proofjoin.Put("posts", row)); !errors.Is(err, proofjoin.ErrInvalidRequest) || !strings.Contains(err.Error(), "$fields") {
			t.Errorf("the error for %v is %v, expected an invalid request that names $fields", edit, err)
		}
		text, err := json.Marshal(row)
		requireNoError(t, err)
		if _, err := runCommand(t, "put", "--cluster", f.ManifestPath(), "--key", f.AdminKeyPath(), "posts", string(text)); err == nil || !strings.Contains(err.Error(), "$fields") {
			t.Errorf("the command's error for %v is %v, expected one that names $fields", edit, err)
		}
	}
}

func TestQueryCommandRefusesAJoinThatHidesAField(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	const join = `"collection": "posts", "where": [{"field": "id", "parent": "quote"}]`
	for _, template := range []string{
		`{"collection": "posts", "join": [{"name": "quote", ` + join + `}]}`,
		`{"collection": "posts", "join": [{"name": "quoted", ` + join + `, "join": [{"name": "quote", ` + join + `}]}]}`,
	} {
		if _, err := runCommand(t, "query", "--cluster", f.ManifestPath(), template); err == nil || !strings.Contains(err.Error(), `hides the field "quote" of "posts"`) {
			t.Errorf("the error for %s is %v, expected one that names the field", template, err)
		}
		_, err := runCommand(t, "query", "--cluster", f.ManifestPath(), "--hide-fields", template)
		requireNoError(t, err)
	}
}

// Each write equals a deliberate removal. See journal/hidden-fields.md.
func TestKnownIssueRowCopiedWithoutItsHiddenFieldsRemovesThem(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	query := proofjoin.From("posts").Join("quote", proofjoin.From("posts").Where("id", proofjoin.Equal, proofjoin.Parent("quote"))).Build()
	readRow := func() proofjoin.Row {
		result, err := f.session.Query(t.Context(), query)
		requireNoError(t, err)
		return result.Page().At(0)
	}
	for name, newOperation := range map[string]func(string, any) proofjoin.Operation{"Put": proofjoin.Put, "Update": proofjoin.Update} {
		f.mustWrite(f.admin, proofjoin.Put("posts", proofjoin.Fields{"id": "p", "owner": "ann", "topic": "t", "text": "x", "quote": "absent"}))
		row := readRow().Decode().(map[string]any)
		delete(row, "$fields")
		f.mustWrite(f.admin, newOperation("posts", row))
		if quote, isPresent := readRow().Fields()["quote"]; isPresent {
			t.Errorf("quote is %v after %s, expected it to be removed", quote, name)
		}
	}
}
