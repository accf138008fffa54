package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// The replica has an intact checkpoint, but serves no root before it has joined consensus, which has to write the log.
func TestKnownIssueReplicaThatStartsOnAFullDiskServesNothing(t *testing.T) {
	t.Parallel()
	const diskBytes = 32 << 20
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(1)
	full, stored := f.Replicas[1], filepath.Join(t.TempDir(), "stored")
	f.requireAcknowledged(1)
	requireNoError(t, full.Stop())
	requireNoError(t, errors.Join(os.Rename(full.DataDirectory(), stored), os.Mkdir(full.DataDirectory(), 0o700)))
	if err := syscall.Mount("tmpfs", full.DataDirectory(), "tmpfs", 0, "size=32m"); err != nil {
		t.Skipf("mounting a small file system needs privileges: %v", err)
	}
	t.Cleanup(func() {
		full.Kill()
		requireNoError(t, syscall.Unmount(full.DataDirectory(), 0))
	})
	requireNoError(t, os.CopyFS(full.DataDirectory(), os.DirFS(stored)))
	fillerPath := filepath.Join(full.DataDirectory(), "filler")
	if err := os.WriteFile(fillerPath, make([]byte, diskBytes), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk returned %v, expected ENOSPC", err)
	}

	requireNoError(t, full.Start())
	f.waitForStatus(1, "reports the full disk", func(status api.Status) bool { return strings.Contains(status.Reason, "no space left") })
	requireRefusal(t, f.getEndpoint(1)+api.QueryPath, new(api.QueryRequest).Append(nil), api.Unavailable)

	requireNoError(t, os.Remove(fillerPath))
	f.requireAcknowledged(1)
}
