package state_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"math/big"
	"slices"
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

// The condition of the operation would reject a second execution.
func TestBothSignaturesOfAP256WriteHaveOneResult(t *testing.T) {
	f := newDefaultFixture(t)
	original := f.addP256Key("ann")(write.NewSetPosition("name", nil, []byte{1}))
	data := slices.Clone(original.Bytes)
	scalar := data[len(data)-32:]
	new(big.Int).Sub(elliptic.P256().Params().N, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	negated := state.VerifyWrites([][]byte{data}, write.NewVerifier([]byte(testClusterID), 0))[0]
	outcomes := slices.Concat(f.executeBlock(original, negated).Outcomes, f.executeBlock(negated).Outcomes)
	for index, outcome := range outcomes {
		if outcome.Result.Status != write.Applied || outcome.Key != outcomes[0].Key || outcome.Result != outcomes[0].Result {
			t.Errorf("outcome %d is %+v, expected the first, applied", index, outcome)
		}
	}
	f.checkRoot()
}

func TestNonVoterChecksEveryWriteThatIsNotOnlyDocumentsAndPositions(t *testing.T) {
	f := newDefaultFixture(t)
	signWrite, position := f.addP256Key("admin"), write.NewSetPosition("name", nil, []byte{1})
	for _, operation := range []write.Operation{f.newLike("ann", "p"), {Kind: write.DeleteAccount, Account: &write.Account{Owner: "ann"}}} {
		signed := signWrite(position, operation)
		signed.GetSignature()[0] ^= 1
		encoded, verifier := [][]byte{signed.Bytes}, write.NewVerifier([]byte(testClusterID), 0)
		isSkipped := state.VerifyPrivilegedWrites(encoded, verifier)[0] != nil
		if isSkipped != operation.Kind.IsDocumentOperation() || state.VerifyWrites(encoded, verifier)[0] != nil {
			t.Errorf("%v: a voter accepts the invalid signature, or a non-voter's acceptance is %t, expected that only for a document", operation.Kind, isSkipped)
		}
	}
}
