package operations

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// releasedDirectories has a cluster directory and a backup of each release, named by its rules version, with keys that protect
// nothing. Every later version must open them, so a release adds a directory and never rewrites one.
var releasedDirectories = []string{"testdata/version-1", "testdata/version-2", "testdata/version-3", "testdata/version-4"}

// releasedProfileCount profiles are in the checkpoint and in the backup, and as many only in the log.
const releasedProfileCount = 20

var newReleasedDirectory = flag.String("write-released", "", "write the directory of the next release to this path")

// writeReleasedDirectory saves a crashed replica that has passed an epoch.
func writeReleasedDirectory(t *testing.T, releasedDirectory string) {
	created := clustertest.Init(t, cluster.InitOptions{Replicas: 2, Settings: config.Settings{CheckpointInterval: config.Duration(time.Hour)}})
	// A replica does not execute blocks from its future, so these are older than any test machine's clock.
	offset := time.Until(time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC))
	for _, process := range created.Replicas {
		requireNoError(t, process.SetFaults(config.Faults{ClockOffset: offset}))
	}
	clustertest.StartAll(t, created)
	f := newFixture(t, created, proofjoin.Options{DistrustWallClock: true})
	mustRunCommand(t, f.getMemberArguments("remove", "1", "--quorum", "1")...)
	f.Replicas[1].Kill()
	_, err := f.session.Write(t.Context(), f.key,
		social.PutPost(social.Draft{ID: "quoted", Owner: "user0000000", Topic: "go", Text: "first"}),
		social.PutPost(social.Draft{ID: "quoting", Owner: "user0000021", Topic: "go", Text: "second", Quote: "quoted"}),
		social.Like("user0000001", "quoted"))
	requireNoError(t, err)
	f.mustWriteProfiles(releasedProfileCount)
	mustRunCommand(t, "backup", "--dir", f.Replicas[0].Directory, filepath.Join(f.Directory, "backup"))
	f.mustWriteProfiles(releasedProfileCount)
	f.Kill()
	requireNoError(t, errors.Join(
		os.RemoveAll(f.Replicas[1].Directory), os.Remove(filepath.Join(f.Replicas[0].Directory, config.FaultsFileName)),
		os.Remove(filepath.Join(f.Replicas[0].Directory, cluster.LogFileName)),
		os.CopyFS(releasedDirectory, os.DirFS(f.Directory)),
	))
}

// openReleasedDirectory returns a stopped copy of the released cluster, on free ports.
func openReleasedDirectory(t *testing.T, releasedDirectory string) *cluster.Cluster {
	opened := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	free := loadConfig(t, opened.Replicas[0])
	requireNoError(t, errors.Join(os.RemoveAll(opened.Directory), os.CopyFS(opened.Directory, os.DirFS(releasedDirectory))))
	released := loadConfig(t, opened.Replicas[0])
	// The removed replica's address belongs to no process of this test, so it is replaced by the replica's own.
	released.ClientListen, released.PeerListen, released.AdminListen = free.ClientListen, free.PeerListen, free.AdminListen
	released.Peers = []string{free.PeerListen, free.PeerListen}
	requireNoError(t, released.Save(opened.Replicas[0].Directory))
	return opened
}

func requireReleasedData(t *testing.T, opened *cluster.Cluster, profileCount int) {
	clustertest.StartAll(t, opened)
	f := newFixture(t, opened, proofjoin.Options{Endpoints: []string{"http://" + loadConfig(t, opened.Replicas[0]).ClientListen}})
	for ; f.nextNumber < profileCount; f.nextNumber++ {
		f.acknowledged = append(f.acknowledged, fmt.Sprintf("user%07d", f.nextNumber))
	}
	f.requireAcknowledged(0)
	feed, err := social.ReadFeed(t.Context(), f.session, social.FeedQuery{Topic: "go"})
	requireNoError(t, err)
	if feed.Len() != 2 {
		t.Errorf("the feed has %d posts, expected 2", feed.Len())
	}
	requireNoError(t, opened.Stop())
	mustRunCommand(t, "check", "--dir", opened.Replicas[0].Directory)
}

func TestReleasedFormatsStillOpen(t *testing.T) {
	t.Parallel()
	if *newReleasedDirectory != "" {
		writeReleasedDirectory(t, *newReleasedDirectory)
	}
	for _, directory := range releasedDirectories {
		t.Run(filepath.Base(directory)+"/data directory", func(t *testing.T) {
			t.Parallel()
			opened := openReleasedDirectory(t, directory)
			requireContains(t, mustRunCommand(t, "check", "--dir", opened.Replicas[0].Directory), "voters of epoch 1 signed")
			requireReleasedData(t, opened, 2*releasedProfileCount)
		})
		t.Run(filepath.Base(directory)+"/backup", func(t *testing.T) {
			t.Parallel()
			opened := openReleasedDirectory(t, directory)
			requireNoError(t, os.RemoveAll(opened.Replicas[0].DataDirectory()))
			mustRunCommand(t, "restore", "--dir", opened.Directory, filepath.Join(opened.Directory, "backup"))
			requireReleasedData(t, opened, releasedProfileCount)
		})
	}
}
