package cluster_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// mockHistory is a replica whose blocks are 100 µs apart, and which has 10 more to come after newestHeight.
type mockHistory struct {
	newestHeight    uint64
	timestampOffset int64
	stateRoot       certificate.Hash
}

func (m mockHistory) selectHeader(selector api.RootSelector) (header certificate.Header, isFound bool) {
	for height := m.newestHeight; height <= m.newestHeight+10; height++ {
		header = certificate.Header{Epoch: 1, Height: height, Timestamp: 100*int64(height) + m.timestampOffset, StateRoot: m.stateRoot}
		if height >= selector.Height && header.Timestamp >= selector.MinTimestamp {
			return header, true
		}
	}
	return header, false
}

func TestFindConflictComparesReplicasAtDifferentHeightsOfALaterEpoch(t *testing.T) {
	firstVoters, voters := certificatetest.NewVoters(t, 0, 2), certificatetest.NewVoters(t, 1, 4)
	transition := certificate.NewTransition(firstVoters.Certify(certificate.Header{NextSignerSetHash: voters.Set.Hash()}), voters.Set)
	startReplica := func(history mockHistory) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			var lookup api.ResultsRequest
			if request.URL.Path == api.EpochsPath {
				_, _ = writer.Write((&api.EpochsResponse{Transitions: [][]byte{transition.Append(nil)}}).Append(nil))
			} else if err := lookup.Decode(body); err != nil {
				t.Error(err)
			} else if header, isFound := history.selectHeader(lookup.Root); isFound {
				_, _ = writer.Write((&api.ProofResponse{Certificate: voters.Certify(header).Append(nil)}).Append(nil))
			} else {
				writer.WriteHeader(api.Lagging.HTTPStatus())
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	for name, test := range map[string]struct {
		history        mockHistory
		expectedReason string
	}{
		"slightly behind":         {mockHistory{newestHeight: 995}, ""},
		"far behind":              {mockHistory{newestHeight: 500}, ""},
		"a copy with other state": {mockHistory{newestHeight: 995, stateRoot: certificate.Hash{1}}, "height 1000 has two headers"},
		"a copy that began later": {mockHistory{newestHeight: 500, timestampOffset: 49_950}, "earlier timestamp than height 501"},
	} {
		t.Run(name, func(t *testing.T) {
			endpoints := []string{startReplica(mockHistory{newestHeight: 1000}), startReplica(test.history)}
			remote := cluster.NewRemote(manifest.New(certificate.ClusterID{}, firstVoters.Set, endpoints), nil)
			status := &api.Status{CertifiedHeight: 1}
			conflict, err := remote.FindConflict(t.Context(), []cluster.EndpointStatus{{Endpoint: endpoints[0], Status: status}, {Endpoint: endpoints[1], Status: status}})
			if err != nil || (conflict == nil) != (test.expectedReason == "") {
				t.Fatalf("the conflict is %v and the error %v, expected the reason %q", conflict, err, test.expectedReason)
			}
			if conflict == nil {
				return
			}
			if verified, err := remote.VerifyConflict(t.Context(), conflict.Certificates); err != nil || !strings.Contains(verified.Reason, test.expectedReason) {
				t.Errorf("the verified conflict is %v and the error %v, expected the reason %q", verified, err, test.expectedReason)
			}
		})
	}
}
