package proofjoin_test

import (
	"compress/gzip"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func TestCompressedResponseEndsAtTheLimitOfAResponse(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Accept-Encoding") != "gzip" {
			return
		}
		writer.Header().Set("Content-Encoding", "gzip")
		compressor, _ := gzip.NewWriterLevel(writer, gzip.BestSpeed) // The level is valid.
		for zeros, err := make([]byte, 1<<20), error(nil); err == nil && request.Context().Err() == nil; {
			_, err = compressor.Write(zeros)
		}
	}))
	defer server.Close()
	cluster := manifest.New(certificate.ClusterID{7}, certificatetest.NewVoters(t, 0, 1).Set, []string{server.URL})
	client, err := proofjoin.NewClient(cluster.Marshal(), proofjoin.Options{MaxAttempts: 1, TrustWallClock: true, Timeout: time.Minute})
	requireSuccess(t, err)
	defer client.Close()
	if _, err := client.NewSession().FetchSchema(t.Context()); err == nil || !strings.Contains(err.Error(), "response exceeds 67108864 bytes") {
		t.Errorf("the error is %v, expected the limit of a response", err)
	}
}
