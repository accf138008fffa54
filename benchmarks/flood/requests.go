package main

import (
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/feedcheck"
	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

const kindNames = "feed, large-query, results, status, nonce, unknown-write, handshake"

// largeTemplate selects a topic's 300 newest posts, each with its author's 10 newest.
const largeTemplate = `{"collection":"posts","where":[{"field":"topic","op":"eq","parameter":"subject"}],"order_by":["created_at"],"descending":true,"limit":300,
"join":[{"name":"others","collection":"posts","where":[{"field":"owner","op":"eq","parent":"owner"}],"order_by":["created_at"],"descending":true,"limit":10}]}`

// requestGenerator returns a whole HTTP request. It is safe for concurrent use.
type requestGenerator func() []byte

type requestOptions struct {
	workloadPath, clusterID string
	scale                   float64
	itemCount               int
}

func encodeGet(path string) []byte {
	return fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: replica\r\n\r\n", path)
}

func encodePost(path string, body []byte) []byte {
	return append(fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: replica\r\nContent-Length: %d\r\n\r\n", path, len(body)), body...)
}

func newRequestGenerator(kind string, options requestOptions) (requestGenerator, error) {
	switch kind {
	case "feed", "large-query":
		return newQueryGenerator(options, kind == "large-query")
	case "results":
		return func() []byte { return encodeResultsRequest(options.itemCount) }, nil
	case "status":
		return func() []byte { return encodeGet(api.StatusPath) }, nil
	case "nonce":
		return func() []byte {
			var request api.NonceRequest
			_, _ = cryptorand.Read(request.Nonce[:]) // It never fails.
			return encodePost(api.NoncePath, request.Append(nil))
		}, nil
	case "unknown-write":
		return newUnknownWriteGenerator(options)
	case "handshake":
		return func() []byte { return encodeGet(api.ReadyPath) }, nil
	}
	return nil, fmt.Errorf("-kind is %q, expected one of %s", kind, kindNames)
}

// newQueryGenerator draws the first pages of the workload's sessions, or large queries of random topics.
func newQueryGenerator(options requestOptions, isLarge bool) (requestGenerator, error) {
	spec, err := workload.Load(options.workloadPath)
	if err != nil {
		return nil, err
	}
	dataset, err := workload.NewDataset(spec, options.scale)
	if err != nil {
		return nil, err
	}
	parsed, err := catalog.ParsePublic(dataset.GetSchemaJSON())
	if err != nil {
		return nil, err
	}
	templates := map[reference.PageKind][]byte{
		reference.TopicTimeline:  socialschema.GetFeedTemplate(socialschema.TopicTimeline, false),
		reference.AuthorTimeline: socialschema.GetFeedTemplate(socialschema.AuthorTimeline, false),
		reference.LikedPosts:     socialschema.GetFeedTemplate(socialschema.LikedTimeline, false),
	}
	reads, start := dataset.NewReads(workload.Process{Count: 1, Run: rand.Uint32()}), time.Now()
	return func() []byte {
		request := api.QueryRequest{SchemaHash: parsed.Hash, Root: api.RootSelector{AcceptsCompact: true}, Template: []byte(largeTemplate)}
		arguments := query.Arguments{Parameters: []query.Parameter{{Name: "subject", Value: workload.TopicID(rand.IntN(dataset.TopicCount))}}}
		if !isLarge {
			drawn := reads.DrawSession(time.Since(start)).Query()
			arguments = query.Arguments{Limit: drawn.Limit, Parameters: []query.Parameter{{Name: "subject", Value: drawn.Subject}, {Name: "viewer", Value: drawn.Viewer}}}
			request.Template = templates[drawn.Kind]
			request.Cursor, _ = base64.RawURLEncoding.DecodeString(feedcheck.NewFeedQuery(drawn).Cursor) // The SDK has encoded it.
		}
		request.Arguments, _ = arguments.Append(nil) // Strings are valid arguments.
		return encodePost(api.QueryPath, request.Append(nil))
	}, nil
}

// encodeResultsRequest looks up random keys that have expired within the last 30 s, so the replica searches each and waits for none.
func encodeResultsRequest(keyCount int) []byte {
	request, keys := api.ResultsRequest{Waits: true}, make([]byte, keyCount*write.ResultKeyBytes)
	_, _ = cryptorand.Read(keys) // It never fails.
	for key := range slices.Chunk(keys, write.ResultKeyBytes) {
		binary.BigEndian.PutUint64(key, uint64(time.Now().Add(-5*time.Second-rand.N(25*time.Second)).UnixMicro()))
		request.Keys = append(request.Keys, key)
	}
	return encodePost(api.ResultsPath, request.Append(nil))
}

// newUnknownWriteGenerator repeats validly signed writes of accounts that do not exist.
func newUnknownWriteGenerator(options requestOptions) (requestGenerator, error) {
	const poolLength = 20_000
	clusterID, err := hex.DecodeString(options.clusterID)
	if err != nil {
		return nil, err
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	pool := make([][]byte, poolLength+options.itemCount)
	for index := range pool {
		unsigned := write.Write{
			Account: cryptorand.Text()[:8], Expiry: time.Now().Add(40 * time.Second).UnixMicro(),
			Operations: []write.Operation{{Kind: write.Delete, Collection: "posts", Key: []byte("absent")}},
		}
		signed, err := write.Sign(&unsigned, clusterID, key)
		if err != nil {
			return nil, err
		}
		pool[index] = signed.Bytes
	}
	return func() []byte {
		return encodePost(api.WritePath, (&api.WriteRequest{Writes: pool[rand.IntN(poolLength):][:options.itemCount]}).Append(nil))
	}, nil
}
