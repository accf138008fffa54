package server

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

func TestProofIsCompressedOnlyWhenAskedAndAffordable(t *testing.T) {
	settings, tlsConfig := newTLSSettings(t)
	s, address, dataSchema := startServer(t, settings)
	request := newFeedRequest(t, dataSchema).Append(nil)
	http2Connection := connectHTTP2(t, address, tlsConfig, nil)
	transport := &http.Transport{TLSClientConfig: tlsConfig.Clone()}
	http1Connection, err := transport.NewClientConn(t.Context(), "https", address)
	requireNoError(t, err)
	defer http1Connection.Close()
	addLargeReads := func(count int) {
		s.loop.mutex.Lock()
		defer s.loop.mutex.Unlock()
		s.largeReadClass.activeCount += count
	}
	for protocol, c := range map[string]http2Client{"HTTP/1.1": {http1Connection, t}, "HTTP/2": http2Connection} {
		var expected []byte
		for _, test := range []struct {
			query, acceptedEncodings string
			busyCompressorCount      int
			isCompressed             bool
		}{
			{"?route=1", "gzip", 0, false},
			{"?route=1&compress", "gzip", 0, true},
			{"?compress", "br, gzip, zstd", 0, true},
			{"?compress", "identity", 0, false},
			{"?compress", "gzip;q=0", 0, false},
			{"?compress", "gzip", s.largeReadClass.maxActiveCount, false},
			{"?compress", "gzip", 0, true},
		} {
			addLargeReads(test.busyCompressorCount)
			header, body := c.fetch(http.StatusOK, http.MethodPost, api.QueryPath+test.query, bytes.NewReader(request), "Accept-Encoding", test.acceptedEncodings)
			addLargeReads(-test.busyCompressorCount)
			if isCompressed := header.Get("Content-Encoding") == "gzip"; isCompressed != test.isCompressed || isCompressed && len(body) >= len(expected) {
				t.Fatalf("%s, %+v: the response has the header %v and %d bytes, and the proof %d bytes", protocol, test, header, len(body), len(expected))
			}
			if test.isCompressed {
				decompressor, err := gzip.NewReader(bytes.NewReader(body))
				requireNoError(t, err)
				body, err = io.ReadAll(decompressor)
				requireNoError(t, err)
			}
			var response api.ProofResponse
			if requireNoError(t, response.Decode(body)); expected == nil {
				expected = response.Proof
			} else if !bytes.Equal(response.Proof, expected) {
				t.Errorf("%s, %+v: the proof differs from the uncompressed one", protocol, test)
			}
		}
	}
}
