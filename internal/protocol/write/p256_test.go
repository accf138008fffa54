package write

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"slices"
	"testing"
)

func signP256Write(t testing.TB) *Signed {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	signer, err := NewSigner(key)
	if err != nil {
		t.Fatal(err)
	}
	signed, err := signer.Sign(&Write{Account: "a", Operations: []Operation{{Kind: Delete, Collection: "c", Key: []byte{1}}}}, verifierClusterID)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestEveryModifiedBitOfAP256WriteIsRejected(t *testing.T) {
	original, verifier := signP256Write(t), NewVerifier(verifierClusterID, 0)
	for bit := range 8 * len(original.Bytes) {
		data := slices.Clone(original.Bytes)
		data[bit/8] ^= 1 << (bit % 8)
		if modified, err := Parse(data); err == nil && verifier.VerifySignatures([]*Signed{modified})[0] {
			t.Errorf("the write is valid with bit %d modified", bit)
		}
	}
}

func TestBatchWithBothAlgorithmsKeepsItsOrder(t *testing.T) {
	var writes []*Signed
	for _, signed := range signWrites(t, 12, 12) {
		writes = append(writes, signP256Write(t), signed)
	}
	verifier := NewVerifier(verifierClusterID, 0)
	for invalidIndex, signed := range writes {
		expected := slices.Repeat([]bool{true}, len(writes))
		expected[invalidIndex] = false
		signed.GetSignature()[40] ^= 1
		if actual := verifier.VerifySignatures(writes); !slices.Equal(actual, expected) {
			t.Errorf("the validities are %v, expected %v", actual, expected)
		}
		signed.GetSignature()[40] ^= 1
	}
}

func BenchmarkVerifyP256Signature(b *testing.B) {
	writes, verifier := []*Signed{signP256Write(b)}, NewVerifier(verifierClusterID, 0)
	for b.Loop() {
		if !verifier.VerifySignatures(writes)[0] {
			b.Fatal("the signature is invalid")
		}
	}
}
