package conformance_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/hex"
	"encoding/json"
	"io"
	"math/big"
	"os"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
)

const signatureVectorPath = "p256.json"

type signatureVectors struct {
	ClusterID string            `json:"cluster_id"`
	Keys      []keyVector       `json:"keys"`
	Writes    []signatureVector `json:"writes"`
}

type keyVector struct {
	PrivateKey string          `json:"private_key"`
	P256Key    string          `json:"p256_key"`
	PublicKey  write.PublicKey `json:"public_key"`
}

type signatureVector struct {
	Name    string `json:"name"`
	Write   string `json:"write"`
	IsValid bool   `json:"valid"`
}

// deterministicSigner signs by RFC 6979.
type deterministicSigner struct{ *ecdsa.PrivateKey }

func (s deterministicSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}

func generateSignatureVectors() signatureVectors {
	const scalarBytes, publicKeyOffset = 32, 5
	clusterID := bytes.Repeat([]byte{0xcc}, 32)
	vectors := signatureVectors{ClusterID: hex.EncodeToString(clusterID)}
	var signers []deterministicSigner
	for seed := range byte(8) {
		scalar := bytes.Repeat([]byte{seed + 1}, scalarBytes)
		key := must(ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar))
		p256Key := must(write.NewP256Key(&key.PublicKey))
		signers = append(signers, deterministicSigner{key})
		vectors.Keys = append(vectors.Keys, keyVector{hex.EncodeToString(scalar), hex.EncodeToString(p256Key[:]), p256Key.GetPublicKey()})
	}
	unsigned := &write.Write{
		Account: "ann", ID: [16]byte(bytes.Repeat([]byte{0xaa}, 16)), Expiry: 1_800_000_000_000_000,
		Operations: []write.Operation{{Kind: write.DeleteAccount, Account: &write.Account{Owner: "ann"}}},
	}
	signed := must(must(write.NewSigner(signers[0])).Sign(unsigned, clusterID))
	content, signature := signed.Bytes[:len(signed.Bytes)-2*scalarBytes], signed.GetSignature()
	r, s, order := new(big.Int).SetBytes(signature[:scalarBytes]), new(big.Int).SetBytes(signature[scalarBytes:]), elliptic.P256().Params().N
	add := func(name string, isValid bool, data []byte) {
		vectors.Writes = append(vectors.Writes, signatureVector{name, hex.EncodeToString(data), isValid})
	}
	appendScalars := func(content []byte, r, s *big.Int) []byte {
		return slices.Concat(content, r.FillBytes(make([]byte, scalarBytes)), s.FillBytes(make([]byte, scalarBytes)))
	}
	sign := func(signer deterministicSigner, content []byte) []byte {
		digest := sha256.Sum256((&write.Signed{ContentHash: sha256.Sum256(content)}).AppendMessage(nil, clusterID))
		var scalars struct{ R, S *big.Int }
		must(asn1.Unmarshal(must(signer.Sign(nil, digest[:], crypto.SHA256)), &scalars))
		return appendScalars(content, scalars.R, scalars.S)
	}
	// changeKey returns content with a changed P-256 key, and with the hash of that as its public key.
	changeKey := func(change func(*write.P256Key)) []byte {
		key := *signed.P256Key
		change(&key)
		changed, publicKey := bytes.Replace(content, signed.P256Key[:], key[:], 1), key.GetPublicKey()
		copy(changed[publicKeyOffset:], publicKey[:])
		return changed
	}
	add("RFC 6979", true, signed.Bytes)
	add("n - s", true, appendScalars(content, r, new(big.Int).Sub(order, s)))
	add("another counter", true, sign(signers[0], changeKey(func(key *write.P256Key) { key[len(key)-1]++ })))
	add("r is 0", false, appendScalars(content, new(big.Int), s))
	add("s is 0", false, appendScalars(content, r, new(big.Int)))
	add("r and s are 0", false, appendScalars(content, new(big.Int), new(big.Int)))
	add("r is n", false, appendScalars(content, order, s))
	add("s is n", false, appendScalars(content, r, order))
	add("n - r", false, appendScalars(content, new(big.Int).Sub(order, r), s))
	add("another signer", false, sign(signers[1], content))
	add("another cluster", false, must(must(write.NewSigner(signers[0])).Sign(unsigned, make([]byte, 32))).Bytes)
	add("the public key is the hash of another key", false,
		sign(signers[1], bytes.Replace(content, signed.P256Key[:], must(write.NewP256Key(&signers[1].PublicKey))[:], 1)))
	add("the point is off the curve", false, sign(signers[0], changeKey(func(key *write.P256Key) { key[2*scalarBytes] ^= 1 })))
	add("the point is zero", false, sign(signers[0], changeKey(func(key *write.P256Key) { clear(key[1:]) })))
	add("the point has the hybrid encoding", false, sign(signers[0], changeKey(func(key *write.P256Key) { key[0] = 6 | key[2*scalarBytes]&1 })))
	add("the version is 2", false, sign(signers[0], slices.Concat([]byte{write.LayoutVersion}, content[1:])))
	return vectors
}

func TestP256VectorsAreCurrent(t *testing.T) {
	vectors := generateSignatureVectors()
	generated := append(must(json.MarshalIndent(vectors, "", "  ")), '\n')
	if *update {
		must(0, os.WriteFile(signatureVectorPath, generated, 0o644))
	}
	if !bytes.Equal(must(os.ReadFile(signatureVectorPath)), generated) {
		t.Fatalf("%s differs from the generator's output; run this test with -update", signatureVectorPath)
	}
	var block [][]byte
	for _, vector := range vectors.Writes {
		block = append(block, must(hex.DecodeString(vector.Write)))
	}
	for index, signed := range state.VerifyWrites(block, write.NewVerifier(must(hex.DecodeString(vectors.ClusterID)), 0)) {
		if vector := vectors.Writes[index]; (signed != nil) != vector.IsValid {
			t.Errorf("%s: validity is %t, expected %t", vector.Name, signed != nil, vector.IsValid)
		}
	}
}
