package write

import (
	"crypto/ed25519"
	"slices"
	"testing"
)

func newSeededKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
}

func TestKeyCacheInsertsOnlyRepeatedKeys(t *testing.T) {
	cache := newKeyCache(cachedKeyBytes)
	var actual []bool
	for _, seed := range []byte{1, 2, 1, 2, 2, 2, 1, 2, 1, 1, 1} {
		key := GetPublicKey(newSeededKey(seed))
		expanded := cache.getExpandedKey(&key)
		if actual = append(actual, expanded != nil); expanded != nil && PublicKey(expanded.CompressedY()) != key {
			t.Fatalf("the cache returned %x for key %s", expanded.CompressedY(), key)
		}
	}
	if expected := []bool{false, false, false, false, true, true, false, true, false, false, true}; !slices.Equal(actual, expected) {
		t.Errorf("expanded keys were returned for %v, expected %v", actual, expected)
	}
}

func TestCachedKeysGiveTheSameAnswers(t *testing.T) {
	clusterID := make([]byte, 32)
	signWrite := func(modify func(*Signed)) *Signed {
		signed, err := Sign(&Write{Account: "a", Operations: []Operation{{Kind: Delete, Collection: "c", Key: []byte{1}}}}, clusterID, newSeededKey(1))
		if err != nil {
			t.Fatal(err)
		}
		modify(signed)
		return signed
	}
	// ZIP-215 accepts the signature (identity, 0) under a key of small order, however either point is encoded.
	identity, nonCanonicalIdentity := PublicKey{1}, PublicKey(slices.Concat([]byte{0xee}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	signWithIdentity := func(key PublicKey) *Signed {
		return signWrite(func(s *Signed) {
			s.PublicKey = key
			clear(s.GetSignature())
			copy(s.GetSignature(), identity[:])
		})
	}
	writes, expected := []*Signed{
		signWrite(func(*Signed) {}), signWithIdentity(identity), signWithIdentity(nonCanonicalIdentity),
		signWrite(func(s *Signed) { s.ContentHash[0] ^= 1 }),
		signWrite(func(s *Signed) { s.PublicKey = GetPublicKey(newSeededKey(2)) }),
		signWrite(func(s *Signed) { s.PublicKey = PublicKey{2} }), // Not a curve point.
	}, []bool{true, true, true, false, false, false}
	for _, keyCacheBytes := range []int64{0, 1 << 20} {
		for index, signed := range writes {
			verifier := NewVerifier(clusterID, keyCacheBytes)
			// The rounds are a miss, an insertion and a hit.
			for round := range 3 {
				if actual := verifier.VerifySignatures([]*Signed{signed})[0]; actual != expected[index] {
					t.Errorf("write %d is valid: %t in round %d, expected %t", index, actual, round, expected[index])
				}
			}
			if actual := verifier.VerifySignatures(writes); !slices.Equal(actual, expected) {
				t.Errorf("valid signatures are %v with the key of write %d cached, expected %v", actual, index, expected)
			}
		}
	}
}
