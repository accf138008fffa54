package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// mountImage returns the root of an ext4 image, whose journal is committed only by a sync.
func mountImage(t *testing.T, imagePath string) string {
	directory := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "mount", "-o", "loop,commit=600", imagePath, directory).CombinedOutput(); err != nil {
		t.Skipf("mounting a small file system needs privileges: %v: %s", err, output)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	return directory
}

// A copy of the mounted image is the disk after a power loss.
func TestBackupAndKeysSurviveAPowerLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	imagePath := filepath.Join(t.TempDir(), "image")
	if output, err := exec.CommandContext(t.Context(), "mkfs.ext4", "-q", imagePath, "16M").CombinedOutput(); err != nil {
		t.Skipf("creating a small file system needs mkfs.ext4: %v: %s", err, output)
	}
	directory := mountImage(t, imagePath)
	for name, arguments := range map[string][]string{
		"backup":        {"backup", "--dir", f.Directory, filepath.Join(directory, "backup")},
		"identity.json": {"cluster", "keygen", "--dir", directory},
	} {
		mustRunCommand(t, arguments...)
		content, err := os.ReadFile(imagePath)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(imagePath+name, content, 0o600))
		if _, err := os.Stat(filepath.Join(mountImage(t, imagePath+name), name)); err != nil {
			t.Errorf("after a power loss: %v", err)
		}
	}
}
