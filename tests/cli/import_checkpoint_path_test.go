package cli_test

import "testing"

func TestImportRefusesAnotherFileAsItsCheckpoint(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	input := s.writeFile("input", formatUser("ann", "ann"))
	s.writeFile("other.json", `{"version": 1, "account": "admin"}`)
	for range 2 { // The second run would succeed if the first had replaced or deleted the file.
		s.requireFailure("expected the checkpoint of an import", "import $A --checkpoint other.json", input)
	}
}
