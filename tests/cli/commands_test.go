package cli_test

import (
	"bufio"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func requireNothingLeft(t *testing.T, s *shell, demoOutput string) {
	t.Helper()
	if entries, err := os.ReadDir(s.directory); err != nil || len(entries) > 0 {
		t.Errorf("the demo left %v behind (error %v)", entries, err)
	}
	for _, match := range regexp.MustCompile(`pid (\d+)`).FindAllStringSubmatch(demoOutput, -1) {
		if pid, _ := strconv.Atoi(match[1]); syscall.Kill(pid, 0) == nil {
			t.Errorf("replica process %d still exists", pid)
		}
	}
}

func TestDemoRefusesThreeLiesAndCleansUp(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	output := s.run("demo")
	requireContains(t, output, "replica 3  pid", "100 posts verified", "bytes are proof",
		"an omitted post is refused", "an injected post is refused", "a swapped post is refused")
	requireNothingLeft(t, s, output)
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	command := s.newCommand("demo")
	pipe, err := command.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	var output string
	for lines := bufio.NewScanner(pipe); lines.Scan(); output += lines.Text() + "\n" {
		if strings.HasPrefix(lines.Text(), "Starting") {
			requireSuccess(t, command.Process.Signal(os.Interrupt))
		}
	}
	if err := command.Wait(); command.ProcessState.ExitCode() < 0 {
		t.Errorf("the demo ended with %v, expected it to handle the signal", err)
	}
	requireNothingLeft(t, s, output)
}

func TestDocumentsThroughTheCommands(t *testing.T) {
	clustertest.IncludeInShortMode(t)
	t.Parallel()
	s := startShell(t, cluster.InitOptions{})
	s.run("account create $A ada --out ada.key --session s")
	const asAda = " $C --key ada.key --session s "
	s.run("put" + asAda + "profiles id=ada owner=ada name=Ada bio=")
	s.run("put"+asAda+"posts", `{"id": "p1", "owner": "ada", "topic": "go", "text": "one\u001b[2J"}`)
	fromInput := s.newCommand("put" + asAda + "posts -")
	fromInput.Stdin = strings.NewReader("\ufeff{\"id\": \"p2\", \"owner\": \"ada\",\r\n\"topic\": \"go\", \"text\": \"two\", \"quote\": \"p1\"}\r\n")
	requireSuccess(t, fromInput.Run())
	s.run("put" + asAda + "likes owner=ada post=gone")
	receipt := s.runJSON("put" + asAda + "--json likes owner=ada post=p1")
	if resolved := s.runJSON("resolve $C --json", receipt["write_id"].(string)); !cmp.Equal(resolved, receipt) {
		t.Errorf("resolve printed %v, expected %v", resolved, receipt)
	}

	first := s.runJSON("feed $C --session s --topic go --viewer ada --limit 1 --json")
	if keys := slices.Sorted(maps.Keys(first)); !slices.Equal(keys, []string{"certificate", "height", "next_cursor", "posts", "previous_cursor", "proof_bytes", "response_bytes", "root_time"}) {
		t.Errorf("the feed has the keys %v", keys)
	}
	requireContains(t, fmt.Sprint(first["posts"]), "id:p2", "name:Ada", "moderation:<nil>", "like_count:1", "viewer_liked:true")
	requireContains(t, s.run("feed $C --session s --topic go --json --cursor", first["next_cursor"].(string)), `"id":"p1"`, `"next_cursor":null`, `"quoted":null`)
	requireContains(t, s.run("feed $C --session s --liked --viewer ada --json"), `{"id":"gone","deleted":true}`)
	requireContains(t, s.run("feed $C --session s --author ada"), `one\x1b[2J`, "2 posts verified")

	s.writeFile("posts.json", "\ufeff{\"collection\": \"posts\",\r\n \"where\": [{\"field\": \"id\", \"op\": \"in\", \"parameter\": \"ids\"}]}")
	requireContains(t, s.run("query $C --session s posts.json --param ids=p1 --param ids=p2 --explain --json"), `"id":"p1"`, `"id":"p2"`, `"steps":`, `"trees":`)
	s.run("delete" + asAda + "posts id=p2")
	requireContains(t, s.run("query $C --session s posts.json --param ids=p2 --json"), `"page":[null]`)
	requireContains(t, s.run("query $C posts.json --param ids=p2 --height", fmt.Sprint(first["height"])), `"text": "two"`)

	exported := s.run("export $C --session s")
	for line, expected := range map[string]string{
		"put" + asAda + "posts id=p2 owner=ada topic=go text=again":       "key_deleted",
		"put" + asAda + "posts id=p3 owner=bob topic=go text=forged":      "permission_denied",
		"put" + asAda + "--if-absent profiles id=a owner=ada name=A bio=": "condition_failed",
		"put" + asAda + "posts id=p3 owner=ada topic=go":                  `"text"`,
		"put" + asAda + "posts id=p3 colour=red":                          "colour",
		"put" + asAda + "posts {id":                                       "invalid JSON",
		"put" + asAda + "notes id=1":                                      "notes",
		"put $C --key s posts id=1":                                       "key file",
		"delete" + asAda + "likes owner=ada":                              `"post"`,
		"feed $C --topic go --author ada":                                 "topic",
		"feed $C --liked":                                                 "iewer",
		"feed $C --topic go --limit 101":                                  "--limit",
		"feed $C --topic go --cursor AAAA":                                "cursor",
		"feed $C --topic go --max-age 1ns --timeout 1s":                   "stale root",
		"feed --cluster ada.key --topic go":                               "cluster_id",
		"query $C posts.json":                                             `"ids"`,
		`query $C {"collection":"posts","order_by":["text"]}`:             "index",
		`query $C {"collection":"posts","limit":1001}`:                    "limit",
		"query $C /dev/zero":                                              "exceeds",
		"resolve $C 1234":                                                 "write id",
		"account craete":                                                  "unknown command",
	} {
		s.requireFailure(expected, line)
	}
	if difference := cmp.Diff(exported, s.run("export $C --session s")); difference != "" {
		t.Errorf("a refused command changed the state: %s", difference)
	}
}

func TestAccountAndSchemaCommands(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	generateKey := func(path string) string { return strings.TrimSpace(s.run("account keygen ada --out " + path)) }
	first, second, recovery := generateKey("first.key"), generateKey("second.key"), generateKey("recovery.key")
	s.requireFailure("exists", "account keygen ada --out first.key")
	s.requireFailure("proven absent", "account show $C ada")
	s.run("account create $A ada --public-key", first)
	s.requireFailure("account_exists", "account create $A ada --out first.key")
	s.run("account set-recovery-key $C --key first.key ada", recovery)
	s.run("account add-key $C --key first.key ada", second)
	s.run("account revoke-key $C --key second.key ada", first)
	const like = "put $C --key first.key likes owner=ada post=p"
	s.requireFailure("unknown_key", like)
	s.run("account replace-keys $C --key recovery.key ada", first)
	s.run("account suspend $A ada")
	s.requireFailure("suspended", like)
	s.run("account reinstate $A ada")
	s.run("account set-limit $A ada 50")
	s.requireFailure("permission_denied", "account set-roles $C --key first.key ada admin")
	s.requireFailure(`role is "moderater", expected`, "account set-roles $A ada moderater")
	s.requireFailure(`role is "Admin", expected`, "account create $A eve --out eve.key --role Admin")
	s.run("account set-roles $A ada moderator")
	s.run(like)
	expected := map[string]any{"owner": "ada", "keys": []any{first}, "recovery_key": recovery, "roles": []any{"moderator"}, "write_limit": 50.0}
	if difference := cmp.Diff(expected, s.runJSON("account show $C ada")); difference != "" {
		t.Error(difference)
	}
	s.requireFailure("permission_denied", "account delete $C --key first.key ada")
	for range 2 {
		s.run("account delete $C --key recovery.key ada --session s")
	}
	if difference := cmp.Diff(map[string]any{"owner": "ada", "keys": []any{}, "deletion": "done"}, s.runJSON("account show $C ada --session s")); difference != "" {
		t.Error(difference)
	}

	current := s.run("schema show $C")
	s.requireFailure(`"profiles"`, "schema set $A", s.writeFile("renamed.json", strings.Replace(current, `"bio"`, `"about"`, 1)))
	const notes = `, {"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "data", "type": "json"}]}]}`
	s.run("schema set $A", s.writeFile("extended.json", current[:strings.LastIndex(current, "]")]+notes))
	s.run(`put $A notes id=7 data={"a":[1.50]}`)
	requireContains(t, s.run("export $C"), `{"collection":"notes","id":7,"data":{"a":[1.50]}}`)
}
