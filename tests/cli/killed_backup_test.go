package cli_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// runUntil starts command, and returns once reached is closed. killCommand also waits for the exit.
func runUntil(t *testing.T, command *exec.Cmd, reached <-chan struct{}) (killCommand func()) {
	requireSuccess(t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	select {
	case <-reached:
	case err := <-exited:
		t.Fatalf("%v ended early with %v", command, err)
	}
	return func() {
		requireSuccess(t, command.Process.Kill())
		if err := <-exited; err == nil {
			t.Fatalf("%v succeeded, expected it to be killed", command)
		}
	}
}

func TestBackupRemovesTheFilesOfAKilledOneOnly(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	requested := make(chan struct{})
	stalledServer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == api.BackupPath {
			close(requested)
			<-request.Context().Done()
		}
	}))
	t.Cleanup(stalledServer.Close)
	replicaDirectory, stalledDirectory, outputDirectory := s.cluster.Replicas[0].Directory, t.TempDir(), t.TempDir()
	replica, err := config.Load(replicaDirectory)
	requireSuccess(t, err)
	replica.AdminListen = stalledServer.Listener.Addr().String()
	requireSuccess(t, replica.Save(stalledDirectory))
	for _, name := range []string{"members.json", "replica.key"} {
		requireSuccess(t, os.Symlink(filepath.Join(replicaDirectory, name), filepath.Join(stalledDirectory, name)))
	}
	listFilesAfterBackup := func(name string) []string {
		s.run("backup --dir", replicaDirectory, filepath.Join(outputDirectory, name))
		paths, err := filepath.Glob(filepath.Join(outputDirectory, "*"))
		requireSuccess(t, err)
		return paths
	}

	killBackup := runUntil(t, s.newCommand("backup --dir", stalledDirectory, filepath.Join(outputDirectory, "stalled")), requested)
	if paths := listFilesAfterBackup("first"); len(paths) != 2 {
		t.Errorf("the files are %v, expected one backup and the temporary directory of the running one", paths)
	}
	killBackup()
	if paths := listFilesAfterBackup("second"); len(paths) != 2 {
		t.Errorf("the files are %v, expected only two backups", paths)
	}
}
