package operations

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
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

func createImage(t *testing.T) string {
	imagePath := filepath.Join(t.TempDir(), "image")
	if output, err := exec.CommandContext(t.Context(), "mkfs.ext4", "-q", imagePath, "16M").CombinedOutput(); err != nil {
		t.Skipf("creating a small file system needs mkfs.ext4: %v: %s", err, output)
	}
	return imagePath
}

// mountAfterPowerLoss mounts a copy of a mounted image, which has only what was synced.
func mountAfterPowerLoss(t *testing.T, imagePath string) string {
	content, err := os.ReadFile(imagePath)
	requireNoError(t, err)
	copyPath := filepath.Join(t.TempDir(), "image")
	requireNoError(t, os.WriteFile(copyPath, content, 0o600))
	return mountImage(t, copyPath)
}

func TestBackupAndKeysSurviveAPowerLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	imagePath := createImage(t)
	directory := mountImage(t, imagePath)
	for name, arguments := range map[string][]string{
		"backup":        {"backup", "--dir", f.Directory, filepath.Join(directory, "backup")},
		"session":       {"feed", "--cluster", cluster.ManifestPath(f.Directory), "--topic", "go", "--session", filepath.Join(directory, "session")},
		"identity.json": {"cluster", "keygen", "--dir", directory},
	} {
		mustRunCommand(t, arguments...)
		expected, err := os.ReadFile(filepath.Join(directory, name))
		requireNoError(t, err)
		if actual, err := os.ReadFile(filepath.Join(mountAfterPowerLoss(t, imagePath), name)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s differs after a power loss (%v)", name, err)
		}
	}
}

func TestPositionFileNeverPrecedesItsOutputAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(10)
	imagePath := createImage(t)
	directory := mountImage(t, imagePath)
	output, err := os.Create(filepath.Join(directory, "changes"))
	requireNoError(t, err)
	defer output.Close()
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "changes", "--cluster", f.ManifestPath(), "--position-file", filepath.Join(t.TempDir(), "position"))
	command.Stdout = output
	requireNoError(t, command.Run())
	if content, err := os.ReadFile(filepath.Join(mountAfterPowerLoss(t, imagePath), "changes")); err != nil || bytes.Count(content, []byte("\n")) != 10 {
		t.Errorf("after a power loss, the output is %q (%v), expected the 10 changes before the saved position", content, err)
	}
}

// Each part is on its own disk, so the sync of one covers no other.
func TestRestoreSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(10)
	backupPath := f.takeBackup()
	f.Kill()
	f.removeData(0)
	directory, movedDirectory := f.Replicas[0].Directory, filepath.Join(t.TempDir(), "replica")
	requireNoError(t, os.Rename(directory, movedDirectory))
	paths := checkpoint.GetPaths(directory)
	linkPaths, imagePaths := []string{directory, paths.Data, paths.State, paths.Log}, map[string]string{}
	for _, path := range linkPaths {
		imagePaths[path] = createImage(t)
		requireNoError(t, os.Symlink(mountImage(t, imagePaths[path]), path))
	}
	requireNoError(t, os.CopyFS(directory, os.DirFS(movedDirectory)))
	requireNoError(t, exec.CommandContext(t.Context(), "sync", "--file-system", directory).Run())

	mustRunCommand(t, "restore", "--dir", directory, backupPath)
	for _, path := range linkPaths {
		requireNoError(t, errors.Join(os.RemoveAll(path), os.Symlink(mountAfterPowerLoss(t, imagePaths[path]), path)))
	}
	mustRunCommand(t, "check", "--dir", directory)
	defer f.Kill()
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
}

// The replica's data is on another disk, so the syncs of its log do not cover the key's directory.
func TestErasedKeyStaysErasedAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	imagePath := createImage(t)
	directory := mountImage(t, imagePath)
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 2})
	removed, movedDirectory := created.Replicas[1], filepath.Join(t.TempDir(), "replica")
	requireNoError(t, errors.Join(os.Rename(removed.Directory, movedDirectory), os.Symlink(directory, removed.Directory)))
	dataDirectory := filepath.Join(t.TempDir(), "data")
	requireNoError(t, os.Rename(filepath.Join(movedDirectory, "data"), dataDirectory))
	requireNoError(t, errors.Join(os.CopyFS(directory, os.DirFS(movedDirectory)), os.Symlink(dataDirectory, filepath.Join(directory, "data"))))
	clustertest.StartAll(t, created)
	requireNoError(t, exec.CommandContext(t.Context(), "sync", "--file-system", directory).Run())

	f := newFixture(t, created, proofjoin.Options{})
	mustRunCommand(t, f.getMemberArguments("remove", "1", "--quorum", "1")...)
	f.waitUntilKeyIsErased(1)
	requireNoError(t, removed.Stop())
	if _, err := os.Stat(filepath.Join(mountAfterPowerLoss(t, imagePath), membership.KeyFileName)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("%s after a power loss: error is %v, expected that it does not exist", membership.KeyFileName, err)
	}
}
