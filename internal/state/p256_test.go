package state_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
)

// addP256Key adds a new key to account, and returns the function that signs with it.
func (f *fixture) addP256Key(account string) func(...write.Operation) *write.Signed {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		f.Fatal(err)
	}
	signer, err := write.NewSigner(key)
	if err != nil {
		f.Fatal(err)
	}
	f.expectStatus(write.Applied, account, write.Operation{Kind: write.AddKeys, Account: &write.Account{Owner: account, Keys: []write.PublicKey{signer.PublicKey}}})
	return func(operations ...write.Operation) *write.Signed {
		signed, err := signer.Sign(f.newWrite(account, operations...), []byte(testClusterID))
		if err != nil {
			f.Fatal(err)
		}
		return signed
	}
}

func TestP256WriteAppliesFromRulesVersion4(t *testing.T) {
	f := newDefaultFixture(t)
	f.rules = state.RulesVersion3
	signWrite := f.addP256Key("ann")
	f.expectOutcome(write.Pending, signWrite(f.newLike("ann", "p")))
	f.rules = state.RulesVersion4
	f.expectOutcome(write.Applied, signWrite(f.newLike("ann", "p")))
	f.expectOutcome(write.PermissionDenied, signWrite(f.newLike("bob", "p")))
	f.checkRoot()
}

func TestP256SignatureIsMetered(t *testing.T) {
	const expectedUnits = 128
	f := newDefaultFixture(t)
	signWrite, check := f.addP256Key("ann"), newKeyOperation(write.Check, "posts", "p")
	p256Write, ed25519Write := signWrite(check), f.signWrite("ann", check)
	allowances := state.AssignAllowances(f.loadCatalog().Active, [][]byte{p256Write.Bytes, ed25519Write.Bytes})
	extraWork, extraAllowance := f.executeBlock(p256Write).Work-f.executeBlock(ed25519Write).Work, allowances[0]-allowances[1]
	if min(extraWork, extraAllowance) < expectedUnits || max(extraWork, extraAllowance) > expectedUnits+1 {
		t.Errorf("P-256 adds %d units of work and %d of allowance, expected %d", extraWork, extraAllowance, expectedUnits)
	}
}
