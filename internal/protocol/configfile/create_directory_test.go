package configfile_test

import (
	"os"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

func TestCreateDirectorySucceedsOnlyIfThePathThenExists(t *testing.T) {
	root := t.TempDir()
	t.Chdir(root)
	for path, isValid := range map[string]bool{"": false, "a": true, "b/c//d/": true, "absent/../e": true, root + "/f/./g": true} {
		err := configfile.CreateDirectory(path, 0o700)
		if _, statErr := os.Stat(path); (err == nil) != isValid || (statErr == nil) != isValid {
			t.Errorf("path %q has the error %v, and then %v; expected success: %t", path, err, statErr, isValid)
		}
	}
}
