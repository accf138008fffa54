package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// exportNewest has every write before its start. From a replica's eighth lease on, a plain export can share one that is up to 5 s old.
const exportNewest = "export $C --nonce-per-read"

func startUsersShell(t *testing.T) *shell {
	return startShell(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{Memory: 1500 << 20}, SchemaJSON: []byte(`{"version": 1, "collections": [
		{"name": "users", "primary_key": ["id"], "write": {"owner_field": "id"}, "indexes": [{"name": "by_handle", "fields": ["handle"], "unique": true}],
			"fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "handle", "type": "string", "max_bytes": 64}]},
		{"name": "notes", "primary_key": ["id"], "indexes": [{"name": "by_tag1", "fields": ["tags"]}, {"name": "by_tag2", "fields": ["tags"]},
				{"name": "by_tag3", "fields": ["tags"]}, {"name": "by_tag4", "fields": ["tags"]}],
			"fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "text", "type": "string", "max_bytes": 100000},
				{"name": "tags", "type": "string_array", "max_bytes": 8, "max_items": 256}]}]}`)})
}

// formatExpensiveNote returns a line with 24 MiB of work, so that a write with three of them is too_expensive.
// Three fit in the first batch of an import.
func formatExpensiveNote(id string) string {
	tags := make([]string, 256)
	for index := range tags {
		tags[index] = fmt.Sprintf(`"%d"`, index)
	}
	return fmt.Sprintf(`{"collection":"notes","id":%q,"text":%q,"tags":[%s]}`+"\n", id, strings.Repeat("x", 25_000), strings.Join(tags, ","))
}

// formatUsers returns one line for each ID=HANDLE in assignments.
func formatUsers(assignments string) string {
	var lines strings.Builder
	for assignment := range strings.FieldsSeq(assignments) {
		id, handle, _ := strings.Cut(assignment, "=")
		lines.WriteString(formatUser(id, handle))
	}
	return lines.String()
}

// fillBatch appends users with ids that start with prefix, up to the 999 lines of a batch.
func fillBatch(lines, prefix string) string {
	var filler strings.Builder
	for index := range 999 - strings.Count(lines, "\n") {
		filler.WriteString(formatUser(fmt.Sprint(prefix, index), fmt.Sprint(prefix, index)))
	}
	return lines + filler.String()
}

// killImportBeforeReceipt kills an import of the file "input" between the execution of the write that has line and its receipt.
func (s *shell) killImportBeforeReceipt(line string) {
	executed := make(chan struct{})
	signalExecution := sync.OnceFunc(func() { close(executed) })
	command := s.newCommand("import $A input --endpoints", s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		response := httptest.NewRecorder()
		if replica.ServeHTTP(response, request); request.URL.Path == api.WritePath || request.URL.Path == api.ResultsPath {
			if export, _, _ := runCommand(s.newCommand(exportNewest)); strings.Contains(export, line) {
				signalExecution()
				<-request.Context().Done()
				return
			}
		}
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer)
	}))
	killImport := runUntil(s.t, command, executed)
	killImport()
}

func TestImportResumesAfterAKillWithinASplitBatch(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	s.writeFile("input", formatUsers("a=1 a=2 b=1")+formatExpensiveNote("1")+formatExpensiveNote("2")+
		formatUsers("a=3 c=2 a=4 d=5")+formatExpensiveNote("3"))
	s.killImportBeforeReceipt(formatUser("b", "1"))
	s.run("import $A input")
	requireContains(t, s.run(exportNewest), formatUsers("a=4 b=1 c=2 d=5"))
	s.writeFile("input", formatUsers("a=6 b=4")+formatExpensiveNote("4")+formatExpensiveNote("5")+formatUsers("c=1")+formatExpensiveNote("6"))
	s.killImportBeforeReceipt(formatUser("b", "4"))
	s.run("import $A input")
	requireContains(t, s.run(exportNewest), formatUsers("a=6 b=4 c=1 d=5"))
}

func TestResumedImportKeepsAnEditOfTheWrittenPartOfABatch(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	s.writeFile("input", formatUsers("a=1")+formatExpensiveNote("1")+formatExpensiveNote("2")+formatUsers("b=2")+formatExpensiveNote("3"))
	s.killImportBeforeReceipt(formatUser("b", "2"))
	s.run("update $A users id=a handle=edited")
	s.run("import $A input")
	requireContains(t, s.run(exportNewest), formatUsers("a=edited b=2"))
}

func TestImportWritesNoBatchAfterARejectedOne(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	const rejectedLine = `{"collection":"posts","id":"future","owner":"a","topic":"go","text":"","created_at":"2999-01-01T00:00:00Z"}` + "\n"
	lines := listPosts(6000, "text")
	output := s.requireFailure("line 3001: write rejected (future_timestamp", "import $A", s.writeFile("input", strings.Join(lines[:3000], "")+rejectedLine+strings.Join(lines[3000:], "")))
	var writtenCount int
	_, report, _ := strings.Cut(output, "this run wrote ")
	if _, err := fmt.Sscan(report, &writtenCount); err != nil || writtenCount < 2001 || writtenCount > 3000 {
		t.Fatalf("the output is %q, expected 2,001 to 3,000 written documents", output)
	}
	s.requirePosts(lines[:writtenCount])
	edited := slices.Clone(lines)
	edited[2000] = formatPost(2000, "edited")
	s.run("import $A", s.writeFile("edits", edited[2000]+formatPost(5000, "replaced")))
	s.run("import $A", s.writeFile("input", strings.Join(lines, "")))
	s.requirePosts(edited)
}

func TestResumedImportKeepsAnEditOfAnUnacknowledgedLine(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	// The second input's batch is split, and its last part has no receipt.
	for _, input := range []string{formatUsers("a=1"), formatExpensiveNote("1") + formatExpensiveNote("2") + formatUsers("a=1") + formatExpensiveNote("3")} {
		s.writeFile("input", input)
		s.killImportBeforeReceipt(formatUsers("a=1"))
		s.run("update $A users id=a handle=edited")
		s.run("put $A users id=b handle=replaced")
		requireContains(t, s.run("import $A", s.writeFile("input", input+formatUsers("b=2"))), "wrote 1 document")
		requireContains(t, s.run(exportNewest), formatUsers("a=edited b=2"))
	}
}

func TestImportRefusesToResumeAfterAChangeOfAWrittenLine(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	s.writeFile("input", formatUsers("a=1 b=2 a=3"))
	s.killImportBeforeReceipt(formatUsers("a=3"))
	for _, changed := range []string{"a=1 b=2", "a=1 b=2 a=4"} {
		s.requireFailure("pass --restart", "import $A", s.writeFile("input", formatUsers(changed)))
	}
	requireContains(t, s.run(exportNewest), formatUsers("a=3 b=2"))
	s.run("import $A --restart input")
	requireContains(t, s.run(exportNewest), formatUsers("a=4 b=2"))
}

func startNotesShell(t *testing.T, hasTombstones bool) *shell {
	return startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: fmt.Appendf(nil, `{"version": 1, "collections": [
		{"name": "notes", "primary_key": ["id"], "write": {"owner_field": "owner"}, "tombstones": %t,
			"indexes": [{"name": "by_owner", "fields": ["owner"]}],
			"fields": [{"name": "id", "type": "int"}, {"name": "owner", "type": "string", "max_bytes": 64}]},
		{"name": "users", "primary_key": ["id"], "indexes": [{"name": "by_handle", "fields": ["handle"], "unique": true}],
			"fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "handle", "type": "string", "max_bytes": 64}]}]}`, hasTombstones)})
}

func formatNote(id int, owner string) string {
	return fmt.Sprintf(`{"collection":"notes","id":%d,"owner":%q}`+"\n", id, owner)
}

func formatDeletedAccount(owner string) string {
	return fmt.Sprintf(`{"collection":"$accounts","owner":%q,"keys":[],"deletion":"done"}`+"\n", owner)
}

// A repetition of the written lines would be rejected.
func TestImportResumesAfterLinesThatCannotBeRepeated(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ input, killTrigger, expected string }{
		"moved unique value": {formatUsers("a=1 b=2 b=3 a=2 b=4 c=3"), formatUser("c", "3"), formatUsers("a=2 b=4 c=3")},
		"deleted owner":      {formatNote(0, "ann") + formatNote(0, "bob") + formatDeletedAccount("bob") + formatUsers("a=1"), `"deletion"`, formatUsers("a=1")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNotesShell(t, true)
			s.writeFile("input", test.input)
			s.killImportBeforeReceipt(test.killTrigger)
			s.run("import $A input")
			if export := s.run(exportNewest); !strings.Contains(export, test.expected) || strings.Contains(export, `{"collection":"notes"`) {
				t.Errorf("the export is %s, expected %s and no note", export, test.expected)
			}
		})
	}
}

// Line 1 conflicts with the effect of a later line.
func TestKnownIssueImportThatStartsOverStopsAtAConflictingLine(t *testing.T) {
	t.Parallel()
	for reason, input := range map[string]string{
		"unique_violation": formatUsers("a=1 a=2 b=1"),
		"account_deleted":  formatNote(0, "bob") + formatNote(0, "ann") + formatDeletedAccount("bob"),
		"key_deleted":      formatNote(0, "ann") + formatNote(0, "bob") + formatDeletedAccount("bob"),
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			s := startNotesShell(t, true)
			s.run("import $A", s.writeFile("input", input))
			expected := s.run(exportNewest)
			// Once this succeeds, make it a regression test and remove its row from docs/known-issues.md.
			s.requireFailure("line 1: write rejected ("+reason, "import $A --restart input")
			if actual := s.run(exportNewest); actual != expected {
				t.Errorf("the export is %s, expected %s", actual, expected)
			}
		})
	}
}

func TestImportStopsAtADocumentOfADeletedOwnerAndLosesNoOther(t *testing.T) {
	t.Parallel()
	s := startNotesShell(t, true)
	stored := formatNote(0, "ann") + formatNote(1, "dan")
	s.run("import $A", s.writeFile("setup", stored+formatDeletedAccount("bob")))
	rejectedLine := formatNote(1, "bob")
	input := fillBatch(formatNote(0, "carol")+rejectedLine, "first") +
		fillBatch(formatDeletedAccount("ann")+formatDeletedAccount("bob"), "second") + formatNote(0, "carol")
	requireContains(t, s.requireFailure("line 2: write rejected (account_deleted", "import $A", s.writeFile("input", input)), "wrote no document")
	requireContains(t, s.run(exportNewest), stored)
	s.run("import $A", s.writeFile("input", strings.Replace(input, rejectedLine, "", 1)))
	requireContains(t, s.run(exportNewest), formatNote(0, "carol")+formatNote(1, "dan"))
}

func TestImportNamesTheFirstRejectedLineAlthoughALaterOneReplacesIt(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	output := s.requireFailure("line 3: write rejected (unique_violation", "import $A", s.writeFile("input", formatUsers("a=1 b=2 b=1 b=3")))
	requireContains(t, output, "wrote no document")
}

func TestImportReusesTheUniqueValueOfAnAccountThatItDeletes(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	s.run("import $A", s.writeFile("input", fillBatch(formatUsers("a=1"), "filler")+formatDeletedAccount("a")+formatUsers("b=1")))
	requireContains(t, s.run(exportNewest), formatUsers("b=1"), `"deletion":"done"`)
}

func TestResumedImportKeepsAnEditOfARepeatedKeyThatItReportedAsWritten(t *testing.T) {
	t.Parallel()
	s := startNotesShell(t, false)
	laterLines := formatNote(0, "ann") + formatNote(0, "bob")
	requireContains(t, s.requireFailure("line 2:", "import $A", s.writeFile("input", fillBatch(formatUsers("a=1 b=1"), "filler")+laterLines)), "wrote no document")
	corrected := fillBatch(formatUsers("a=1 b=2"), "filler") + laterLines
	s.requireFailure("(lines 1-1001)", "import $A", s.writeFile("input", corrected+"{bad\n"))
	s.run("put $A notes id=0 owner=carol")
	s.run("import $A", s.writeFile("input", corrected))
	requireContains(t, s.run(exportNewest), formatNote(0, "carol"))
}

// startProxy returns the URL of a proxy of the first replica, which passes each request to handle.
func (s *shell) startProxy(handle func(writer http.ResponseWriter, request *http.Request, replica http.Handler)) string {
	replica, err := config.Load(s.cluster.Replicas[0].Directory)
	requireSuccess(s.t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: replica.ClientListen})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { handle(writer, request, proxy) }))
	s.t.Cleanup(server.Close)
	return server.URL
}

func TestImportIntoReplicasWithoutPositionsAsksForAnUpgrade(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		switch request.URL.Path {
		case api.PositionsPath:
			http.NotFound(writer, request)
		case api.WritePath:
			writer.Header().Set("Content-Type", api.ContentType)
			writer.WriteHeader(http.StatusBadRequest)
			_, _ = writer.Write(api.Refusef(api.BadRequest, "operation kind is 18, expected 1 to 17").Append(nil))
		default:
			replica.ServeHTTP(writer, request)
		}
	})
	s.requireFailure("upgrade the replicas first", "import $A --timeout 3s --endpoints", endpoint, s.writeFile("input", formatPost(0, "text")))
	s.requirePosts(nil)
}

func TestImportDoesNotRetryAnUpgradeRequired(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	// An import that retries passes the refusals, and succeeds.
	const refusalCount = 10
	var writeCount atomic.Int32
	endpoint := s.startProxy(func(writer http.ResponseWriter, request *http.Request, replica http.Handler) {
		if request.URL.Path != api.WritePath || writeCount.Add(1) > refusalCount {
			replica.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", api.ContentType)
		writer.WriteHeader(http.StatusBadRequest)
		_, _ = writer.Write(api.Refusef(api.UpgradeRequired, "unknown write version").Append(nil))
	})
	s.requireFailure("upgrade_required", "import $A --endpoints", endpoint, s.writeFile("input", formatPost(0, "text")))
}
