package sdk

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/social"
)

// compressingTransport compresses the answer to each query that asks for it, and sends what wrapBody makes of the result.
type compressingTransport struct {
	cluster  *fakeCluster
	wrapBody func(compressed []byte) io.Reader
}

func compressBytes(data []byte) []byte {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	// Writing to memory cannot fail.
	_, _ = compressor.Write(data)
	_ = compressor.Close()
	return compressed.Bytes()
}

func (c compressingTransport) openSession(options proofjoin.Options) *proofjoin.Session {
	options.Transport = c
	client, err := proofjoin.NewClient(c.cluster.manifest.Marshal(), options)
	requireSuccess(c.cluster.t, err)
	c.cluster.t.Cleanup(client.Close)
	return client.NewSession()
}

func (c compressingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.cluster.RoundTrip(request)
	if err != nil || request.URL.Path != api.QueryPath || !request.URL.Query().Has(api.CompressParameter) || request.Header.Get("Accept-Encoding") != "gzip" {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	response.Header, response.ContentLength = http.Header{"Content-Encoding": {"gzip"}}, -1
	response.Body = io.NopCloser(c.wrapBody(compressBytes(body)))
	return response, err
}

func TestCompressedFeedEqualsTheUncompressedOne(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		query, transport := cluster.applyLongPosts(), compressingTransport{cluster, func(compressed []byte) io.Reader { return bytes.NewReader(compressed) }}
		for _, compresses := range []bool{false, true} {
			feed, _ := cluster.readAndCompare(transport.openSession(proofjoin.Options{CompressResponses: compresses}), query)
			if compresses && 2*feed.TransferredBytes > feed.ResponseBytes || !compresses && feed.TransferredBytes != feed.ResponseBytes {
				t.Errorf("with CompressResponses %v, %d bytes were transferred for a response of %d", compresses, feed.TransferredBytes, feed.ResponseBytes)
			}
		}
	})
}

// repeatingReader returns data without end.
type repeatingReader struct {
	data   []byte
	offset int
}

func (r *repeatingReader) Read(buffer []byte) (int, error) {
	count := copy(buffer, r.data[r.offset:])
	r.offset = (r.offset + count) % len(r.data)
	return count, nil
}

func TestMalformedCompressedResponseFailsTheAttempt(t *testing.T) {
	const gzipHeaderBytes = 10
	// A stored block has this header and no content.
	emptyBlocks := bytes.Repeat([]byte{0, 0, 0, 0xff, 0xff}, 1000)
	for name, test := range map[string]struct {
		wrapBody func([]byte) io.Reader
		expected string
	}{
		"empty":     {func([]byte) io.Reader { return bytes.NewReader(nil) }, "no body"},
		"no header": {func(data []byte) io.Reader { return bytes.NewReader(data[gzipHeaderBytes:]) }, "invalid header"},
		"truncated": {func(data []byte) io.Reader { return bytes.NewReader(data[:len(data)/2]) }, "unexpected EOF"},
		"endless output": {
			func([]byte) io.Reader { return &repeatingReader{data: compressBytes(make([]byte, 1<<20))} }, "response exceeds 67108864 bytes",
		},
		"endless input": {
			func(data []byte) io.Reader {
				return io.MultiReader(bytes.NewReader(data[:gzipHeaderBytes]), &repeatingReader{data: emptyBlocks})
			}, "response exceeds 67108864 bytes",
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				session := compressingTransport{cluster, test.wrapBody}.openSession(proofjoin.Options{CompressResponses: true, MaxAttempts: 1})
				_, err := social.ReadFeed(t.Context(), session, social.FeedQuery{Topic: "go"})
				if requireClass(t, err, proofjoin.ErrUnavailable); !strings.Contains(err.Error(), test.expected) {
					t.Errorf("the error is %v, expected it to contain %q", err, test.expected)
				}
			})
		})
	}
}
