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
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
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
}

type response struct {
	Status int    `json:"status"`
	Body   []byte `json:"body"`
}

// RoundTrip answers each request from the vector, without a socket.
func (v *vector) RoundTrip(request *http.Request) (*http.Response, error) {
	reply := v.Responses[request.URL.Path]
	return &http.Response{
		StatusCode: cmp.Or(reply.Status, http.StatusServiceUnavailable), ContentLength: int64(len(reply.Body)),
		Body: io.NopCloser(bytes.NewReader(reply.Body)),
	}, nil
}

type fixedClock int64

func (c fixedClock) Now() time.Time       { return time.UnixMicro(int64(c)) }
func (fixedClock) Elapsed() time.Duration { return 0 }

func (f *vectorFile) run(t testing.TB, v *vector) outcome {
	options := proofjoin.Options{Transport: v, Clock: fixedClock(v.Now), MaxAttempts: max(v.MaxAttempts, 1), ExpectedSchema: []byte(f.Schema)}
	client := must(proofjoin.NewClient(f.Cluster, options))
	defer client.Close()
	return runWithGo(t.Context(), client, v.call)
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
				if diff := diffOutcomes(t, v.Expected, file.run(t, v)); diff != "" {
					t.Errorf("outcome differs (-expected +actual):\n%s", diff)
				}
			})
		}
	}
}
