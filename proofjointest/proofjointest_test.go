package proofjointest_test

import (
	"errors"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/proofjointest"
	"github.com/proofjoin/proofjoin/social"
)

func TestClusterServesUntilItsTestEnds(t *testing.T) {
	for name, options := range map[string]proofjointest.Options{"default": {}, "two replicas": {Replicas: 2}} {
		var manifestPath string
		var client *proofjoin.Client
		t.Run(name, func(t *testing.T) {
			cluster := proofjointest.Start(t, options)
			_, err := cluster.Session.Write(t.Context(), cluster.CreateAccount("alice"), social.PutPost(social.Draft{ID: "p", Owner: "alice", Topic: "go"}))
			if err != nil {
				t.Fatal(err)
			}
			if feed, err := social.ReadFeed(t.Context(), cluster.Session, social.FeedQuery{Topic: "go"}); err != nil || feed.Len() != 1 {
				t.Fatalf("feed is %v with error %v, expected one post", feed, err)
			}
			manifestPath = cluster.ManifestPath
			if client, err = proofjoin.Open(manifestPath, proofjoin.Options{Timeout: 300 * time.Millisecond}); err != nil {
				t.Fatal(err)
			}
		})
		if client == nil {
			continue
		}
		_, readErr := client.NewSession().FetchSchema(t.Context())
		if _, err := os.Stat(manifestPath); readErr == nil || !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: after the test, a read gives %v and cluster.json gives %v, expected both to fail", name, readErr, err)
		}
		client.Close()
	}
}
