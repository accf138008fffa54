package conformance_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

var update = flag.Bool("update", false, "rewrite the files of the directory vectors")

type vectorFile struct {
	Version int             `json:"version"`
	Cluster json.RawMessage `json:"cluster"`
	Schema  string          `json:"schema"`
	Vectors []*vector       `json:"vectors,omitempty"`
}

type vector struct {
	Name string `json:"name"`
	call
	Now         int64               `json:"now"`
	MaxAttempts int                 `json:"max_attempts,omitempty"`
	Responses   map[string]response `json:"responses"`
	Expected    outcome             `json:"expected"`
	// Epoch makes the call repeat until the client has followed the epochs that far.
	Epoch uint64 `json:"epoch,omitempty"`
	// Held is the end of the query request, with the fingerprints for which the response was made.
	Held []byte `json:"held,omitempty"`
	// Then holds the calls that follow on the same client.
	Then []*vector `json:"then,omitempty"`

	// record, unless nil, makes the response to the first query request.
	record func(api.QueryRequest) response
}

type response struct {
	Status int    `json:"status"`
	Body   []byte `json:"body"`
}

// player is the transport and the clock of a client. It takes both from the current vector, without a socket.
type player struct{ current atomic.Pointer[vector] }

func (p *player) RoundTrip(request *http.Request) (*http.Response, error) {
	v, body := p.current.Load(), must(io.ReadAll(request.Body))
	if v.record != nil && request.URL.Path == api.QueryPath {
		var query api.QueryRequest
		must(0, query.Decode(body))
		v.Responses, v.record, query.Held = map[string]response{api.QueryPath: v.record(query)}, nil, api.Fingerprints{}
		v.Held = body[len(query.Append(nil)):]
	}
	reply := v.Responses[request.URL.Path]
	if !bytes.HasSuffix(body, v.Held) {
		reply = response{}
	}
	return &http.Response{
		StatusCode: cmp.Or(reply.Status, http.StatusServiceUnavailable), ContentLength: int64(len(reply.Body)),
		Body: io.NopCloser(bytes.NewReader(reply.Body)),
	}, nil
}

func (p *player) Now() time.Time       { return time.UnixMicro(p.current.Load().Now) }
func (*player) Elapsed() time.Duration { return 0 }

func (v *vector) listSteps() []*vector { return append([]*vector{v}, v.Then...) }

func getSavedEpoch(client *proofjoin.Client) uint64 {
	var saved struct{ Signers struct{ Epoch uint64 } }
	must(0, json.Unmarshal(must(client.NewSession().Save()), &saved))
	return saved.Signers.Epoch
}

// run returns the outcome of each step of v. It simulates the time that retries and exchanges wait.
func (f *vectorFile) run(t *testing.T, v *vector) (outcomes []outcome) {
	simulate := synctest.Test
	if v.record != nil {
		// A recording reads a store, whose goroutines would outlive the simulation.
		simulate = func(t *testing.T, test func(*testing.T)) { test(t) }
	}
	simulate(t, func(t *testing.T) {
		var p player
		options := proofjoin.Options{Transport: &p, Clock: &p, TrustWallClock: true, MaxAttempts: max(v.MaxAttempts, 1), ExpectedSchema: []byte(f.Schema)}
		client := must(proofjoin.NewClient(f.Cluster, options))
		defer client.Close()
		for _, step := range v.listSteps() {
			p.current.Store(step)
			for end := time.Now().Add(10 * time.Second); getSavedEpoch(client) < step.Epoch && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				runWithGo(t.Context(), client, step.call)
			}
			outcomes = append(outcomes, runWithGo(t.Context(), client, step.call))
		}
	})
	return outcomes
}

// encode puts each vector on a line of its own, so that a diff names the vectors that changed.
func (f vectorFile) encode() []byte {
	vectors := f.Vectors
	f.Vectors = nil
	lines := make([][]byte, len(vectors))
	for index, v := range vectors {
		lines[index] = must(json.Marshal(v))
	}
	head := bytes.TrimSuffix(must(json.Marshal(f)), []byte("}"))
	return bytes.Join([][]byte{append(head, `,"vectors":[`...), bytes.Join(lines, []byte(",\n")), []byte("]}\n")}, []byte("\n"))
}

func TestVectorsAreCurrent(t *testing.T) {
	for name, generate := range map[string]func(*testing.T) *vectorFile{
		"feeds": generateFeedVectors, "operators": generateOperatorVectors, "proofs": generateProofVectors,
		"certificates": generateCertificateVectors, "requests": generateRequestVectors, "receipts": generateReceiptVectors,
		"sequences": generateSequenceVectors, "cursors": generateCursorVectors, "deltas": generateDeltaVectors,
		"changes": generateChangeVectors, "compact": generateCompactVectors, "planning": generatePlanningVectors,
		"hidden_fields": generateHiddenFieldVectors, "activity": generateActivityVectors, "key_lists": generateKeyListVectors,
		"long_operands": generateLongOperandVectors,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, generated := filepath.Join("vectors", name+".json"), generate(t).encode()
			if *update {
				if err := os.WriteFile(path, generated, 0o644); err != nil {
					t.Fatal(err)
				}
			}
			if !bytes.Equal(must(os.ReadFile(path)), generated) {
				t.Errorf("%s differs from its generator's output; if a format was changed on purpose, run this test with -update", path)
			}
		})
	}
}

func TestGoSDKPassesVectors(t *testing.T) {
	paths := must(filepath.Glob("vectors/*.json"))
	if len(paths) == 0 {
		t.Fatal("the directory vectors has no files")
	}
	for _, path := range paths {
		var file vectorFile
		if err := json.Unmarshal(must(os.ReadFile(path)), &file); err != nil {
			t.Fatal(err)
		}
		for _, v := range file.Vectors {
			t.Run(filepath.Base(path)+"/"+v.Name, func(t *testing.T) {
				t.Parallel()
				for index, actual := range file.run(t, v) {
					if diff := diffOutcomes(t, v.listSteps()[index].Expected, actual); diff != "" {
						t.Errorf("the outcome of call %d differs (-expected +actual):\n%s", index, diff)
					}
				}
			})
		}
	}
}
