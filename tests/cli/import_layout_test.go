package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestImportAcrossARestoreWritesNoOtherField(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	declareNotes := func(first, second string) {
		notes := fmt.Sprintf(`"collections": [{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"},
			{"name": %q, "type": "string", "optional": true}, {"name": %q, "type": "string", "optional": true}]},`, first, second)
		s.run("schema set --wait $A", s.writeFile("schema.json", strings.Replace(s.run("schema show $C"), `"collections": [`, notes, 1)))
	}
	s.run("backup backup --dir", s.cluster.Directory)
	declareNotes("city", "bio")
	importer := s.startPipedImport("")
	importer.writeLines(listPosts(10, "text"))
	s.waitForPosts(10)
	s.restoreBackup()
	declareNotes("bio", "city")
	importer.writeLines([]string{`{"collection":"notes","id":1,"city":"Bergen"}` + "\n"})
	importer.requireFailure("restored during the import")
	if notes := s.run("query $C --json", `{"collection": "notes"}`); strings.Contains(notes, "Bergen") {
		t.Errorf("the query returned %s, expected no document", notes)
	}
}
