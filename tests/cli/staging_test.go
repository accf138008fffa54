package cli_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestBackupSeedsAClusterWithNewKeys(t *testing.T) {
	t.Parallel()
	s := startShell(t, cluster.InitOptions{Replicas: 1})
	source := s.cluster
	s.run("import $A", s.writeFile("input", strings.Join(listPosts(100, "text"), "")))
	s.run("schema set $A", s.writeFile("schema", strings.Replace(s.run("schema show $C"), `"max_bytes": 8192`, `"max_bytes": 8192}, {"name": "avatar", "type": "string", "optional": true`, 1)))
	s.run("account create $A ada --out ada.key")
	s.run("put $C --key ada.key profiles id=ada owner=ada name=Ada bio= avatar=a.png")
	s.run("delete $A posts id=p000001 --takedown")
	expected := s.run("export $C")
	s.run("backup backup --dir", source.Directory)

	const initLine = "cluster init --dir staging --replicas 1 --memory 512MiB --backup backup --backup-members"
	s.run("cluster init --dir other --replicas 1")
	s.requireFailure("verify backup against", initLine, "other/replica-0/members.json")
	s.run(initLine, filepath.Join(source.Replicas[0].Directory, "members.json"))
	if leftovers, _ := filepath.Glob(filepath.Join(s.directory, "proofjoin-backup-*")); len(leftovers) > 0 {
		t.Errorf("the unpacked backup remains in %v", leftovers)
	}
	var err error
	s.cluster, err = cluster.Open(filepath.Join(s.directory, "staging"), cluster.StartOptions{Executable: clustertest.GetExecutable(t)})
	requireSuccess(t, err)
	t.Cleanup(s.cluster.Kill)
	clustertest.StartAll(t, s.cluster)

	const admin = `"owner":"admin"`
	if actual := s.run("export $C"); !slices.Equal(filterLines(actual, admin, false), filterLines(expected, admin, false)) {
		t.Errorf("the staging cluster exports %.1000s, expected %.1000s", actual, expected)
	}
	s.requireFailure("unknown_key", "delete $C posts id=p000002 --key", source.AdminKeyPath())
	s.requireFailure("key_deleted", "put $A posts id=p000001 owner=u topic=t text=again")
	s.run("update $C --key ada.key profiles owner=ada bio=staging")
}
