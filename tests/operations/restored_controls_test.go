package operations

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

func TestRestoredClusterKeepsItsQuotaAndContinuesItsExpiry(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(`{"version": 1, "collections": [{"name": "stories", "primary_key": ["id"],
		"write": {"owner_field": "owner", "quota": {"max_stored_bytes": 2500}},
		"fields": [{"name": "id", "type": "int"}, {"name": "owner", "type": "string", "max_bytes": 8}, {"name": "text", "type": "string"}, {"name": "ends_at", "type": "timestamp"}],
		"indexes": [{"name": "by_end", "fields": ["ends_at"], "expire_after_seconds": 0}]}]}`)})
	ann := proofjoin.GenerateKey("ann")
	_, err := f.session.Write(t.Context(), f.key, proofjoin.CreateAccount(proofjoin.Account{Owner: "ann", Keys: []proofjoin.PublicKey{ann.PublicKey()}}))
	requireNoError(t, err)
	// putStory reports whether the quota admits the story.
	putStory := func(id int, lifetime time.Duration) bool {
		_, err := f.session.Write(t.Context(), ann, proofjoin.Put("stories", proofjoin.Fields{"id": id, "owner": "ann", "text": strings.Repeat("x", 1000), "ends_at": time.Now().Add(lifetime)}))
		rejected, isRejected := errors.AsType[*proofjoin.RejectedError](err)
		if !isRejected || rejected.Reason != "storage_quota_exceeded" {
			requireNoError(t, err)
		}
		return err == nil
	}
	if !putStory(1, time.Hour) || !putStory(2, time.Second) {
		t.Fatal("the quota rejected one of two stories, expected it to admit both")
	}
	path := f.takeBackup()
	f.Kill()
	f.removeData(0)
	mustRunCommand(t, "restore", "--dir", f.Directory, path)
	clustertest.StartAll(t, f.Cluster)
	for deadline := time.Now().Add(time.Minute); !putStory(3, time.Hour); {
		if time.Now().After(deadline) {
			t.Fatal("the expired story still counts toward the quota")
		}
	}
	if putStory(4, time.Hour) {
		t.Error("the quota admitted a third story, expected the restored one to count")
	}
	f.Kill()
	mustRunCommand(t, "check", "--dir", f.Replicas[0].Directory)
}
