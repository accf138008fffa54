package cli_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

const uniqueHandleSchema = `{"version": 1, "collections": [{"name": "users", "primary_key": ["id"], "write": {"owner_field": "id"},
	"fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "handle", "type": "string", "max_bytes": 64}],
	"indexes": [{"name": "by_handle", "fields": ["handle"], "unique": true}]}]}`

func formatUser(id, handle string) string {
	return fmt.Sprintf(`{"collection":"users","id":%q,"handle":%q}`+"\n", id, handle)
}

func (s *shell) restoreBackup() {
	s.cluster.Kill()
	requireSuccess(s.t, os.RemoveAll(s.cluster.Replicas[0].DataDirectory()))
	s.run("restore backup --dir", s.cluster.Directory)
	clustertest.StartAll(s.t, s.cluster)
}

func TestImportStartsOverAfterARestore(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	lines := listPosts(20, "text")
	s.run("backup backup --dir", s.cluster.Directory)
	s.requireFailure("line 11", "import $A", s.writeFile("input", strings.Join(lines[:10], "")+"{bad\n"))
	s.restoreBackup()
	requireContains(t, s.run("import $A", s.writeFile("input", strings.Join(lines, ""))), "lines 1-20")
	s.requirePosts(lines)
}

func TestRestoreDuringAnImportFailsIt(t *testing.T) {
	t.Parallel()
	checkRestoreDuringImport(t, []byte(socialschema.JSON), 0)
}

func TestRestoreDuringAnImportFailsItAfterPruning(t *testing.T) {
	t.Parallel()
	checkRestoreDuringImport(t, bytes.Replace([]byte(socialschema.JSON), []byte("{"), []byte(`{"change_stream": {"retention_seconds": 86400, "max_changes": 1},`), 1), 2)
}

// checkRestoreDuringImport makes laterWriteCount other writes between the restore and the end of the input.
func checkRestoreDuringImport(t *testing.T, schemaJSON []byte, laterWriteCount int) {
	s := startShell(t, cluster.InitOptions{Replicas: 1, SchemaJSON: schemaJSON})
	s.run("backup backup --dir", s.cluster.Directory)
	lines := listPosts(2000, "text")
	command, output := s.newCommand("import $A --checkpoint progress -"), &strings.Builder{}
	command.Stderr = output
	input, err := command.StdinPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	_, err = io.WriteString(input, strings.Join(lines, ""))
	requireSuccess(t, err)
	s.waitForCheckpoint(2000)
	s.restoreBackup()
	for index := range laterWriteCount {
		s.run("import $A", s.writeFile("later", formatPost(index, "later")))
	}
	requireSuccess(t, input.Close())
	if err := command.Wait(); err == nil || !strings.Contains(output.String(), "restored during the import") {
		t.Fatalf("the import ended with %v and %q, expected an error that names the restore", err, output)
	}
	requireContains(t, s.run("import $A --checkpoint progress", s.writeFile("input", strings.Join(lines, ""))), "lines 1-2000")
}

// A later run can supersede only the batches that the checkpoint has, so one that cannot be saved must not be sent.
func TestImportSendsNoBatchThatItsCheckpointLacks(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	output := s.requireFailure("absent", "import $A --checkpoint absent/progress", s.writeFile("input", formatPost(0, "text")))
	requireContains(t, output, "wrote no document")
	s.requirePosts(nil)
}
