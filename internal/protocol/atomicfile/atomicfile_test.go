package atomicfile_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
)

func TestWriteCreatesNoFileInTMPDIR(t *testing.T) {
	path, temporaryDirectory := filepath.Join(t.TempDir(), "members.json"), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	// Creating a file changes the modification time of its directory, even if the file is then renamed.
	modificationTime := time.Unix(1_000_000_000, 0)
	if err := os.Chtimes(temporaryDirectory, modificationTime, modificationTime); err != nil {
		t.Fatal(err)
	}
	if err := atomicfile.Write(path, []byte("content"), 0o600); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(path); err != nil || string(content) != "content" {
		t.Errorf("the file holds %q (error %v), expected %q", content, err, "content")
	}
	if info, err := os.Stat(temporaryDirectory); err != nil || !info.ModTime().Equal(modificationTime) {
		t.Errorf("Write modified TMPDIR (error %v)", err)
	}
}
