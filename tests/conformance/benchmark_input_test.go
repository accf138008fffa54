package conformance_test

import (
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

var benchmarkInputPath = flag.String("benchmark-input", "", "file to write for sdk/typescript/benchmark")

// TestWriteBenchmarkInput writes the responses that the TypeScript benchmark verifies: 100-post
// feeds of the default workload, and certificates that each have another random quorum.
func TestWriteBenchmarkInput(t *testing.T) {
	if *benchmarkInputPath == "" {
		t.Skip("`npm run benchmark` in sdk/typescript runs this")
	}
	const scale, feedCount, certificateCount = 0.1, 10, 11
	type feed struct {
		Topic  string `json:"topic"`
		Viewer string `json:"viewer"`
		Proof  []byte `json:"proof"`
	}
	type voterSet struct {
		Cluster      json.RawMessage `json:"cluster"`
		Certificates [][]byte        `json:"certificates"`
	}
	dataset, social := must(workload.NewDataset(workload.Default(), scale)), must(catalog.ParsePublic([]byte(socialschema.JSON)))
	s := newCertifiedState(t, social, must(dataset.Genesis(social, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))), 1)
	var feeds []feed
	for rank := range feedCount {
		topic, viewer := workload.TopicID(dataset.TopicAtRank(rank)), workload.UserID(dataset.UserAtRank(rank))
		input := newFeedCall(socialschema.TopicTimeline, topic, 0)
		input.Parameters["viewer"] = []string{viewer}
		// The first response of a client carries the schema.
		feeds = append(feeds, feed{topic, viewer, must(s.prove(input, map[int]trie.PartMask{0: trie.AllParts}[rank]))})
	}
	var sets []voterSet
	random := rand.New(rand.NewPCG(1, 1))
	for _, voterCount := range []int{60, 1000} {
		voters := certificatetest.NewVoters(t, s.header.Epoch, voterCount)
		set := voterSet{Cluster: manifest.New(s.header.ClusterID, voters.Set, []string{"http://replica.invalid"}).Marshal()}
		for range certificateCount {
			s.header.Height++
			set.Certificates = append(set.Certificates, voters.Certify(s.header, random.Perm(voterCount)[:voterCount/2+1]...).Append(nil))
		}
		sets = append(sets, set)
	}
	input := map[string]any{"now": rootTimestamp, "feeds": feeds, "voterSets": sets}
	if err := os.WriteFile(*benchmarkInputPath, must(json.Marshal(input)), 0o644); err != nil {
		t.Fatal(err)
	}
}
