package operations

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestReplicaThatMissedARestoreCanBeRemoved(t *testing.T) {
	t.Parallel()
	for name, hasLaterRestore := range map[string]bool{"no restore": false, "later restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, cluster.InitOptions{})
			backupPath := f.takeBackup()
			f.Kill()
			f.removeData(0, 1, 2)
			height := findRestoreHeight(mustRunCommand(t, "restore", "--dir", f.Replicas[0].Directory, backupPath))
			for _, process := range f.Replicas[1:3] {
				mustRunCommand(t, "restore", "--dir", process.Directory, "--height", height, backupPath)
			}
			if hasLaterRestore {
				f.removeData(3)
				mustRunCommand(t, "restore", "--dir", f.Replicas[3].Directory, backupPath)
			}
			requireNoError(t, f.Replicas[3].Start())
			f.startReplicas(0, 1, 2)
			f.waitForStatus(3, "answers", func(api.Status) bool { return true })
			f.addMember()
			mustRunCommand(t, f.getMemberArguments("remove", "3", "--quorum", "3")...)
		})
	}
}

func TestReplaceRefusesReplicasOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, NonVoting: 1})
	roster, err := membership.LoadRoster(f.getRosterPath(0))
	requireNoError(t, err)
	roster.Version = membership.Version
	earlier := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(response).Encode(roster) }))
	defer earlier.Close()
	target := f.loadManifest()
	target.Endpoints = []string{earlier.URL}
	admin, err := cluster.NewRemote(target, nil).NewAdmin(t.Context(), f.key)
	requireNoError(t, err)
	if err := admin.ReplaceVoter(t.Context(), 0, 1, true); err == nil || !strings.Contains(err.Error(), "upgrade them first") {
		t.Errorf("error is %v, expected one that asks for an upgrade", err)
	}
}
