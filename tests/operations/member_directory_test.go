package operations

import (
	"path/filepath"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// A replica.json in the cluster's directory would make backup, restore and check take it for one replica's.
func TestNewMemberCannotUseTheClusterDirectory(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	requireCommandError(t, "is a cluster's directory", "member", "add", "--dir", f.Directory, "--base-port", "1",
		"--cluster", filepath.Join(f.Directory, "cluster.json"), "--key", filepath.Join(f.Directory, "admin.key"))
	f.takeBackup()
}
