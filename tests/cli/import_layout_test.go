package cli_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestImportAcrossARestoreWritesNoOtherField(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	declared := s.run("schema show $C")
	declareNotes := func(first, second string) {
		notes := fmt.Sprintf(`"collections": [{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"},
			{"name": %q, "type": "string", "optional": true}, {"name": %q, "type": "string", "optional": true}]},`, first, second)
		s.run("schema set --wait $A", s.writeFile("schema.json", strings.Replace(declared, `"collections": [`, notes, 1)))
	}
	s.run("backup backup --dir", s.cluster.Directory)
	declareNotes("city", "bio")
	command, output := s.newCommand("import $A --checkpoint progress -"), &strings.Builder{}
	command.Stderr = output
	input, err := command.StdinPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	// The batches are valid under both schemas.
	_, err = io.WriteString(input, strings.Repeat(`{"collection":"profiles","id":"a","owner":"a","name":"A","bio":""}`+"\n", 2000))
	requireSuccess(t, err)
	s.waitForCheckpoint(2000)
	s.restoreBackup()
	declareNotes("bio", "city")
	_, err = io.WriteString(input, `{"collection":"notes","id":1,"city":"Bergen"}`+"\n")
	requireSuccess(t, err)
	requireSuccess(t, input.Close())
	if err := command.Wait(); err == nil || !strings.Contains(output.String(), "invalid_document") {
		t.Errorf("the import ended with %v and %q, expected invalid_document", err, output)
	}
	if notes := s.run("query $C --json", `{"collection": "notes"}`); strings.Contains(notes, "Bergen") {
		t.Errorf("the query returned %s, expected no document", notes)
	}
}
