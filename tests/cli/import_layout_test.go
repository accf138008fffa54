package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestImportAcrossARestoreWritesNoOtherField(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		postCount     int
		expectedError string
	}{
		"the position is lost": {10, "restored during the import"},
		// The import has read the schema, and stores its position only after its first document.
		"the layout differs": {0, "invalid_document"},
	} {
		t.Run(name, func(t *testing.T) {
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
			// These blank lines exceed the buffer of a pipe, so their write returns after the import has started to read.
			importer.writeLines([]string{strings.Repeat(strings.Repeat(" ", 1023)+"\n", 2048)})
			importer.writeLines(listPosts(test.postCount, "text"))
			s.waitForPosts(test.postCount)
			s.restoreBackup()
			declareNotes("bio", "city")
			importer.writeLines([]string{`{"collection":"notes","id":1,"city":"Bergen"}` + "\n"})
			importer.requireFailure(test.expectedError)
			if notes := s.run("query $C --json", `{"collection": "notes"}`); strings.Contains(notes, "Bergen") {
				t.Errorf("the query returned %s, expected no document", notes)
			}
		})
	}
}
