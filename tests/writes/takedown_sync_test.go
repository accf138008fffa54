package writes

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// The replica never executes the takedown, and its sync keeps the files that have the document.
func TestTakedownThatASyncSkipsLeavesTheDisk(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Settings: config.Settings{
		CheckpointInterval: config.Duration(300 * time.Millisecond), LogRetention: config.Duration(time.Second), PurgeInterval: config.Duration(time.Second),
	}})
	absent, text, keptText, laterText := f.Replicas[3], rand.Text(), rand.Text(), rand.Text()
	putPost := func(id, text string) {
		f.mustWrite(f.admin, social.PutPost(social.Draft{ID: id, Owner: "admin", Topic: "t", Text: text}))
	}
	putPost("kept", keptText)
	putPost("p", text)
	f.waitForFiles(checkpoint.GetPaths(absent.Directory).State, text, true)
	if err := absent.Stop(); err != nil {
		t.Fatal(err)
	}
	f.mustWrite(f.admin, proofjoin.Takedown("posts", proofjoin.Fields{"id": "p"}))
	const blocksInLeaderMemory = 16
	for range blocksInLeaderMemory {
		putPost("later", rand.Text())
	}
	putPost("later", laterText)
	// The state shows that a peer has had the block. Its log has it for only a second.
	for _, peer := range f.Replicas[:3] {
		f.waitForFiles(checkpoint.GetPaths(peer.Directory).State, laterText, true)
		f.waitForFiles(checkpoint.GetPaths(peer.Directory).Log, laterText, false)
	}
	clustertest.StartAll(t, f.Cluster)
	f.waitForFiles(absent.Directory, text, false)
	f.waitForFiles(absent.Directory, keptText, true)
	if log := absent.ReadLogTail(); !strings.Contains(log, "in_place=true") {
		t.Errorf("the log is %s, expected a state sync in place", log)
	}
}
