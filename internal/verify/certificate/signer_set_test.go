package certificate_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func decodeKey(t *testing.T, key certificate.PublicKey) *bls.G2Affine {
	t.Helper()
	point := new(bls.G2Affine)
	if _, err := point.SetBytes(key[:]); err != nil {
		t.Fatal(err)
	}
	return point
}

func TestNewSignerSetRejectsInvalidSigners(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 40)
	for _, test := range []struct {
		name, expected string
		change         func(signers []certificate.Signer)
	}{
		{"missing proof", "replica 39: proof of possession is missing", func(s []certificate.Signer) { s[39].Proof = certificate.Signature{} }},
		{"proof of another key", "replica 35: proof of possession does not match", func(s []certificate.Signer) { s[35].Proof = s[0].Proof }},
		// The sum of the proofs is unchanged, so a batch without random coefficients would pass.
		{"swapped proofs", "replica 1: proof of possession does not match", func(s []certificate.Signer) { s[1].Proof, s[2].Proof = s[2].Proof, s[1].Proof }},
		{"duplicate key", "same public key", func(s []certificate.Signer) { s[3].PublicKey, s[3].Proof = s[0].PublicKey, s[0].Proof }},
		{"duplicate replica", "replica 0 appears twice", func(s []certificate.Signer) { s[3].Replica = 0 }},
		{"identity key", "identity point", func(s []certificate.Signer) {
			s[3].PublicKey, s[3].Proof = certificate.PublicKey{0x40}, certificate.Signature{0xc0}
		}},
		{"missing key", "replica 3: public key", func(s []certificate.Signer) { s[3].PublicKey = certificate.PublicKey{} }},
		{"key off the curve", "replica 3: public key", func(s []certificate.Signer) { s[3].PublicKey[191] ^= 1 }},
		{"compressed key with padding", "not in uncompressed form", func(s []certificate.Signer) {
			compressed := decodeKey(t, s[3].PublicKey).Bytes()
			copy(s[3].PublicKey[:], compressed[:])
		}},
		{"key that cancels another", "replica 3: proof of possession does not match", func(s []certificate.Signer) {
			s[3].PublicKey = new(bls.G2Affine).Sub(decodeKey(t, s[3].PublicKey), decodeKey(t, s[0].PublicKey)).RawBytes()
		}},
	} {
		signers := slices.Clone(voters.Set.Signers())
		test.change(signers)
		_, newErr := certificate.NewSignerSet(0, 21, signers)
		_, successorErr := voters.Set.NewSuccessor(21, signers)
		for _, err := range []error{newErr, successorErr} {
			if err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("%s: error is %v, expected %q", test.name, err, test.expected)
			}
		}
	}
}

func TestQuorumRules(t *testing.T) {
	for voterCount, expected := range map[int]int{-1: 0, 0: 0, 1: 1, 2: 2, 3: 0, 4: 3, 60: 31, 999: 0, 1000: 501, 4098: 0} {
		quorum, err := certificate.DefaultQuorum(voterCount)
		if (err != nil) != (expected == 0) || (err == nil && quorum != expected) {
			t.Errorf("DefaultQuorum(%d) = %d, %v; expected %d (0 for an error)", voterCount, quorum, err, expected)
		}
	}
	signers := certificatetest.NewVoters(t, 0, 4).Set.Signers()
	for quorum := -1; quorum <= 5; quorum++ {
		if _, err := certificate.NewSignerSet(0, quorum, signers); (err == nil) != (quorum == 3 || quorum == 4) {
			t.Errorf("quorum %d of 4: error is %v", quorum, err)
		}
	}
	expected := certificate.Tolerance{Unavailable: 29, Dishonest: 30, Equivocating: 1}
	if actual := certificate.ComputeTolerance(60, 31); actual != expected {
		t.Errorf("tolerance is %+v, expected %+v", actual, expected)
	}
}

func TestKeysSurviveJSON(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	encoded, err := json.Marshal(map[string]any{"Signers": voters.Set.Signers(), "Key": voters.Keys[0]})
	if err != nil {
		t.Fatal(err)
	}
	var decoded struct {
		Signers []certificate.Signer
		Key     *certificate.SecretKey
	}
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		t.Fatal(err)
	}
	slices.Reverse(decoded.Signers)
	set, err := certificate.NewSignerSet(0, 3, decoded.Signers)
	if err != nil {
		t.Fatal(err)
	}
	if set.Hash() != voters.Set.Hash() || decoded.Key.PublicKey() != voters.Keys[0].PublicKey() {
		t.Error("the decoded set or key differs from the encoded one")
	}
	for _, text := range []string{"", "00", strings.Repeat("00", 32), strings.Repeat("ff", 32), strings.Repeat("zz", 32)} {
		if new(certificate.SecretKey).UnmarshalText([]byte(text)) == nil {
			t.Errorf("accepted the secret key %q", text)
		}
	}
}
