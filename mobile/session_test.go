package mobile_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/trust"
	"github.com/proofjoin/proofjoin/mobile"
	"github.com/proofjoin/proofjoin/proofjointest"
)

const notesSchema = `{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"},
	{"name": "data", "type": "json", "optional": true}, {"name": "tags", "type": "string_array", "optional": true}, {"name": "at", "type": "timestamp", "optional": true}]}]}`

// channelListener receives the value and the error of one Next.
type channelListener chan [2]string

func (l channelListener) OnNext(valueJSON, errorJSON string) { l <- [2]string{valueJSON, errorJSON} }

type fixture struct {
	*mobile.Session
	t           *testing.T
	clusterJSON string
	key         *mobile.Key
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	cluster := proofjointest.Start(t, proofjointest.Options{Schema: []byte(notesSchema)})
	clusterJSON := string(must(os.ReadFile(cluster.ManifestPath)))
	session := must(mobile.Open(clusterJSON, `{"timeout_ms": 60000}`, must(mobile.OpenDirectoryStorage(t.TempDir())), nil))
	t.Cleanup(session.Close)
	return &fixture{session, t, clusterJSON, must(mobile.ParseKey(string(cluster.AdminKey.Marshal())))}
}

func (f *fixture) requestNext(id int32) channelListener {
	listener := make(channelListener, 1)
	f.Next(id, listener)
	return listener
}

// requireValue returns the first value of method.
func (f *fixture) requireValue(method, arguments string) string {
	f.t.Helper()
	id := f.Start(method, arguments, f.key)
	defer f.Cancel(id)
	answer := <-f.requestNext(id)
	if answer[0] == "" {
		f.t.Fatalf("%s %s failed with %s", method, arguments, answer[1])
	}
	return answer[0]
}

func (f *fixture) requireError(listener channelListener, code, text string) {
	f.t.Helper()
	var failure struct{ Code, Message string }
	if answer := <-listener; json.Unmarshal([]byte(answer[1]), &failure) != nil || failure.Code != code || !strings.Contains(failure.Message, text) {
		f.t.Errorf("the answer is %q, expected an error %s with %q", answer, code, text)
	}
}

const notesQuery = `{"template": "{\"collection\": \"notes\", \"limit\": 100}"}`

func (f *fixture) readNotes() []json.RawMessage {
	var page struct{ Page []json.RawMessage }
	must(0, json.Unmarshal([]byte(f.requireValue("query", notesQuery)), &page))
	return page.Page
}

func TestPageHasItsCertificate(t *testing.T) {
	var page struct {
		Info struct {
			Height      uint64
			Certificate string
		}
	}
	must(0, json.Unmarshal([]byte(startFixture(t).requireValue("query", notesQuery)), &page))
	if decoded, err := trust.DecodeCertificate(page.Info.Certificate); err != nil || decoded.Header.Height != page.Info.Height {
		t.Errorf("the info is %+v and the error %v, expected a certificate of its height", page.Info, err)
	}
}

func TestRowIsWrittenBackExactly(t *testing.T) {
	f := startFixture(t)
	const row = `{"at":"2026-01-02T03:04:05.000006Z","data":{"$json":"{\"a\": 1.10, \"b\": 12345678901234567890123}"},"id":9007199254740993,"tags":["x"]}`
	f.requireValue("write", `{"operations": [{"kind": "put", "collection": "notes", "if": "absent", "fields": `+row+`}]}`)
	f.requireValue("write", `{"operations": [{"kind": "put", "collection": "notes", "if": {"unchanged": `+row+`}, "fields": `+row+`}]}`)
	if notes := f.readNotes(); len(notes) != 1 || string(notes[0]) != row {
		t.Errorf("the notes are %s, expected %s", notes, row)
	}
}

func TestWritesAndEntriesFollowTheOrderOfTheirStarts(t *testing.T) {
	f := startFixture(t)
	const writeCount = 40
	for _, method := range []string{"write", "enqueue"} {
		var listeners []channelListener
		for index := range writeCount {
			arguments := fmt.Sprintf(`"operations": [{"kind": "put", "collection": "notes", "fields": {"id": 1, "tags": ["%d"]}}]`, index)
			if method == "enqueue" {
				arguments += `, "account": "admin"`
			}
			f.Cancel(f.Start(method, "{", nil))
			listeners = append(listeners, f.requestNext(f.Start(method, "{"+arguments+"}", f.key)))
		}
		for index, listener := range listeners {
			if answer := <-listener; method == "enqueue" && answer[0] != fmt.Sprint(index+1) {
				t.Errorf("entry %d has the answer %q, expected sequence number %d", index, answer, index+1)
			}
		}
		if notes := f.readNotes(); string(notes[0]) != fmt.Sprintf(`{"id":1,"tags":["%d"]}`, writeCount-1) {
			t.Errorf("the notes are %s, expected that of the last write", notes)
		}
	}
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	f := startFixture(t)
	wrap := func(operation string) string { return `{"operations": [` + operation + `]}` }
	for _, test := range [][3]string{
		{"read", "", `"read" is unknown`},
		{"query", `{"templat": ""}`, "templat"},
		{"query", `{"template": "{\"collection\": \"absent\"}"}`, "absent"},
		{"query", strings.Replace(notesQuery, "{", `{"cursor": "!",`, 1), "cursor"},
		{"query", strings.Replace(notesQuery, "{", `{"cached_max_age_ms": -1,`, 1), "maxAge"},
		{"watch", strings.Replace(notesQuery, "{", `{"cached_max_age_ms": 1,`, 1), "cached_max_age_ms"},
		{"feed", `{"topic": "a", "author": "b"}`, ""},
		{"resolve", `{"write_id": "1"}`, "write id"},
		{"flush", `{"account": "ann"}`, `expected "ann"`},
		{"write", `{}`, "operations"},
		{"write", wrap(`{"kind": "insert"}`), "insert"},
		{"write", wrap(`{"kind": "put", "collection": "notes", "fields": {"id": 1.5}}`), "id"},
		{"write", wrap(`{"kind": "put", "collection": "notes", "fields": {"id": 1, "id": 2}}`), "duplicate"},
		{"write", wrap(`{"kind": "put", "collection": "notes", "fields": {"id": 1, "tags": ["\ud800"]}}`), "surrogate"},
		{"write", wrap(`{"kind": "put", "collection": "notes", "fields": {"id": 1, "data": {"a": 1}}}`), "$json"},
		{"write", wrap(`{"kind": "put", "collection": "notes", "fields": {"id": 1, "data": {"$json": "{"}}}`), "data"},
		{"write", wrap(`{"kind": "put", "collection": "notes", "fields": {"id": 1}, "if": ["absent"]}`), `"if"`},
		{"write", wrap(`{"kind": "update", "collection": "notes", "fields": {"id": 1}, "if": "absent"}`), `"if"`},
		{"write", wrap(`{"kind": "put", "collection": "notes", "fields": {"id": 1}, "owner": "a"}`), "owner"},
		{"write", wrap(`{"kind": "add_keys", "owner": "admin", "keys": ["00"]}`), "public key"},
		{"write", wrap(`{"kind": "delete_account", "owner": "ann", "if": "present"}`), "delete_account"},
	} {
		f.requireError(f.requestNext(f.Start(test[0], test[1], f.key)), "invalid_request", test[2])
	}
	f.requireError(f.requestNext(f.Start("write", wrap(`{"kind": "delete_account", "owner": "ann"}`), nil)), "invalid_request", "key is nil")
}

func TestCancelAndCloseAnswerEachListener(t *testing.T) {
	f := startFixture(t)
	for _, end := range []func(int32){f.Cancel, func(int32) { f.Close() }} {
		id := f.Start("watch", notesQuery, nil)
		<-f.requestNext(id)
		first, second := f.requestNext(id), f.requestNext(id)
		end(id)
		for _, listener := range []channelListener{first, second, f.requestNext(id)} {
			f.requireError(listener, "canceled", "")
		}
	}
	f.requireError(f.requestNext(f.Start("query", notesQuery, nil)), "canceled", "closed")
}

// endlessTransport sends a body until the client refuses more, or until it cancels the exchange.
type endlessTransport struct{ canceled chan struct{} }

func (e endlessTransport) Post(_ string, _ []byte, response *mobile.Response) mobile.Exchange {
	response.SetStatus(200)
	for chunk := make([]byte, 1<<20); response.Append(chunk); {
		clear(chunk)
	}
	return e
}

func (endlessTransport) CloseIdleConnections() {}

func (e endlessTransport) Cancel() {
	select {
	case e.canceled <- struct{}{}:
	default:
	}
}

func TestEndlessResponseIsStoppedAndCanceled(t *testing.T) {
	f, transport := startFixture(t), endlessTransport{make(chan struct{}, 1)}
	f.Session = must(mobile.Open(f.clusterJSON, `{"timeout_ms": 500}`, nil, transport))
	defer f.Close()
	f.requireError(f.requestNext(f.Start("query", notesQuery, nil)), "unavailable", "")
	<-transport.canceled
}

// closingStorage closes its session while it saves a record that contains text.
type closingStorage struct {
	mobile.Storage
	text    string
	session *mobile.Session
}

func (s *closingStorage) Save(name string, data []byte) error {
	if s.session != nil && strings.Contains(string(data), s.text) {
		s.session.Close()
	}
	return s.Storage.Save(name, data)
}

func (*closingStorage) Close() {}

// An app repeats a write after any error that does not say that it may have applied.
func TestCloseHidesNoOutcome(t *testing.T) {
	f := startFixture(t)
	const operations = `"operations": [{"kind": "put", "collection": "notes", "fields": {"id": 1}}]`
	startClosingCall := func(text, method, arguments string) channelListener {
		storage := &closingStorage{Storage: must(mobile.OpenDirectoryStorage(t.TempDir())), text: text}
		t.Cleanup(storage.Storage.Close)
		f.Session = must(mobile.Open(f.clusterJSON, "", storage, nil))
		f.readNotes()
		storage.session = f.Session
		return f.requestNext(f.Start(method, arguments, f.key))
	}
	if answer := <-startClosingCall("position_name", "enqueue", `{"account": "admin", `+operations+`}`); answer[0] != "1" {
		t.Errorf("the answer for a stored entry is %q, expected its sequence number", answer)
	}
	f.requireError(startClosingCall("unresolved_writes", "write", "{"+operations+"}"), "unknown_outcome", "")
}
