package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// The disk grows by one block after each failure, so each allocation of a command fails once.
func TestCommandsThatCreateKeysCanBeRepeatedAfterAFullDisk(t *testing.T) {
	t.Parallel()
	s := startUsersShell(t)
	for _, format := range []string{"account create $A ada --out %s/ada.key", "cluster keygen --dir %s"} {
		disk := t.TempDir()
		if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "nr_blocks=1"); err != nil {
			t.Skipf("cannot mount a tmpfs: %v", err)
		}
		t.Cleanup(func() { requireSuccess(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
		requireSuccess(t, os.WriteFile(filepath.Join(disk, "filler"), []byte("x"), 0o600))
		line := fmt.Sprintf(format, disk)
		s.requireFailure("no space left", line)
		for blockCount := 2; ; blockCount++ {
			requireSuccess(t, syscall.Mount("tmpfs", disk, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("nr_blocks=", blockCount)))
			_, stderr, err := runCommand(s.newCommand(line))
			if err == nil {
				break
			}
			if !strings.Contains(stderr, "no space left") {
				t.Fatalf("%s with %d blocks: %s", line, blockCount, stderr)
			}
		}
	}
}
