package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func signWrite(t *testing.T, key *manifest.Key) *write.Signed {
	t.Helper()
	signed, err := write.Sign(&write.Write{
		Account: key.Account, Expiry: 1, Operations: []write.Operation{{Kind: write.Delete, Collection: "profiles", Key: []byte("a\x00")}},
	}, make([]byte, 32), key.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestBlockReusesOnlyTheExactBytesOfAHeldWrite(t *testing.T) {
	i := newIntake(certificate.ClusterID{}, 0)
	go i.run(t.Context())
	own, foreign := signWrite(t, manifest.GenerateKey("ann")).Bytes, signWrite(t, manifest.GenerateKey("bob")).Bytes
	held, err := i.hold([][]byte{own})
	if err != nil {
		t.Fatal(err)
	}
	otherContent, otherSignature := slices.Clone(own), slices.Clone(own)
	otherContent[2]++
	otherSignature[len(own)-20]++
	writes := i.verifyBlock([][]byte{otherContent, own, nil, foreign, otherSignature})
	if writes[0] != nil || writes[1] != held[0] || writes[2] != nil || writes[3].Account != "bob" || writes[4] != nil {
		t.Errorf("verified writes are %v, expected only the held one and bob's", writes)
	}
	i.release(held)
	if _, err := i.hold([][]byte{own, otherSignature}); err == nil || i.unverifiedCount.Load() != 0 || len(i.verified) != 0 {
		t.Errorf("a bad signature gave error %v and left %d unverified and %d verified writes, expected a refusal and none", err, i.unverifiedCount.Load(), len(i.verified))
	}
}

func TestIntakeRefusesWritesBeyondItsLimit(t *testing.T) {
	i := newIntake(certificate.ClusterID{}, 0)
	_, err := i.hold(make([][]byte, maxUnverifiedWriteCount+1))
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); !isRefusal || refusal.Code != api.Overloaded {
		t.Errorf("hold returned %v, expected Overloaded", err)
	}
}

func TestOnlyUnauthorizedWritesAreRateLimited(t *testing.T) {
	store, openErr := store.Open("", store.Options{FS: vfs.NewMem()})
	dataSchema, parseErr := schema.Parse([]byte(socialschema.JSON))
	if err := errors.Join(openErr, parseErr); err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	ann, suspended, batch := manifest.GenerateKey("ann"), manifest.GenerateKey("sue"), store.NewBatch()
	for _, key := range []*manifest.Key{ann, suspended} {
		document := (&write.Account{Owner: key.Account, Keys: []write.PublicKey{key.PublicKey()}, Suspended: key == suspended}).Encode(dataSchema)
		batch.Tree(schema.AccountsName, trie.Plain).Put(document.Key, trie.NewValue(document.Body))
	}
	snapshot, err := batch.Commit()
	if err != nil {
		t.Fatal(err)
	}
	i := &intake{unauthorized: rate.NewLimiter(0, 1)}
	var admitted []bool
	for _, key := range []*manifest.Key{ann, manifest.GenerateKey("new"), manifest.GenerateKey("new"), manifest.GenerateKey("ann"), suspended, ann} {
		isAdmitted, err := i.admit(&Root{Snapshot: snapshot, Schema: dataSchema}, signWrite(t, key))
		if err != nil {
			t.Fatal(err)
		}
		admitted = append(admitted, isAdmitted)
	}
	if expected := []bool{true, true, false, false, false, true}; !slices.Equal(admitted, expected) {
		t.Errorf("admitted %v, expected %v", admitted, expected)
	}
}
