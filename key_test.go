package proofjoin_test

import (
	"testing"

	"github.com/proofjoin/proofjoin"
)

func TestParseKeyIsTheInverseOfMarshal(t *testing.T) {
	key := proofjoin.GenerateKey("ada")
	parsed, err := proofjoin.ParseKey(key.Marshal())
	requireSuccess(t, err)
	if parsed.Account != key.Account || !parsed.PrivateKey.Equal(key.PrivateKey) {
		t.Errorf("parsed key %s of %q, expected %s of %q", parsed.PublicKey(), parsed.Account, key.PublicKey(), key.Account)
	}
}
