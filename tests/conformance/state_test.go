package conformance_test

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

const (
	rootHeight    = 7
	rootTimestamp = 1_800_000_000_000_000
)

// certifiedState is one state under a header with fixed keys and times. It collects vectors in file.
type certifiedState struct {
	t        testing.TB
	schema   *schema.Schema
	store    *store.Store
	snapshot *store.Snapshot
	voters   *certificatetest.Voters
	header   certificate.Header
	file     *vectorFile
}

func encodeRecords(dataSchema *schema.Schema, records []schema.Record) []bulkload.Shard {
	return []bulkload.Shard{func(yield func(schema.Document, error) bool) {
		for _, record := range records {
			if !yield(dataSchema.Encode(record)) {
				return
			}
		}
	}}
}

func newCertifiedState(t testing.TB, dataSchema *schema.Schema, shards []bulkload.Shard, voterCount int) *certifiedState {
	directory := t.TempDir()
	loaded := must(bulkload.Load(t.Context(), directory, dataSchema, shards, bulkload.Options{SortBufferBytes: 1 << 20}))
	store := must(store.Open(directory, store.Options{CacheBytes: 64 << 20}))
	t.Cleanup(func() {
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
	s := &certifiedState{t: t, schema: dataSchema, store: store, snapshot: store.Latest(), voters: certificatetest.NewVoters(t, 1, voterCount)}
	s.header = certificate.Header{
		ClusterID: certificate.ClusterID{0xcc}, Epoch: 1, Height: rootHeight, Timestamp: rootTimestamp,
		StateRoot: loaded.Root, NextSignerSetHash: s.voters.Set.Hash(),
	}
	cluster := manifest.New(s.header.ClusterID, s.voters.Set, []string{"http://replica.invalid"})
	s.file = &vectorFile{Version: 1, Cluster: cluster.Marshal(), Schema: string(dataSchema.JSON)}
	return s
}

// newSocialState has 3 users, of whom "cy" has no profile, and 24 posts, so that the oldest
// posts of "ann" do not pin her profile. Post p05 quotes an absent post, and "bob" likes one.
func newSocialState(t testing.TB, further ...schema.Record) *certifiedState {
	type fields = map[string]any
	records := slices.Clone(further)
	add := func(collection string, document fields) {
		records = append(records, schema.Record{Collection: collection, Fields: document})
	}
	add("profiles", fields{"id": "ann", "owner": "ann", "name": "Ann", "bio": "A biography that is longer than a hash."})
	add("profiles", fields{"id": "bob", "owner": "bob", "name": "\ufeffبوب", "bio": ""})
	add("moderation", fields{"post": "p21", "label": 2, "reason": "spam"})
	add("likes", fields{"owner": "bob", "post": "gone", "created_at": time.UnixMicro(rootTimestamp)})
	for number := range 24 {
		id, createdAt := fmt.Sprintf("p%02d", number), time.UnixMicro(rootTimestamp-1_500_010*int64(24-number))
		post := fields{"id": id, "owner": "ann", "topic": []string{"go", "go", "ts"}[number%3], "created_at": createdAt, "text": "The text of post " + id + " 🌊"}
		if owner, found := map[int]string{19: "bob", 22: "cy"}[number]; found {
			post["owner"] = owner
		}
		if quote, found := map[int]string{5: "gone", 18: "p00", 19: "p21", 22: "p19"}[number]; found {
			post["quote"] = quote
		}
		add("posts", post)
		for _, owner := range []string{"bob", "ann", "cy"}[:number%4] {
			add("likes", fields{"owner": owner, "post": id, "created_at": createdAt})
		}
	}
	// The vectors have their own copy of the bundled schema, so that tuning that one does not change them.
	social := must(schema.Parse(must(os.ReadFile("testdata/social_schema.json"))))
	return newCertifiedState(t, social, encodeRecords(social, records), 4)
}

func newFeedCall(timeline socialschema.Timeline, subject string, limit int) call {
	parameters := map[string][]string{"subject": {subject}, "viewer": {"bob"}}
	return call{Template: string(socialschema.GetFeedTemplate(timeline, false)), Parameters: parameters, Limit: limit}
}

// prove returns the honest proof of input, with schemaParts of the schema's leaf.
func (s *certifiedState) prove(input call, schemaParts trie.PartMask) ([]byte, error) {
	var prover store.Prover
	prover.Reset(s.snapshot)
	if err := prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, schemaParts); err != nil {
		return nil, err
	}
	if input.Template != "" {
		arguments := query.Arguments{Limit: input.Limit, Offset: input.Offset}
		for _, name := range slices.Sorted(maps.Keys(input.Parameters)) {
			arguments.Parameters = append(arguments.Parameters, query.Parameter{Name: name, Value: input.Parameters[name]})
		}
		plan, cursor := must(query.NewPlan(s.schema, []byte(input.Template))), must(base64.RawURLEncoding.DecodeString(input.Cursor))
		if err := new(query.Executor).Prove(plan, must(arguments.Append(nil)), cursor, &prover); err != nil {
			return nil, err
		}
	}
	return prover.AppendProof(nil)
}

func (s *certifiedState) certify() []byte { return s.voters.Certify(s.header).Append(nil) }

func encodeResponse(certificate, proof []byte) response {
	return response{http.StatusOK, (&api.ProofResponse{Certificate: certificate, Proof: proof}).Append(nil)}
}

// add appends v. The generator states the class of each step, "" for success, and the Go SDK supplies
// the results. It returns the first.
func (s *certifiedState) add(v *vector, classes ...string) outcome {
	s.t.Helper()
	steps := v.listSteps()
	for _, step := range steps {
		step.Now = cmp.Or(step.Now, rootTimestamp)
	}
	for index, actual := range s.file.run(s.t.(*testing.T), v) {
		if classes != nil && actual.Error != classes[index] {
			s.t.Errorf("call %d of vector %q has error class %q (%s), expected %q", index, v.Name, actual.Error, actual.Message, classes[index])
		}
		actual.Message = ""
		steps[index].Expected = actual
	}
	s.file.Vectors = append(s.file.Vectors, v)
	return v.Expected
}

func (s *certifiedState) addQuery(name string, input call, reply response, class string) outcome {
	s.t.Helper()
	return s.add(&vector{Name: name, call: input, Responses: map[string]response{api.QueryPath: reply}}, class)
}

func (s *certifiedState) addHonestQuery(name string, input call) outcome {
	s.t.Helper()
	return s.addQuery(name, input, encodeResponse(s.certify(), must(s.prove(input, 0))), "")
}
