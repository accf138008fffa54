package write_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func getClusterID() []byte { return bytes.Repeat([]byte{0xcc}, 32) }

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func newAccount() *write.Account {
	return &write.Account{
		Owner: "ann", Keys: []write.PublicKey{write.GetPublicKey(newKey(1)), write.GetPublicKey(newKey(2))},
		RecoveryKey: new(write.GetPublicKey(newKey(3))), Roles: []string{"moderator"}, Suspended: true, WriteLimit: 300,
	}
}

// newWrite returns a write with each kind of operation that may share a write.
func newWrite() *write.Write {
	account, key := newAccount(), []byte("p\x00")
	return &write.Write{
		Account: "ann", ID: [16]byte{7}, Expiry: 1_800_000_000_000_000,
		Supersedes: []write.Reference{{Expiry: 1_800_000_000_000_001, ContentHash: [32]byte{9}}},
		Operations: []write.Operation{
			{Kind: write.Put, Collection: "posts", Key: key, Body: []byte{1}, Condition: write.NewBodyCondition([]byte{1})},
			{Kind: write.Import, Collection: "posts", Key: key, Body: []byte{1}, Condition: write.Condition{Kind: write.IfAbsent}},
			{Kind: write.Delete, Collection: "posts", Key: key},
			{Kind: write.Takedown, Collection: "posts", Key: key},
			{Kind: write.Check, Collection: "posts", Key: key, Condition: write.Condition{Kind: write.IfPresent}},
			{Kind: write.CreateAccount, Account: account},
			{Kind: write.AddKeys, Account: &write.Account{Owner: "ann", Keys: account.Keys}},
			{Kind: write.RevokeKeys, Account: &write.Account{Owner: "ann", Keys: account.Keys}},
			{Kind: write.ReplaceKeys, Account: &write.Account{Owner: "ann", Keys: account.Keys}},
			{Kind: write.SetRecoveryKey, Account: &write.Account{Owner: "ann"}},
			{Kind: write.SetRoles, Account: &write.Account{Owner: "ann", Roles: account.Roles}},
			{Kind: write.SetSuspended, Account: &write.Account{Owner: "ann", Suspended: true}},
			{Kind: write.SetWriteLimit, Account: &write.Account{Owner: "ann", WriteLimit: 1}},
			write.NewSetPosition("name", []byte{1}, []byte{2}),
			{Kind: write.Update, Collection: "posts", Key: key, Body: []byte{1}, Removed: write.FieldSet{0, 2}},
		},
	}
}

func signWrite(t testing.TB, unsigned *write.Write) *write.Signed {
	t.Helper()
	signed, err := write.Sign(unsigned, getClusterID(), newKey(1))
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestSignedWriteRoundTrip(t *testing.T) {
	parsed, err := write.Parse(signWrite(t, newWrite()).Bytes)
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(*newWrite(), parsed.Write); difference != "" {
		t.Errorf("parsed write differs (-expected +actual):\n%s", difference)
	}
	if !ed25519.Verify(parsed.PublicKey[:], parsed.AppendMessage(nil, getClusterID()), parsed.GetSignature()) {
		t.Error("crypto/ed25519 rejects the signature")
	}
}

func TestEveryModifiedByteIsRejected(t *testing.T) {
	original := signWrite(t, newWrite())
	writes := []*write.Signed{original}
	for offset := range original.Bytes {
		if _, err := write.Parse(original.Bytes[:offset]); err == nil {
			t.Errorf("a write truncated to %d bytes parses", offset)
		}
		modified := slices.Clone(original.Bytes)
		modified[offset] ^= 1
		if signed, err := write.Parse(modified); err == nil {
			writes = append(writes, signed)
		}
	}
	if valid := write.NewVerifier(getClusterID(), 0).VerifySignatures(writes); !valid[0] || slices.Contains(valid[1:], true) {
		t.Errorf("valid signatures are %v, expected only the first", valid)
	}
	if write.NewVerifier(make([]byte, 32), 0).VerifySignatures(writes[:1])[0] {
		t.Error("the signature is valid for another cluster")
	}
}

func TestSignEnforcesLimits(t *testing.T) {
	for expected, modify := range map[string]func(*write.Write){
		`account is ""`:                       func(w *write.Write) { w.Account = "" },
		"account has 129 bytes":               func(w *write.Write) { w.Account = strings.Repeat("a", 129) },
		"expiry is -1":                        func(w *write.Write) { w.Expiry = -1 },
		"expiry is 1800000060000001":          func(w *write.Write) { w.Supersedes[0].Expiry = w.Expiry + 60_000_001 },
		"number of superseded writes is 257":  func(w *write.Write) { w.Supersedes = make([]write.Reference, 257) },
		"number of operations is 0":           func(w *write.Write) { w.Operations = nil },
		"number of operations is 1001":        func(w *write.Write) { w.Operations = slices.Repeat(w.Operations[:1], 1001) },
		"operation kind is 0":                 func(w *write.Write) { w.Operations[0].Kind = 0 },
		"expected at most 1048576":            func(w *write.Write) { w.Operations[0].Body = make([]byte, write.MaxBytes) },
		"expected it to be the only one":      func(w *write.Write) { w.Operations[0].Kind = write.SetSchema },
		"condition kind is 4":                 func(w *write.Write) { w.Operations[2].Condition.Kind = 4 },
		"number of keys is 17":                func(w *write.Write) { w.Operations[5].Account.Keys = make([]write.PublicKey, 17) },
		"write limit is 18446744073709551615": func(w *write.Write) { w.Operations[5].Account.WriteLimit = -1 },
		`owner is ""`:                         func(w *write.Write) { w.Operations[5].Account = nil },
	} {
		unsigned := newWrite()
		modify(unsigned)
		if _, err := write.Sign(unsigned, getClusterID(), newKey(1)); !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(signWrite(f, newWrite()).Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := write.Parse(data)
		if validationErr := write.Validate(data); (validationErr == nil || errors.Is(validationErr, write.ErrMissingLayout) ||
			errors.Is(validationErr, write.ErrUnconditionalMembership)) != (err == nil) {
			t.Fatalf("Validate(%x) returned %v, expected %v", data, validationErr, err)
		}
		header, headerErr := write.ParseHeader(data)
		if err != nil {
			return
		}
		if headerErr != nil || header.GetResultKey() != parsed.GetResultKey() || header.PublicKey != parsed.PublicKey {
			t.Fatalf("the header of %x is %+v with error %v, expected that of %+v", data, header, headerErr, parsed)
		}
		privateKey := append(make([]byte, ed25519.SeedSize), parsed.PublicKey[:]...)
		encoded, err := write.Sign(&parsed.Write, nil, privateKey)
		if err != nil || encoded.ContentHash != parsed.ContentHash {
			t.Errorf("%x has a second encoding, or none: %v", data, err)
		}
	})
}

func FuzzParseResult(f *testing.F) {
	f.Add(write.AppendResult(nil, write.Result{Status: write.ConditionFailed, Height: 300, Timestamp: 5, Position: 2, OperationIndex: 1}, 1000))
	f.Fuzz(func(t *testing.T, data []byte) {
		if result, err := write.ParseResult(data, 1000); err == nil && !bytes.Equal(write.AppendResult(nil, result, 1000), data) {
			t.Errorf("%x has a second encoding", data)
		}
	})
}

func TestAccountRoundTripAndValidation(t *testing.T) {
	social := schematest.Parse(t, socialschema.JSON)
	document := newAccount().Encode(social)
	decoded, err := write.DecodeAccount(social, document.Key, document.Body)
	if err != nil || !cmp.Equal(decoded, newAccount()) || decoded.Validate() != nil {
		t.Fatalf("decoded account is %+v with error %v, expected the valid %+v", decoded, err, newAccount())
	}
	for expected, modify := range map[string]func(*write.Account){
		"has 0 keys":             func(a *write.Account) { a.Keys = nil },
		"twice":                  func(a *write.Account) { a.RecoveryKey = &a.Keys[0] },
		"small order":            func(a *write.Account) { a.Keys[0] = write.PublicKey{1} },
		"not a curve point":      func(a *write.Account) { a.Keys[0] = write.PublicKey{2} },
		`role "moderator" twice`: func(a *write.Account) { a.Roles = append(a.Roles, "moderator") },
		"role: name":             func(a *write.Account) { a.Roles[0] = "two words" },
	} {
		account := newAccount()
		modify(account)
		if err := account.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestSpecificationExample(t *testing.T) {
	signed := signWrite(t, &write.Write{
		Account: "ann", ID: [16]byte(bytes.Repeat([]byte{0xaa}, 16)), Expiry: 1_800_000_000_000_000,
		Operations: []write.Operation{{Kind: write.Put, Collection: "likes", Key: []byte("ann\x00p1\x00"), Body: []byte{1}}},
	})
	specification, err := os.ReadFile("../../../docs/spec/write.md")
	if err != nil {
		t.Fatal(err)
	}
	resultKey := signed.GetResultKey()
	result := write.AppendResult(nil, write.Result{Status: write.Applied, Height: 300, Timestamp: signed.Expiry - 10_000_000, Position: 2}, signed.Expiry)
	for _, data := range [][]byte{signed.Bytes[:len(signed.Bytes)-ed25519.SignatureSize], signed.ContentHash[:], signed.GetSignature(), resultKey[:], result} {
		if text := hex.EncodeToString(data); !bytes.Contains(specification, []byte(text)) {
			t.Errorf("the specification lacks %s", text)
		}
	}
}

func TestSupersedesAnyReadsTheHeader(t *testing.T) {
	for _, count := range []int{0, 1, 128, write.MaxSupersedesCount} {
		unsigned := newWrite()
		unsigned.Supersedes = make([]write.Reference, count)
		data := signWrite(t, unsigned).Bytes
		if actual := write.SupersedesAny(data); actual != (count > 0) {
			t.Errorf("the result for %d superseded writes is %t, expected %t", count, actual, count > 0)
		}
		if write.SupersedesAny(data[:40]) {
			t.Error("the result for a truncated header is true, expected false")
		}
	}
}
