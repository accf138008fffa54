package writes

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social"
)

// listFilesWithText fails if a file disappears during the search, because its content may have moved.
func listFilesWithText(directory, text string) (paths []string, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(text)) {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// waitForFiles waits until some file in directory holds text, or until none does.
func (f *fixture) waitForFiles(directory, text string, isExpected bool) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprintf("the presence of %q in %s is %t", text, directory, isExpected), func() error {
		paths, err := listFilesWithText(directory, text)
		if len(paths) > 0 != isExpected {
			err = errors.Join(err, fmt.Errorf("it is in %v", paths))
		}
		return err
	})
}

func TestTakedownErasesBytesFromEveryReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Settings: config.Settings{
		CheckpointInterval: config.Duration(300 * time.Millisecond), LogRetention: config.Duration(3 * time.Second), PurgeInterval: config.Duration(time.Second),
	}})
	author, moderator := f.createAccount(f.admin, "ann"), f.createAccount(f.admin, "mod", "moderator")
	// Random texts do not compress, so a search of the files finds them.
	firstText, editedText, keptText, bio := rand.Text(), rand.Text(), rand.Text(), rand.Text()
	draft := social.Draft{ID: "p", Owner: "ann", Topic: "first", Text: firstText}
	f.mustWrite(author, social.PutProfile("ann", "", bio), social.PutPost(draft),
		social.PutPost(social.Draft{ID: "q", Owner: "ann", Topic: "quotes", Text: keptText, Quote: "p"}))
	for _, replica := range f.Replicas {
		f.waitForFiles(checkpoint.GetPaths(replica.Directory).Log, firstText, true)
	}
	for _, replica := range f.Replicas {
		f.waitForFiles(checkpoint.GetPaths(replica.Directory).State, firstText, true)
	}
	draft.Topic, draft.Text = "second", editedText
	f.mustWrite(author, social.PutPost(draft))
	for _, replica := range f.Replicas {
		f.waitForFiles(checkpoint.GetPaths(replica.Directory).State, editedText, true)
	}

	// One replica misses the takedown, and another crashes right after it.
	f.Replicas[3].Kill()
	f.requireRejection("permission_denied", author, proofjoin.Takedown("posts", proofjoin.Fields{"id": "p"}))
	f.mustWrite(moderator, proofjoin.Takedown("posts", proofjoin.Fields{"id": "p"}), proofjoin.Takedown("profiles", proofjoin.Fields{"owner": "ann"}))
	f.Replicas[2].Kill()
	clustertest.StartAll(t, f.Cluster)
	for _, replica := range f.Replicas {
		for _, text := range []string{firstText, editedText, bio} {
			f.waitForFiles(replica.Directory, text, false)
		}
		f.waitForFiles(replica.Directory, keptText, true)
	}
	f.requireRejection("key_deleted", author, social.PutPost(draft))
	f.requireRejection("key_deleted", author, social.PutProfile("ann", "", ""))
	f.checkReplica(2)
}

// The state holds the segments of a large write between its blocks, and checkpoints write them to its files.
func TestTakedownErasesTheSegmentsOfALargeWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{
		CheckpointInterval: config.Duration(20 * time.Millisecond), PurgeInterval: config.Duration(time.Second),
	}})
	text, directory := rand.Text(), checkpoint.GetPaths(f.Replicas[0].Directory).State
	var posts, takedowns []proofjoin.Operation
	for number := range 60 {
		padding := make([]byte, 11_000)
		_, _ = rand.Read(padding) // It never returns an error.
		posts = append(posts, social.PutPost(social.Draft{ID: fmt.Sprint(number), Owner: "admin", Topic: "t", Text: text + base64.StdEncoding.EncodeToString(padding)}))
		takedowns = append(takedowns, proofjoin.Takedown("posts", proofjoin.Fields{"id": fmt.Sprint(number)}))
	}
	f.mustWrite(f.admin, posts...)
	f.waitForFiles(directory, text, true)
	f.mustWrite(f.admin, takedowns...)
	f.waitForFiles(directory, text, false)
	// A write that is rejected after the purge has segments too.
	f.requireRejection("key_deleted", f.admin, posts...)
	f.waitForFiles(directory, text, false)
}

// A state sync or a restore can install a state below the height of the last purge.
func TestPurgeRecordAboveTheStateHidesNoTakedown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{
		CheckpointInterval: config.Duration(300 * time.Millisecond), PurgeInterval: config.Duration(time.Second),
	}})
	text, paths := rand.Text(), checkpoint.GetPaths(f.Replicas[0].Directory)
	f.mustWrite(f.admin, social.PutPost(social.Draft{ID: "p", Owner: "admin", Topic: "t", Text: text}))
	f.waitForFiles(paths.State, text, true)
	f.Replicas[0].Kill()
	if err := os.WriteFile(paths.Purged, []byte(`{"version": 1, "height": 1000000}`), 0o600); err != nil {
		t.Fatal(err)
	}
	clustertest.StartAll(t, f.Cluster)
	f.mustWrite(f.admin, proofjoin.Takedown("posts", proofjoin.Fields{"id": "p"}))
	f.waitForFiles(paths.State, text, false)
}

func TestTakedownErasesTheKeyFromTheReportOfDuplicates(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{
		CheckpointInterval: config.Duration(300 * time.Millisecond), PurgeInterval: config.Duration(time.Second),
	}})
	id, directory := rand.Text(), checkpoint.GetPaths(f.Replicas[0].Directory).State
	f.mustWrite(f.admin, social.PutPost(social.Draft{ID: "kept", Owner: "admin", Topic: "t", Text: "a"}), social.PutPost(social.Draft{ID: id, Owner: "admin", Topic: "t", Text: "b"}))
	f.changeCollection("posts", func(posts *schema.CollectionDefinition) {
		posts.Indexes = append(posts.Indexes, schema.IndexDefinition{Name: "unique_topic", Fields: []string{"topic"}, Unique: true})
	})
	requireReport := func(hasKey bool) {
		t.Helper()
		if err := f.session.WaitForSchemaChange(t.Context()); !errors.Is(err, proofjoin.ErrNotUnique) || strings.Contains(err.Error(), id) != hasKey {
			t.Fatalf("error is %v, expected ErrNotUnique, in which the presence of %q is %t", err, id, hasKey)
		}
		f.waitForFiles(directory, base64.StdEncoding.EncodeToString([]byte(id+"\x00")), hasKey)
	}
	requireReport(true)
	f.mustWrite(f.admin, proofjoin.Takedown("posts", proofjoin.Fields{"id": id}))
	requireReport(false)
	f.checkReplica(0)
}
