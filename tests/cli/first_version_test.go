package cli_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// startFirstVersionShell starts a cluster with a schema and JSON Lines that only the first version would accept.
func startFirstVersionShell(t *testing.T, schemaJSON []byte, lines string) *shell {
	return startShell(t, cluster.InitOptions{
		Replicas: 1, SchemaJSON: schemaJSON, IsSchemaInUse: true, Settings: config.Settings{Memory: 1500 << 20},
		Genesis: func(dataSchema *schema.Schema, _ ed25519.PrivateKey) ([]bulkload.Shard, error) {
			reader, err := jsonl.NewReader(strings.NewReader(lines), dataSchema, nil)
			return []bulkload.Shard{func(yield func(schema.Document, error) bool) {
				for {
					if document, err := reader.Read(); errors.Is(err, io.EOF) || !yield(document, err) {
						return
					}
				}
			}}, err
		},
	})
}

func (s *shell) waitForOutput(expected, line string) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, line+" prints "+expected, func() error {
		if output := s.run(line); !strings.Contains(output, expected) {
			return fmt.Errorf("the output is %q", output)
		}
		return nil
	})
}

func TestCheckAndStagingAcceptImportsOfTheFirstVersion(t *testing.T) {
	t.Parallel()
	s := startFirstVersionShell(t, nil, fmt.Sprintf(`{"collection":"posts","id":"future","owner":"a","topic":"go","text":"","created_at":"2999-01-01T00:00:00Z"}
		{"collection":"posts","id":"deleted","owner":"a","topic":"go","text":"","created_at":"2020-01-01T00:00:00Z"}
		{"collection":"$tombstones","source":"posts","key_hash":"%x"}`, sha256.Sum256([]byte("deleted\x00"))))
	s.run("backup backup --dir", s.cluster.Directory)
	requireSuccess(t, s.cluster.Stop())
	s.run("cluster init --dir staging --replicas 1 --backup backup --backup-members", filepath.Join(s.cluster.Replicas[0].Directory, "members.json"))
	for _, directory := range []string{s.cluster.Directory, "staging"} {
		output := s.run("check --dir", directory)
		if requireContains(t, output, "follows from the 4 documents", `key "future\x00"`, `key "deleted\x00"`); !cluster.HasWarnings(output) {
			t.Errorf("HasWarnings is false for %q", output)
		}
	}
}

// startLargeDeletionShell starts a cluster that is deleting carl and ann. Deleting the note of ann rewrites 100 referrers with a pin of
// 128 KB in each of 12 indexes. The notes are found by those indexes if firstField is the owner, or else by a scan.
func startLargeDeletionShell(t *testing.T, firstField string, arrayIndexCount int) (_ *shell, schemaJSON string) {
	var fields, indexes, indexNames []string
	for number := range 12 {
		fields = append(fields, fmt.Sprintf(`{"name": "f%d", "type": "string", "max_bytes": 4}`, number))
		indexes = append(indexes, fmt.Sprintf(`{"name": "f%d", "fields": [%q, "f%[1]d"]}`, number, firstField))
		indexNames = append(indexNames, fmt.Sprintf(`"f%d"`, number))
	}
	for number := range arrayIndexCount {
		indexes = append(indexes, fmt.Sprintf(`{"name": "by_tag%d", "fields": ["tags"]}`, number))
	}
	schemaJSON = fmt.Sprintf(`{"version": 1, "collections": [{"name": "notes", "primary_key": ["id"], "write": {"owner_field": "owner"},
		"fields": [{"name": "id", "type": "string", "max_bytes": 32}, {"name": "owner", "type": "string", "max_bytes": 32},
			{"name": "created_at", "type": "timestamp", "block_time": true}, {"name": "text", "type": "string", "max_bytes": 130000},
			{"name": "tags", "type": "string_array", "optional": true, "max_bytes": 8, "max_items": 256},
			{"name": "quote", "type": "string", "max_bytes": 32, "references": "notes"}, %s],
		"indexes": [%s], "pins": {"order_by": "created_at", "indexes": [%s], "paths": [{"path": "quote", "pin_limit": 256}]}}]}`,
		strings.Join(fields, ","), strings.Join(indexes, ","), strings.Join(indexNames, ","))
	var lines strings.Builder
	addNote := func(id, owner, text, quote string) {
		fmt.Fprintf(&lines, `{"collection":"notes","id":%q,"owner":%q,"text":%q,"quote":%q,"created_at":"2020-01-01T00:00:00Z",%s:""}`+"\n",
			id, owner, text, quote, strings.Join(indexNames, `:"",`))
	}
	addNote("target", "ann", strings.Repeat("x", 128_000), "absent")
	addNote("unrelated", "carl", "", "absent")
	for number := range 100 {
		addNote(fmt.Sprint(number), "bob", "", "target")
	}
	lines.WriteString(`{"collection":"$accounts","owner":"ann","keys":[],"deletion":"running"}
		{"collection":"$accounts","owner":"carl","keys":[],"deletion":"running"}`)
	return startFirstVersionShell(t, []byte(schemaJSON), lines.String()), schemaJSON
}

// requireFinishedDeletions waits for the deletions of startLargeDeletionShell, and stops the cluster.
func (s *shell) requireFinishedDeletions() {
	s.waitForOutput("done", "account show $C carl")
	s.waitForOutput("done", "account show $C ann")
	requireSuccess(s.t, s.cluster.Stop())
	if output := s.run("check --dir", s.cluster.Directory); cluster.HasWarnings(output) {
		s.t.Errorf("check printed %s, expected no document of a deleted account", output)
	}
}

func TestDeletionAboveTheWorkLimitFinishesWithoutASchemaChange(t *testing.T) {
	t.Parallel()
	for _, firstField := range []string{"owner", "id"} {
		t.Run(firstField, func(t *testing.T) {
			s, _ := startLargeDeletionShell(t, firstField, 0)
			s.requireFinishedDeletions()
		})
	}
}

// The array indexes let one note exceed the limit without any pin, so a rebuild of the pins might repeat forever, and none starts.
func TestKnownIssueDeletionIsBlockedIfItsSchemaExceedsTheLimitWithoutPins(t *testing.T) {
	t.Parallel()
	for _, firstField := range []string{"owner", "id"} {
		t.Run(firstField, func(t *testing.T) {
			s, schemaJSON := startLargeDeletionShell(t, firstField, 4)
			s.waitForOutput("done", "account show $C carl")
			s.waitForOutput(`account "ann" was blocked by a document of "notes"`, "status $C")
			// Once this deletion finishes without a schema change, remove its row from docs/known-issues.md.
			requireContains(t, s.run("account show $C ann"), "running")
			s.run("schema set $A --revision", s.fetchRevision(), s.writeFile("schema", strings.Replace(schemaJSON, `"pin_limit": 256`, `"pin_limit": 1`, 1)))
			s.requireFinishedDeletions()
		})
	}
}
