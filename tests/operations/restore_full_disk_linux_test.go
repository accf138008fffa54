package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// The disk grows by one block after each failure, so each allocation of the restore fails once.
func TestRestoreOnAFullDiskLeavesTheRostersUnchanged(t *testing.T) {
	t.Parallel()
	disk := t.TempDir()
	if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=64m"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	backupPath := f.takeBackup()
	f.Kill()
	f.removeData(0, 1)
	var usage syscall.Statfs_t
	requireNoError(t, errors.Join(os.CopyFS(disk, os.DirFS(f.Directory)), syscall.Statfs(disk, &usage)))
	const maxFreeBlockCount = 1024
	for freeBlockCount := range uint64(maxFreeBlockCount) {
		requireNoError(t, syscall.Mount("tmpfs", disk, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("nr_blocks=", usage.Blocks-usage.Bfree+freeBlockCount)))
		_, _, restoreErr := cluster.Restore(t.Context(), cluster.RestoreOptions{Directory: disk, BackupPath: backupPath, SkipsExpiryWait: true})
		if restoreErr == nil && freeBlockCount > 0 {
			return
		}
		if !errors.Is(restoreErr, syscall.ENOSPC) {
			t.Fatalf("the error with %d free blocks is %v, expected ENOSPC", freeBlockCount, restoreErr)
		}
		for index, replica := range f.Replicas {
			before, err := os.ReadFile(f.getRosterPath(index))
			requireNoError(t, err)
			if after, err := os.ReadFile(filepath.Join(disk, filepath.Base(replica.Directory), membership.RosterFileName)); err != nil || string(after) != string(before) {
				t.Fatalf("with %d free blocks, the roster of replica %d is %s with error %v, expected %s", freeBlockCount, index, after, err, before)
			}
		}
	}
	t.Fatalf("the restore fails with up to %d free blocks, expected success", maxFreeBlockCount)
}
