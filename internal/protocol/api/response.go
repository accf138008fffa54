package api

import "github.com/proofjoin/proofjoin/internal/verify/codec"

// ProofResponse is a proof under a certified state root.
type ProofResponse struct {
	// Certificate is empty if the root is the one at the request's KnownHeight.
	Certificate []byte
	// Proof extends to the end of the body. So a replica can append a ProofResponse with no Proof,
	// and then let its prover append to the same buffer.
	Proof []byte
}

// Append appends the encoding of r.
func (r *ProofResponse) Append(destination []byte) []byte {
	return append(codec.AppendPrefixed(append(destination, Version), r.Certificate), r.Proof...)
}

// Decode sets r from data.
func (r *ProofResponse) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Certificate = reader.ReadPrefixed("certificate", MaxResponseBytes)
		r.Proof = reader.ReadBytes(reader.Remaining())
	})
}

// NonceResponse proves that a certified header commits to the nonce of a NonceRequest.
type NonceResponse struct {
	Certificate []byte
	// BlockProof proves the root of the replica's batch of nonces under the header's nonce root.
	BlockProof []byte
	// BatchProof proves the nonce under the root of that batch.
	BatchProof []byte
}

// Append appends the encoding of r.
func (r *NonceResponse) Append(destination []byte) []byte {
	destination = append(destination, Version)
	for _, field := range [...][]byte{r.Certificate, r.BlockProof, r.BatchProof} {
		destination = codec.AppendPrefixed(destination, field)
	}
	return destination
}

// Decode sets r from data.
func (r *NonceResponse) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Certificate = reader.ReadPrefixed("certificate", MaxResponseBytes)
		r.BlockProof = reader.ReadPrefixed("block proof", MaxResponseBytes)
		r.BatchProof = reader.ReadPrefixed("batch proof", MaxResponseBytes)
	})
}

// EpochsResponse holds the first MaxTransitionCount transitions that follow the requested epoch.
type EpochsResponse struct {
	// Transitions holds encoded transitions of package certificate, oldest first.
	Transitions [][]byte
}

// Append appends the encoding of r.
func (r *EpochsResponse) Append(destination []byte) []byte {
	return appendList(append(destination, Version), r.Transitions)
}

// Decode sets r from data.
func (r *EpochsResponse) Decode(data []byte) error {
	var reader codec.Reader
	return decodeMessage(data, &reader, func() {
		r.Transitions = readList(nil, &reader, "transition", MaxTransitionCount, MaxResponseBytes)
	})
}

// maxTransitionPageBytes lets a client on a slow link receive an EpochsResponse within its timeout. A transition has 244 bytes for each voter.
const maxTransitionPageBytes = 256 << 10

// LimitTransitions returns the prefix of transitions that one EpochsResponse carries, which includes the first.
func LimitTransitions(transitions [][]byte) [][]byte {
	byteCount := 0
	for index, transition := range transitions {
		if byteCount += len(transition); index == MaxTransitionCount || index > 0 && byteCount > maxTransitionPageBytes {
			return transitions[:index]
		}
	}
	return transitions
}
