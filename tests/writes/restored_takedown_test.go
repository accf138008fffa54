package writes

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/archive"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

func TestRestoredReplicaPurgesALaterTakedownOfTheArchive(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{CheckpointInterval: config.Duration(300 * time.Millisecond)}})
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	author, removedText, keptText := f.createAccount(f.admin, "ann"), rand.Text(), rand.Text()
	draft := social.Draft{ID: "p", Owner: "ann", Topic: "first", Text: removedText}
	f.mustWrite(author, social.PutPost(draft), social.PutPost(social.Draft{ID: "q", Owner: "ann", Topic: "quotes", Text: keptText, Quote: "p"}))
	location := filepath.Join(t.TempDir(), "archive")
	target, err := cluster.OpenArchive(f.Directory, location)
	requireNoError(err)
	snapshot, err := cluster.AddArchiveSnapshot(t.Context(), target, cluster.ArchiveOptions{Directory: f.Directory}, archive.SnapshotOptions{})
	requireNoError(err)
	f.mustWrite(f.admin, proofjoin.Takedown("posts", proofjoin.Fields{"id": "p"}))
	_, err = cluster.AddArchiveBlocks(t.Context(), target.NewBlockWriter(), f.Directory)
	requireNoError(err)

	f.Kill()
	replica := f.Replicas[0]
	requireNoError(os.RemoveAll(replica.DataDirectory()))
	_, _, err = cluster.Restore(t.Context(), cluster.RestoreOptions{Directory: f.Directory, BackupPath: location, Target: archive.Target{Height: snapshot.Header.Height}, SkipsExpiryWait: true})
	requireNoError(err)
	f.waitForFiles(replica.Directory, removedText, true)
	clustertest.StartAll(t, f.Cluster)
	f.waitForFiles(replica.Directory, removedText, false)
	f.waitForFiles(replica.Directory, keptText, true)
	f.requireRejection("key_deleted", author, social.PutPost(draft))
	f.checkReplica(0)
}
