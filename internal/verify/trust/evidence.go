package trust

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// EvidenceVersion is the format of Evidence.
const EvidenceVersion = 1

// Evidence is the content of an evidence file; see docs/spec/certificate.md. It has all that Verify needs besides
// cluster.json, because the replicas that it accuses may refuse to help. All values are hexadecimal.
type Evidence struct {
	Version      int      `json:"version"`
	Certificates []string `json:"certificates"`
	// Headers holds the ancestors of the second certificate, in descending order of height.
	Headers     []string `json:"headers,omitempty"`
	Transitions []string `json:"transitions,omitempty"`
}

// NewEvidence returns certificates in ascending order of height, with the transitions of chain that lead to their epochs.
func NewEvidence(chain *EpochChain, certificates ...*certificate.Certificate) *Evidence {
	evidence := &Evidence{Version: EvidenceVersion}
	var maxEpoch uint64
	for _, included := range certificates {
		evidence.Certificates = append(evidence.Certificates, EncodeCertificate(included))
		maxEpoch = max(maxEpoch, included.Header.Epoch)
	}
	for _, transition := range chain.transitions {
		if transition.Certificate.Header.Epoch < maxEpoch {
			evidence.Transitions = append(evidence.Transitions, hex.EncodeToString(transition.Append(nil)))
		}
	}
	return evidence
}

// NewConflictEvidence returns the evidence that lower conflicts with higher.
func NewConflictEvidence(chain *EpochChain, lower *certificate.Certificate, higher *Branch) *Evidence {
	evidence := NewEvidence(chain, lower, higher.tip)
	for _, header := range higher.ancestors {
		evidence.Headers = append(evidence.Headers, hex.EncodeToString(header.Append(nil)))
	}
	return evidence
}

// VerifyCertificates advances chain, which has only the set of cluster.json, along the transitions, and returns the verified certificates.
func (e *Evidence) VerifyCertificates(chain *EpochChain) ([]*certificate.Certificate, error) {
	for index, text := range e.Transitions {
		transition, err := decodeHex(text, certificate.DecodeTransition)
		if err == nil && transition.Certificate.Header.Epoch >= chain.GetFirstEpoch() {
			err = chain.Advance(transition)
		}
		if err != nil {
			return nil, fmt.Errorf("transition %d: %w", index+1, err)
		}
	}
	certificates := make([]*certificate.Certificate, len(e.Certificates))
	for index, text := range e.Certificates {
		decoded, err := DecodeCertificate(text)
		if err == nil {
			err = chain.Verify(decoded)
		}
		if err != nil {
			return nil, fmt.Errorf("certificate %d: %w", index+1, err)
		}
		certificates[index] = decoded
	}
	return certificates, nil
}

// Verify returns the reason why no single history has both certificates, or an error that says why the evidence proves nothing.
func (e *Evidence) Verify(clusterID certificate.ClusterID, signers *certificate.SignerSet) (reason string, err error) {
	if len(e.Certificates) != 2 {
		return "", fmt.Errorf("the certificate count is %d, expected 2", len(e.Certificates))
	}
	certificates, err := e.VerifyCertificates(NewEpochChain(clusterID, signers))
	if err != nil {
		return "", err
	}
	branch := NewBranch(certificates[1])
	for index, text := range e.Headers {
		header, err := decodeHex(text, decodeHeader)
		if err == nil {
			err = branch.AddAncestors(header)
		}
		if err != nil {
			return "", fmt.Errorf("header %d: %w", index+1, err)
		}
	}
	if reason = branch.ExplainConflict(&certificates[0].Header); reason == "" {
		return "", errors.New("both certificates are valid, but they do not conflict")
	}
	return reason, nil
}

func decodeHeader(data []byte) (certificate.Header, error) {
	reader := codec.NewReader(data)
	header := certificate.ReadHeader(&reader)
	return header, reader.Finish()
}
