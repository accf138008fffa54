package replica

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func signWrite(t testing.TB, key *manifest.Key) *write.Signed {
	t.Helper()
	signed, err := write.Sign(&write.Write{
		Account: key.Account, Expiry: 1, Operations: []write.Operation{{Kind: write.Delete, Collection: "profiles", Key: []byte("a\x00"), Layout: make(write.Layout, 9)}},
	}, make([]byte, 32), key.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestIntakeRequiresLayoutsOfDocumentsAndConditionsOfMembershipChanges(t *testing.T) {
	ann := manifest.GenerateKey("ann")
	withLayout := signWrite(t, ann).Operations[0]
	withoutLayout := write.Operation{Kind: write.Delete, Collection: "profiles", Key: withLayout.Key}
	for name, test := range map[string]struct {
		operations []write.Operation
		isRefused  bool
	}{
		"version 1":                    {[]write.Operation{withoutLayout}, true},
		"empty layout":                 {[]write.Operation{withLayout, withoutLayout}, true},
		"account":                      {[]write.Operation{{Kind: write.DeleteAccount, Account: &write.Account{Owner: "ann"}}}, false},
		"set_membership":               {[]write.Operation{{Kind: write.SetMembership, Condition: write.Condition{Kind: write.IfAbsent}}}, false},
		"unconditional set_membership": {[]write.Operation{{Kind: write.SetMembership}}, true},
	} {
		signed, err := write.Sign(&write.Write{Account: ann.Account, Expiry: 1, Operations: test.operations}, make([]byte, 32), ann.PrivateKey)
		if err != nil {
			t.Fatal(err)
		}
		_, _, err = holdWrites(startIntake(t), newAccountsRoot(t, ann), [][]byte{signed.Bytes})
		refusal, isRefused := errors.AsType[*api.Refusal](err)
		if isRefused != test.isRefused || err != nil && refusal.Code != api.UpgradeRequired {
			t.Errorf("%s: error is %v, expected upgrade_required: %t", name, err, test.isRefused)
		}
	}
}

// newAccountsRoot returns a root with the accounts of keys, of which "sue" is suspended.
// The key of "rex" is its recovery key. Both apply to "sue-rex".
func newAccountsRoot(t testing.TB, keys ...*manifest.Key) *Root {
	store, openErr := store.Open("", store.Options{FS: vfs.NewMem()})
	dataSchema, parseErr := catalog.ParsePublic([]byte(socialschema.JSON))
	if err := errors.Join(openErr, parseErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	batch := store.NewBatch()
	for _, key := range keys {
		account := &write.Account{Owner: key.Account, Keys: []write.PublicKey{key.PublicKey()}, Suspended: strings.HasPrefix(key.Account, "sue")}
		if strings.HasSuffix(key.Account, "rex") {
			account.Keys, account.RecoveryKey = []write.PublicKey{manifest.GenerateKey("rex").PublicKey()}, new(key.PublicKey())
		}
		document := account.Encode(dataSchema)
		batch.Tree(schema.AccountsName, trie.Plain).Put(document.Key, trie.NewValue(document.Body))
	}
	snapshot, err := batch.Commit()
	if err != nil {
		t.Fatal(err)
	}
	return &Root{Snapshot: snapshot, Schema: dataSchema}
}

func startIntake(t *testing.T) *intake {
	i := newIntake(certificate.ClusterID{}, 0)
	go i.run(t.Context())
	return i
}

// countingAdmission admits maxStepCount steps.
type countingAdmission struct {
	stepCount, maxStepCount int
	isHeld                  bool
}

func (a *countingAdmission) Acquire() error {
	if a.isHeld {
		return nil
	}
	if a.stepCount == a.maxStepCount {
		return refuseAsOverloaded()
	}
	a.stepCount, a.isHeld = a.stepCount+1, true
	return nil
}

func (a *countingAdmission) Release() { a.isHeld = false }

func holdWrites(i *intake, root *Root, encoded [][]byte) ([]write.ResultKey, []*pendingWrite, error) {
	return i.hold(func() *Root { return root }, encoded, &countingAdmission{maxStepCount: math.MaxInt})
}

func TestEachChunkOfWritesWithUnknownKeysNeedsAdmission(t *testing.T) {
	const chunkCount = 5
	data, root := signWrite(t, manifest.GenerateKey("new")).Bytes, newAccountsRoot(t, manifest.GenerateKey("ann"))
	encoded := slices.Repeat([][]byte{data}, chunkCount*(decodingChunkBytes/len(data)+1))
	i := startIntake(t)
	i.unauthorized = rate.NewLimiter(0, 0)
	for maxStepCount := range chunkCount + 1 {
		admission := &countingAdmission{maxStepCount: maxStepCount}
		_, _, err := i.hold(func() *Root { return root }, encoded, admission)
		if (err == nil) != (maxStepCount == chunkCount) || admission.isHeld {
			t.Errorf("%d chunks with admission for %d: the error is %v and isHeld is %t", chunkCount, maxStepCount, err, admission.isHeld)
		}
	}
}

func requireRefusalCode(t *testing.T, err error, expected api.Code) {
	t.Helper()
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); !isRefusal || refusal.Code != expected {
		t.Fatalf("the error is %v, expected %s", err, expected)
	}
}

func TestBlockReusesOnlyTheExactBytesOfAHeldWrite(t *testing.T) {
	i, root := startIntake(t), newAccountsRoot(t, manifest.GenerateKey("ann"))
	own, foreign := signWrite(t, manifest.GenerateKey("ann")).Bytes, signWrite(t, manifest.GenerateKey("bob")).Bytes
	_, held, err := holdWrites(i, root, [][]byte{own})
	if err != nil {
		t.Fatal(err)
	}
	otherContent, otherSignature := slices.Clone(own), slices.Clone(own)
	otherContent[2]++
	otherSignature[len(own)-20]++
	writes := i.verifyBlock([][]byte{otherContent, own, nil, foreign, otherSignature})
	if expected, _ := write.Parse(own); writes[0] != nil || !reflect.DeepEqual(writes[1], expected) || writes[2] != nil || writes[3].Account != "bob" || writes[4] != nil {
		t.Errorf("verified writes are %v, expected only the held one and bob's", writes)
	}
	// A verifier of another cluster accepts no signature.
	i.verifier = write.NewVerifier([]byte("other"), 0)
	if writes := i.verifyBlock([][]byte{own, foreign}); writes[0] == nil || writes[1] != nil {
		t.Errorf("verified writes are %v, expected the held one without a second check", writes)
	}
	i.release(held)
	_, _, err = holdWrites(i, root, [][]byte{own, otherSignature})
	if requireRefusalCode(t, err, api.BadRequest); len(i.verified) != 0 || !strings.Contains(err.Error(), "write 1:") {
		t.Errorf("a bad signature gave error %v and left %d verified writes, expected index 1 and none", err, len(i.verified))
	}
}

func TestHedgeReusesOnlyTheExactBytesOfAHeldWrite(t *testing.T) {
	ann := manifest.GenerateKey("ann")
	i, root, own := newIntake(certificate.ClusterID{}, 0), newAccountsRoot(t, ann), signWrite(t, ann).Bytes
	var checkCount atomic.Int64
	i.signatures.verifySignatures = func(writes []*write.Signed) []bool {
		checkCount.Add(int64(len(writes)))
		return i.verifier.VerifySignatures(writes)
	}
	go i.run(t.Context())
	var held []*pendingWrite
	for range 3 {
		_, next, err := holdWrites(i, root, [][]byte{slices.Clone(own)})
		if err != nil || len(next) != 1 || checkCount.Load() != 1 {
			t.Fatalf("the error is %v with %d writes after %d checks, expected none, 1 and 1", err, len(next), checkCount.Load())
		}
		i.release(held)
		held = next
	}
	otherSignature := slices.Clone(own)
	otherSignature[len(own)-20]++
	_, _, err := holdWrites(i, root, [][]byte{own, otherSignature})
	requireRefusalCode(t, err, api.BadRequest)
	if i.release(held); len(i.verified) != 0 || !strings.Contains(err.Error(), "write 1:") {
		t.Errorf("a bad signature gave error %v and left %d verified writes, expected index 1 and none", err, len(i.verified))
	}
}

func TestOnlyUnauthorizedWritesAreRateLimited(t *testing.T) {
	ann, suspended := manifest.GenerateKey("ann"), manifest.GenerateKey("sue")
	i := startIntake(t)
	i.unauthorized = rate.NewLimiter(0, 1)
	var encoded [][]byte
	for _, key := range []*manifest.Key{ann, manifest.GenerateKey("new"), manifest.GenerateKey("new"), manifest.GenerateKey("ann"), suspended, ann} {
		encoded = append(encoded, signWrite(t, key).Bytes)
	}
	keys, admitted, err := holdWrites(i, newAccountsRoot(t, ann, suspended), encoded)
	if err != nil {
		t.Fatal(err)
	}
	content, keyIndexes := (&writeSubmission{pending: admitted}).getContent()
	if !reflect.DeepEqual(content.Writes, [][]byte{encoded[0], encoded[1], encoded[5]}) || !slices.Equal(keyIndexes.Unauthorized, []int{1}) {
		t.Errorf("admitted %d writes of which %v are unauthorized, expected the writes 0, 1 and 5 and [1]", len(admitted), keyIndexes.Unauthorized)
	}
	for index, data := range encoded {
		if signed, _ := write.Parse(data); keys[index] != signed.GetResultKey() {
			t.Errorf("result key %d is %x, expected %x", index, keys[index], signed.GetResultKey())
		}
	}
}

func TestSignedWriteWithMalformedOperationsIsRefused(t *testing.T) {
	ann := manifest.GenerateKey("ann")
	signed := signWrite(t, ann)
	data := signed.Bytes
	data[len(data)-ed25519.SignatureSize-len(signed.Operations[0].Layout)-2] = 0xff // The kind of the condition.
	header, err := write.ParseHeader(data)
	if err != nil {
		t.Fatal(err)
	}
	copy(header.GetSignature(), ed25519.Sign(ann.PrivateKey, header.AppendMessage(nil, make([]byte, 32))))
	_, _, err = holdWrites(startIntake(t), newAccountsRoot(t, ann), [][]byte{signWrite(t, ann).Bytes, data})
	if requireRefusalCode(t, err, api.BadRequest); !strings.Contains(err.Error(), "write 1: write: malformed") {
		t.Errorf("the error is %v, expected it to name the malformed write 1", err)
	}
}

func TestIntakeMemoryFollowsTheSizeOfARequest(t *testing.T) {
	ann := manifest.GenerateKey("ann")
	root := newAccountsRoot(t, ann)
	for name, test := range map[string]struct {
		key     *manifest.Key
		isValid bool
	}{"invalid signature": {ann, false}, "no account": {manifest.GenerateKey("new"), true}, "account": {ann, true}} {
		operations := slices.Repeat([]write.Operation{{Kind: write.DeleteAccount, Account: &write.Account{Owner: "a"}}}, write.MaxOperationCount)
		var encoded [][]byte
		for expiry := range int64(500) {
			signed, err := write.Sign(&write.Write{Account: test.key.Account, Expiry: expiry, Operations: operations}, make([]byte, 32), test.key.PrivateKey)
			if err != nil {
				t.Fatal(err)
			}
			if encoded = append(encoded, signed.Bytes); !test.isValid {
				signed.GetSignature()[0]++
			}
		}
		var before, after runtime.MemStats
		i := startIntake(t)
		runtime.GC()
		runtime.ReadMemStats(&before)
		_, admitted, err := holdWrites(i, root, encoded)
		runtime.GC()
		runtime.ReadMemStats(&after)
		i.release(admitted)
		usedBytes := int64(after.HeapAlloc) - int64(before.HeapAlloc)
		if !test.isValid {
			usedBytes = int64(after.TotalAlloc - before.TotalAlloc)
		}
		if maxBytes := 4 * int64(len(slices.Concat(encoded...))); (err == nil) != test.isValid || usedBytes > maxBytes {
			t.Errorf("%s: the request has error %v and takes %d bytes, expected at most %d", name, err, usedBytes, maxBytes)
		}
	}
}

func TestOnlyTheRecoveryKeyIsForwardedAsOne(t *testing.T) {
	ann, rex := manifest.GenerateKey("ann"), manifest.GenerateKey("rex")
	encoded := [][]byte{signWrite(t, ann).Bytes, signWrite(t, manifest.GenerateKey("rex")).Bytes, signWrite(t, rex).Bytes}
	_, admitted, err := holdWrites(startIntake(t), newAccountsRoot(t, ann, rex), encoded)
	if err != nil {
		t.Fatal(err)
	}
	if _, indexes := (&writeSubmission{pending: admitted}).getContent(); !slices.Equal(indexes.Unauthorized, []int{1}) || !slices.Equal(indexes.Recovery, []int{2}) {
		t.Errorf("the key indexes are %+v, expected write 1 as unauthorized and write 2 as a recovery", indexes)
	}
}

func TestRecoveryKeyOfASuspendedAccountIsRateLimited(t *testing.T) {
	key, i := manifest.GenerateKey("sue-rex"), startIntake(t)
	i.unauthorized = rate.NewLimiter(0, 1)
	_, admitted, err := holdWrites(i, newAccountsRoot(t, key), slices.Repeat([][]byte{signWrite(t, key).Bytes}, 3))
	if err != nil {
		t.Fatal(err)
	}
	if _, indexes := (&writeSubmission{pending: admitted}).getContent(); len(admitted) != 1 || len(indexes.Unauthorized) != 1 || len(indexes.Recovery) != 0 {
		t.Errorf("admitted %d writes with key indexes %+v, expected 1 unauthorized write", len(admitted), indexes)
	}
}

func TestEachWriteOfARequestIsCheckedAgainstItsOwnAccount(t *testing.T) {
	var stored []*manifest.Key
	var encoded [][]byte
	var expected []keyKind
	for index := range 300 { // These fill several chunks, and the names have several lengths.
		suffix := [...]string{"ann", "rex", "new", "other"}[index%4]
		key, kind := manifest.GenerateKey(fmt.Sprint(index, suffix)), unauthorizedKey
		switch suffix {
		case "ann":
			stored, kind = append(stored, key), signingKey
		case "rex":
			stored, kind = append(stored, key), recoveryKey
		case "other":
			stored = append(stored, manifest.GenerateKey(key.Account))
		}
		encoded, expected = append(encoded, signWrite(t, key).Bytes), append(expected, kind)
	}
	_, admitted, err := holdWrites(startIntake(t), newAccountsRoot(t, stored...), encoded)
	if err != nil || len(admitted) != len(encoded) {
		t.Fatalf("admitted %d writes with error %v, expected %d", len(admitted), err, len(encoded))
	}
	for index, pending := range admitted {
		if pending.keyKind != expected[index] {
			t.Errorf("write %d has key kind %d, expected %d", index, pending.keyKind, expected[index])
		}
	}
}
