package api_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

type message interface {
	Append([]byte) []byte
	Decode([]byte) error
}

func listMessages() []message {
	root := api.RootSelector{MinHeight: 300, MinTimestamp: 1 << 50, KnownHeight: 2, Height: 1<<64 - 1, PreferKnown: true, Lease: true}
	list := [][]byte{[]byte("first"), []byte("second")}
	return []message{
		&api.QueryRequest{Root: root, SchemaHash: trie.Hash{1}, Template: []byte("{}"), Arguments: []byte{1}, Cursor: []byte{2}},
		&api.WriteRequest{KnownHeight: 9, Writes: list},
		&api.ResultsRequest{Root: root, Keys: list},
		&api.ResultsRequest{Root: api.RootSelector{KnownHeight: 7}, Keys: list, Waits: true},
		&api.ChangesRequest{Root: root, Request: changes.Request{After: changes.Position{Height: 3, Sequence: 9}, Collections: []string{"a"}, OmitsDocuments: true, Limit: 200}},
		&api.WaitRequest{Timeout: api.MaxWaitTimeout, Template: []byte("{}"), Arguments: []byte{1}, Cursor: []byte{2}, Collections: []string{"a", "b"}},
		&api.PositionsRequest{Root: root, SchemaHash: trie.Hash{1}, Account: "admin"},
		&api.NonceRequest{Nonce: [32]byte{5}},
		&api.EpochsRequest{Epoch: 1000},
		&api.ProofResponse{Certificate: []byte("certificate"), Proof: []byte("proof")},
		&api.NonceResponse{Certificate: []byte{1}, BlockProof: []byte{2}, BatchProof: []byte{3}},
		&api.EpochsResponse{Transitions: list},
		&api.Refusal{Code: api.Lagging, Message: "behind"},
	}
}

func newEmpty(example message) message {
	return reflect.New(reflect.TypeOf(example).Elem()).Interface().(message)
}

func TestMessagesRoundTripAndRefuseOtherVersions(t *testing.T) {
	for _, expected := range listMessages() {
		data, actual := expected.Append(nil), newEmpty(expected)
		if err := actual.Decode(data); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
		if err := actual.Decode(data[:2]); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("truncated %T: error is %v", expected, err)
		}
		data[0]++
		if err := actual.Decode(data); !errors.Is(err, api.ErrUnknownVersion) {
			t.Errorf("%T of the next version: error is %v", expected, err)
		}
	}
}

func TestLimitsOfListsAndMessages(t *testing.T) {
	for count, isValid := range map[int]bool{api.MaxWriteCount: true, api.MaxWriteCount + 1: false} {
		request := api.WriteRequest{Writes: make([][]byte, count)}
		if err := request.Decode(request.Append(nil)); (err == nil) != isValid {
			t.Errorf("%d writes: error is %v", count, err)
		}
	}
	refusal := api.Refusef(api.BadRequest, "%s", strings.Repeat("x", 2*api.MaxMessageBytes))
	if err := refusal.Decode(refusal.Append(nil)); err != nil || len(refusal.Message) != api.MaxMessageBytes {
		t.Errorf("long refusal has %d bytes and error %v, expected it to be truncated", len(refusal.Message), err)
	}
}

// Each decoder accepts exactly one encoding of a message.
func FuzzDecode(f *testing.F) {
	for _, seed := range listMessages() {
		f.Add(seed.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, example := range listMessages() {
			if decoded := newEmpty(example); decoded.Decode(data) == nil && !bytes.Equal(decoded.Append(nil), data) {
				t.Errorf("%T accepts %x, but encodes it as %x", decoded, data, decoded.Append(nil))
			}
		}
	})
}

func TestNonceVerifiesOnlyAsAMemberOfAMemberBatch(t *testing.T) {
	nonce, absent := [32]byte{1}, [32]byte{2}
	batch, otherBatch := api.NewNonceSet([][32]byte{nonce, {3}, nonce}), api.NewNonceSet([][32]byte{absent})
	block := api.NewNonceSet([][32]byte{batch.Root(), {4}})
	verify := func(batch *api.NonceSet, nonce [32]byte, root trie.Hash) error {
		batchProof, batchErr := batch.Prove(nonce)
		blockProof, blockErr := block.Prove(batch.Root())
		if err := errors.Join(batchErr, blockErr); err != nil {
			t.Fatal(err)
		}
		return trust.VerifyNonce(nonce, batchProof, blockProof, root)
	}
	if err := verify(batch, nonce, block.Root()); err != nil {
		t.Error(err)
	}
	for name, err := range map[string]error{
		"absent nonce": verify(batch, absent, block.Root()),
		"absent batch": verify(otherBatch, absent, block.Root()),
		"other block":  verify(batch, nonce, api.NewNonceSet(nil).Root()),
	} {
		if !errors.Is(err, trie.ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected an invalid proof", name, err)
		}
	}
}

func TestPageOfTransitionsIsLimitedByCountAndBytes(t *testing.T) {
	for transitionBytes, expected := range map[int]int{1 << 10: api.MaxTransitionCount, 16 << 10: 16, 1 << 20: 1} {
		transitions := slices.Repeat([][]byte{make([]byte, transitionBytes)}, 100)
		if count := len(api.LimitTransitions(transitions)); count != expected {
			t.Errorf("a page has %d transitions of %d bytes, expected %d", count, transitionBytes, expected)
		}
	}
}
