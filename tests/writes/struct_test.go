package writes

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/proofjointest"
)

type (
	userID string
	tag    string
	flag   bool
)

type noteKey struct {
	ID     string
	Number int64
	Day    time.Time
	Flag   flag
}

// note can hold each value of notesSchema exactly.
type note struct {
	noteKey
	Owner     userID
	CreatedAt time.Time
	Body      *string `proofjoin:"text"`
	Size      *int64
	Due       *time.Time
	Done      *bool
	Tags      []tag
	Extra     json.RawMessage
	IsLocal   bool `proofjoin:"-"`
}

func TestRowThatIsWrittenBackAsAStructIsUnchanged(t *testing.T) {
	t.Parallel()
	f, author := startNotesFixture(t, 3, 300)
	expected := f.readStoredBytes()
	notes, err := proofjoin.DecodeRows[note](f.readPage("notes"))
	requireNoError(t, err)
	var operations []proofjoin.Operation
	for _, decoded := range notes {
		operations = append(operations, proofjoin.Put("notes", &decoded).IfUnchanged(decoded), proofjoin.Update("notes", decoded))
	}
	f.mustWrite(author, operations...)
	if difference := cmp.Diff(expected, f.readStoredBytes()); difference != "" {
		t.Errorf("the stored bytes changed: %.2000s", difference)
	}
	f.mustWrite(author, proofjoin.Delete("notes", notes[0].noteKey).IfPresent())
}

func TestStructsHoldFieldsAndJoins(t *testing.T) {
	t.Parallel()
	cluster := proofjointest.Start(t, proofjointest.Options{Schema: []byte(`{"version": 1, "collections": [
		{"name": "users", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 8},
			{"name": "display_name", "type": "string", "optional": true}, {"name": "settings", "type": "json", "optional": true}]},
		{"name": "tips", "primary_key": ["id"], "indexes": [{"name": "by_user", "fields": ["user"], "sum": "cents"}], "fields": [{"name": "id", "type": "int"},
			{"name": "user", "type": "string", "max_bytes": 8, "references": "users"}, {"name": "cents", "type": "int", "min": -999, "max": 999}]}]}`)})
	type tip struct {
		ID    uint8
		User  userID
		Cents int
	}
	type user struct {
		ID          userID
		DisplayName string         `proofjoin:",omitzero"`
		Settings    map[string]any `proofjoin:",omitzero"`
		Tips        []tip          `proofjoin:",join"`
		TipCount    int            `proofjoin:",join"`
		Total       int64          `proofjoin:"cents,join"`
		Newest      *tip           `proofjoin:",join"`
		HasTip      bool           `proofjoin:"newest,join"`
	}
	tips := []tip{{1, "ann", 300}, {2, "ann", -5}}
	expected := []user{
		{ID: "ann", DisplayName: "Ann", Settings: map[string]any{"id": json.Number("1234567890123456789")}, Tips: tips, TipCount: 2, Total: 295, Newest: &tips[1], HasTip: true},
		{ID: "bob", Tips: []tip{}},
	}
	_, err := cluster.Session.Write(t.Context(), cluster.AdminKey, proofjoin.Put("users", expected[0]), proofjoin.Put("users", map[string]userID{"id": "bob"}),
		proofjoin.Put("tips", tips[0]), proofjoin.Put("tips", &tips[1]), proofjoin.Update("users", user{ID: "ann"}))
	requireNoError(t, err)

	ofUser := func() proofjoin.Builder {
		return proofjoin.From("tips").Where("user", proofjoin.Equal, proofjoin.Parent("id"))
	}
	users := proofjoin.From("users").Where("id", proofjoin.In, proofjoin.Parameter("ids")).Join("tips", ofUser().Limit(5)).Join("tip_count", ofUser().Count()).
		Join("cents", ofUser().Sum("cents")).Join("newest", ofUser().Descending().Limit(1)).Build()
	result, err := cluster.Session.Query(t.Context(), users.Bind("ids", []any{userID("ann"), new("bob"), "absent"}))
	requireNoError(t, err)
	actual, err := proofjoin.DecodeRows[*user](result.Page())
	if difference := cmp.Diff([]*user{&expected[0], &expected[1], nil}, actual); err != nil || difference != "" {
		t.Errorf("error is %v, and the rows differ by %s", err, difference)
	}

	row := result.Page().At(0)
	requireDecodeError[struct{ Name string }](t, row, `field Name of struct { Name string }: collection "users" has no such field`)
	requireDecodeError[struct{ ID int }](t, row, `cannot hold the string field "id"`)
	requireDecodeError[struct{ ID json.RawMessage }](t, row, `cannot hold the string field "id"`)
	requireDecodeError[struct{ Settings []int }](t, row, "cannot unmarshal")
	requireDecodeError[struct{ Cents int8 }](t, row.GetJoin("tips").At(0), "cannot hold the integer 300")
	requireDecodeError[struct{ Cents uint }](t, row.GetJoin("tips").At(1), "cannot hold the integer -5")
	requireDecodeError[string](t, row, "expected a struct")
	requireDecodeError[struct {
		Tips tip `proofjoin:",join"`
	}](t, row, "the join has 2 rows")
	requireDecodeError[struct {
		Likes int `proofjoin:",join"`
	}](t, row, "no such join")
	requireDecodeError[struct {
		ID string `proofjoin:",omitempty"`
	}](t, row, `option is "omitempty"`)

	for _, document := range []any{7, (*tip)(nil), tip{}, struct{ ID, DisplayName int }{}} {
		if _, err := cluster.Session.Write(t.Context(), cluster.AdminKey, proofjoin.Put("users", document)); !errors.Is(err, proofjoin.ErrInvalidRequest) {
			t.Errorf("a put of %#v gives %v, expected ErrInvalidRequest", document, err)
		}
	}
}

func requireDecodeError[T any](t *testing.T, row proofjoin.Row, expected string) {
	t.Helper()
	_, err := proofjoin.DecodeRow[T](row)
	requireErrorText(t, err, expected)
}

func TestStructWritesBackAnAbsentTimeAndAStoredZeroTime(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(`{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"],
		"fields": [{"name": "id", "type": "int"}, {"name": "due_at", "type": "timestamp", "optional": true}]}]}`)})
	f.mustWrite(f.admin, proofjoin.Put("notes", proofjoin.Fields{"id": 1}), proofjoin.Put("notes", proofjoin.Fields{"id": 2, "due_at": time.Time{}}))
	result, err := f.session.Query(t.Context(), proofjoin.From("notes").Build())
	requireNoError(t, err)
	notes, err := proofjoin.DecodeRows[struct {
		ID    int
		DueAt time.Time
	}](result.Page())
	if requireNoError(t, err); len(notes) != 2 || !notes[0].DueAt.IsZero() || !notes[1].DueAt.IsZero() {
		t.Fatalf("the notes are %v, expected two with the zero time", notes)
	}
	for index, note := range notes {
		f.mustWrite(f.admin, proofjoin.Update("notes", note).IfUnchanged(note))
		f.mustWrite(f.admin, proofjoin.Check("notes", note).IfUnchanged(result.Page().At(index).Fields()))
	}
}
