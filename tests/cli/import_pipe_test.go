package cli_test

import (
	"regexp"
	"strings"
	"testing"
)

// importPipe runs an import of lines as standard input, and returns its output.
func (s *shell) importPipe(flags, lines string) (string, error) {
	importer := s.startPipedImport(flags)
	importer.writeLines([]string{lines})
	return importer.finish()
}

// As in `zcat input.gz | sed 3d | proofjoin import -` after the import of input.gz has stopped at line 3.
func TestPipeResumesTheUnfinishedImportOfAFile(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	s.requireFailure("line 3", "import $A", s.writeFile("input", formatUsers("a=1 b=2")+"{bad\n"))
	s.run("update $A users id=a handle=edited")

	if output, err := s.importPipe("", formatUsers("a=1 b=other c=3")); err == nil || !strings.Contains(output, "pass --restart") {
		t.Fatalf("the import of other lines after the same first one ended with %v and %q, expected an error that names --restart", err, output)
	}
	output, err := s.importPipe("", formatUsers("a=1 b=2 c=3"))
	requireSuccess(t, err)
	requireContains(t, output, "(lines 3-3)")
	requireContains(t, s.run("export $C"), formatUsers("a=edited b=2 c=3"))
	s.requireFailure("no unfinished import", "import $A --abandon input")
}

func TestOtherPipeLeavesTheUnfinishedImportOfAFile(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	s.requireFailure("line 3", "import $A", s.writeFile("input", formatUsers("a=1 b=2")+"{bad\n"))
	for flags, assignments := range map[string]string{"": "c=3 a=1", "--restart": "a=1 d=4", "--checkpoint other": "a=1 e=5"} {
		output, err := s.importPipe(flags, formatUsers(assignments))
		requireSuccess(t, err)
		requireContains(t, output, "(lines 1-2)")
	}
	refusal, _ := s.importPipe("", formatUsers("a=1 f=6"))
	requireContains(t, s.run("import $A --abandon", regexp.MustCompile(`import-\w+`).FindString(refusal)), "its first 2 lines stay written")
}
