package conformance_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

const evidencePath = "evidence.json"

type evidenceFile struct {
	Cluster         json.RawMessage  `json:"cluster"`
	HeadersRequest  string           `json:"headers_request"`
	HeadersResponse string           `json:"headers_response"`
	Vectors         []evidenceVector `json:"vectors"`
}

type evidenceVector struct {
	Name     string         `json:"name"`
	IsValid  bool           `json:"valid"`
	Evidence trust.Evidence `json:"evidence"`
}

// generateEvidenceVectors has a chain of heights 1 to 6, whose epoch 0 ends at height 4.
func generateEvidenceVectors(t *testing.T) *evidenceFile {
	clusterID := certificate.ClusterID{1}
	voters := []*certificatetest.Voters{certificatetest.NewVoters(t, 0, 2), certificatetest.NewVoters(t, 1, 1)}
	chain := make([]certificate.Header, 7)
	for height := uint64(1); height <= 6; height++ {
		chain[height] = certificate.Header{
			ClusterID: clusterID, Epoch: height / 5, Height: height, Timestamp: int64(height), PreviousHash: chain[height-1].Hash(), NextSignerSetHash: voters[height/4].Set.Hash(),
		}
	}
	alter := func(header certificate.Header, change func(*certificate.Header)) certificate.Header {
		change(&header)
		return header
	}
	fork := func(height int) certificate.Header {
		return alter(chain[height], func(header *certificate.Header) { header.StateRoot[0] = 1 })
	}
	file := &evidenceFile{
		Cluster:         manifest.New(clusterID, voters[0].Set, nil).Marshal(),
		HeadersRequest:  hex.EncodeToString((&api.HeadersRequest{Height: 3, Count: 2}).Append(nil)),
		HeadersResponse: hex.EncodeToString((&api.HeadersResponse{Headers: []certificate.Header{chain[3], chain[2]}}).Append(nil)),
	}
	add := func(name string, isValid bool, lower, higher certificate.Header, ancestors ...certificate.Header) *trust.Evidence {
		evidence := trust.Evidence{Version: 1}
		for _, header := range []certificate.Header{lower, higher} {
			evidence.Certificates = append(evidence.Certificates, trust.EncodeCertificate(voters[header.Epoch].Certify(header)))
		}
		for _, header := range ancestors {
			evidence.Headers = append(evidence.Headers, hex.EncodeToString(header.Append(nil)))
		}
		if higher.Epoch == 1 {
			evidence.Transitions = []string{hex.EncodeToString(certificate.NewTransition(voters[0].Certify(chain[4]), voters[1].Set).Append(nil))}
		}
		file.Vectors = append(file.Vectors, evidenceVector{name, isValid, evidence})
		return &file.Vectors[len(file.Vectors)-1].Evidence
	}
	late := alter(chain[1], func(header *certificate.Header) { header.Timestamp = 100 })
	add("one height", true, fork(2), chain[2])
	add("adjacent heights", true, fork(2), chain[3])
	add("headers down to the next height", true, fork(1), chain[4], chain[3], chain[2])
	add("headers down to the same height", true, fork(2), chain[4], chain[3], chain[2])
	add("an earlier timestamp", true, late, chain[4])
	add("two epochs", true, fork(3), chain[6], chain[5], chain[4])
	add("one history", false, chain[1], chain[4], chain[3], chain[2])
	add("one header twice", false, chain[2], chain[2])
	add("one history in descending order", false, chain[4], chain[1])
	add("headers below the first certificate", false, chain[3], chain[4], chain[3], chain[2])
	add("too few headers", false, fork(1), chain[4], chain[3])
	add("a header that is not an ancestor", false, chain[2], chain[4], chain[3], fork(2))
	add("a skipped header", false, fork(1), chain[4], chain[2])
	add("a restore at the next height", false, chain[1], alter(chain[2], func(header *certificate.Header) { header.PreviousHash = certificate.Hash{} }))
	add("a restore that sets the time back", false, late, alter(chain[4], func(header *certificate.Header) { header.Height = 1e12 }))
	add("another cluster", false, alter(chain[2], func(header *certificate.Header) { header.ClusterID[0] = 2 }), chain[2])
	add("no transition", false, fork(5), chain[5]).Transitions = nil
	add("a transition that the header does not name", false, fork(5), chain[5]).Transitions[0] =
		hex.EncodeToString(certificate.NewTransition(voters[0].Certify(chain[3]), voters[1].Set).Append(nil))
	for index, name := range []string{"too few signers of the first", "too few signers of the second"} {
		add(name, false, fork(2), chain[2]).Certificates[index] = trust.EncodeCertificate(voters[0].Certify([]certificate.Header{fork(2), chain[2]}[index], 0))
	}
	single := add("one certificate", false, fork(2), chain[2])
	single.Certificates = single.Certificates[:1]
	add("a header with a trailing byte", false, fork(2), chain[4], chain[3]).Headers[0] += "00"
	return file
}

func TestEvidenceVectorsAreCurrent(t *testing.T) {
	generated := append(must(json.MarshalIndent(generateEvidenceVectors(t), "", " ")), '\n')
	if *update {
		must(0, os.WriteFile(evidencePath, generated, 0o644))
	}
	if !bytes.Equal(must(os.ReadFile(evidencePath)), generated) {
		t.Errorf("%s differs from its generator's output; if a format was changed on purpose, run this test with -update", evidencePath)
	}
}

func TestVerifierPassesEvidenceVectors(t *testing.T) {
	var file evidenceFile
	must(0, json.Unmarshal(must(os.ReadFile(evidencePath)), &file))
	cluster := must(manifest.Parse(file.Cluster))
	for _, v := range file.Vectors {
		if reason, err := v.Evidence.Verify(cluster.ClusterID, must(cluster.NewSignerSet())); v.IsValid != (err == nil) {
			t.Errorf("%s: the reason is %q and the error %v, expected validity %t", v.Name, reason, err, v.IsValid)
		}
	}
	var request api.HeadersRequest
	var response api.HeadersResponse
	must(0, request.Decode(must(hex.DecodeString(file.HeadersRequest))))
	must(0, response.Decode(must(hex.DecodeString(file.HeadersResponse))))
	if actual := []uint64{request.Height, uint64(request.Count), response.Headers[0].Height, response.Headers[1].Height}; !slices.Equal(actual, []uint64{3, 2, 3, 2}) {
		t.Errorf("the requested height and count, and the returned heights, are %v, expected 3, 2, 3 and 2", actual)
	}
}
