package configfile_test

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
)

func TestCreateDirectorySucceedsInAnUnreadableParent(t *testing.T) {
	const nobodyUserID = 65534
	parent := t.TempDir()
	t.Chdir(parent)
	if err := os.Chmod(parent, 0o333); err != nil {
		t.Fatal(err)
	}
	defer os.Chmod(parent, 0o700) //nolint:errcheck // The removal of parent reports a failure.
	if os.Geteuid() == 0 {
		// The mode does not apply to root. setfsuid changes only the calling thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := syscall.Setfsuid(nobodyUserID); err != nil {
			t.Fatal(err)
		}
		defer syscall.Setfsuid(0) //nolint:errcheck // Root may always return to its own id.
	}
	if err := configfile.SyncDirectory("."); !errors.Is(err, fs.ErrPermission) {
		t.Skipf("the sync of a parent with mode 0333 returned %v, so this process ignores the mode", err)
	}
	if err := configfile.CreateDirectory("a/b", 0o700); err != nil {
		t.Errorf("CreateDirectory returned %v, expected nil", err)
	}
	if _, err := os.Stat("a/b"); err != nil {
		t.Errorf("os.Stat returned %v, expected the new directory", err)
	}
}
