package statesync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const testHeight = 7

// fixedSource serves one checkpoint, whatever height is requested.
type fixedSource struct{ Checkpoint }

func (s fixedSource) GetCertifiedHeight() (uint64, error) { return testHeight, nil }

func (s fixedSource) IsLeader() bool { return false }

func (s fixedSource) RetainCheckpoint(context.Context, uint64) (Checkpoint, error) {
	return s.Checkpoint, nil
}

func (s fixedSource) FindPosition(uint64) (consensus.Position, error) {
	return s.Metadata.Position, nil
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newGenesis(t testing.TB, voters *certificatetest.Voters) *checkpoint.Chain {
	roster := &membership.Roster{Genesis: membership.Configuration{Quorum: voters.Set.Quorum()}}
	for _, signer := range voters.Set.Signers() {
		roster.Genesis.Members = append(roster.Genesis.Members, membership.Member{
			Index: signer.Replica, Role: membership.Voter, Identity: membership.Identity{SigningKey: signer.PublicKey, Proof: signer.Proof},
		})
	}
	genesis, err := checkpoint.NewChain(roster)
	requireNoError(t, err)
	return genesis
}

// newSource returns a state of several trees, and so of several chunks, whose entries all hold value.
func newSource(t testing.TB, voters *certificatetest.Voters, height uint64, value string, signerPositions ...int) fixedSource {
	return newSourceOfTrees(t, voters, 5, height, value, signerPositions...)
}

func newSourceOfTrees(t testing.TB, voters *certificatetest.Voters, treeCount int, height uint64, value string, signerPositions ...int) fixedSource {
	store, err := store.Open("", store.Options{FS: vfs.NewMem()})
	requireNoError(t, err)
	t.Cleanup(func() { store.Close() })
	batch := store.NewBatch()
	for number := range 200 {
		batch.Tree(fmt.Sprint("tree", number%treeCount), trie.Counted).Put(fmt.Appendf(nil, "%04d", number), trie.NewValue([]byte(value)))
	}
	snapshot, err := batch.Commit()
	requireNoError(t, err)
	requireNoError(t, store.Checkpoint(snapshot, nil))
	view, err := store.OpenView()
	requireNoError(t, err)
	position, err := consensus.NewGenesisPosition(consensus.Genesis{Voters: []uint32{0, 1, 2, 3}, Height: height, Timestamp: 1})
	requireNoError(t, err)
	header := certificate.Header{Height: height, Timestamp: 1, StateRoot: snapshot.Root(), NextSignerSetHash: voters.Set.Hash()}
	return fixedSource{Checkpoint{view, &checkpoint.Metadata{Position: position, HeaderHash: header.Hash(), Certificate: voters.Certify(header, signerPositions...)}}}
}

type peerFunction func(request []byte) ([]byte, error)

func serveFrom(source Source) peerFunction {
	return func(request []byte) ([]byte, error) { return Serve(context.Background(), source, request) }
}

// servePosition returns a voter that has the log of source and no state.
func servePosition(source Source) peerFunction {
	return func(request []byte) ([]byte, error) {
		if request[0] != requestPosition {
			return nil, errors.New("the replica has no state")
		}
		return serveFrom(source)(request)
	}
}

// alterChunks returns a peer that is honest until it passes a chunk through alter.
func alterChunks(source Source, alter func(request, chunk []byte) ([]byte, error)) peerFunction {
	return func(request []byte) ([]byte, error) {
		response, err := serveFrom(source)(request)
		if err != nil || request[0] != requestChunk {
			return response, err
		}
		return alter(request, response)
	}
}

// fetchInto syncs from peers, whose indexes count from 0.
func fetchInto(t *testing.T, directory string, genesis *checkpoint.Chain, peers ...peerFunction) (Result, error) {
	fetcher := &Fetcher{
		Genesis: genesis, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int, int) {},
		Call: func(_ context.Context, peer uint32, request []byte) ([]byte, error) { return peers[peer](request) },
	}
	return fetcher.Fetch(t.Context(), directory, []uint32{0, 1, 2, 3, 4, 5}[:len(peers)])
}

// fetchRoot syncs from peers and returns the root of the resulting store.
func fetchRoot(t *testing.T, genesis *checkpoint.Chain, peers ...peerFunction) (trie.Hash, error) {
	directory := filepath.Join(t.TempDir(), "state")
	if _, err := fetchInto(t, directory, genesis, peers...); err != nil {
		return trie.Hash{}, err
	}
	store, err := store.Open(directory, store.Options{})
	requireNoError(t, err)
	defer store.Close()
	view, err := store.OpenView()
	requireNoError(t, err)
	return view.Root(), view.Verify(t.Context())
}

func TestFetchAcceptsOnlyTheCertifiedState(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	genesis, honest, other := newGenesis(t, voters), newSource(t, voters, testHeight, "right"), newSource(t, voters, testHeight-1, "wrong")
	movedPosition, withoutCertificate := *honest.Metadata, *honest.Metadata
	movedPosition.Position.Timestamp++
	withoutCertificate.Certificate = nil
	for name, liar := range map[string]peerFunction{
		"too few signers":           serveFrom(newSource(t, voters, testHeight, "wrong", 0, 1)),
		"another certified height":  serveFrom(other),
		"another state":             serveFrom(fixedSource{Checkpoint{other.View, honest.Metadata}}),
		"position of another block": serveFrom(fixedSource{Checkpoint{honest.View, &movedPosition}}),
		"no certificate":            serveFrom(fixedSource{Checkpoint{honest.View, &withoutCertificate}}),
		"chunks of another height":  alterChunks(honest, func(request, _ []byte) ([]byte, error) { return serveFrom(other)(request) }),
		"altered chunks": alterChunks(honest, func(_, chunk []byte) ([]byte, error) {
			return bytes.Replace(chunk, []byte("right"), []byte("wrong"), 1), nil
		}),
		"truncated chunks":             alterChunks(honest, func(_, chunk []byte) ([]byte, error) { return chunk[:len(chunk)/2], nil }),
		"endless chunks":               alterChunks(honest, func(_, chunk []byte) ([]byte, error) { return bytes.Repeat(chunk, 1000), nil }),
		"failure after the offer":      alterChunks(honest, func(_, _ []byte) ([]byte, error) { return nil, errors.New("connection reset") }),
		"empty answers to all of them": func([]byte) ([]byte, error) { return nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The other peers only confirm the position, so that nothing but the lie can fail the sync.
			if _, err := fetchRoot(t, genesis, liar, servePosition(honest), servePosition(honest)); !errors.Is(err, ErrNoSource) {
				t.Errorf("sync from the liar alone returned %v, expected ErrNoSource", err)
			}
			if root, err := fetchRoot(t, genesis, liar, serveFrom(honest), serveFrom(honest)); err != nil || root != honest.View.Root() {
				t.Errorf("sync beside two honest peers gave root %x (%v), expected %x", root, err, honest.View.Root())
			}
		})
	}
}

func TestFetchAcceptsOnlyAConfirmedPosition(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	genesis, honest := newGenesis(t, voters), newSource(t, voters, testHeight, "right")
	unreachable := func([]byte) ([]byte, error) { return nil, errors.New("connection refused") }
	for name, alter := range map[string]func(*consensus.Position){
		"index":        func(p *consensus.Position) { p.Index += 5 },
		"term":         func(p *consensus.Position) { p.Term, p.CommitTerm = 9, 9 },
		"change count": func(p *consensus.Position) { p.Membership.ChangeCount++ },
		"role":         func(p *consensus.Position) { p.Membership.Members[3].Role = consensus.RoleNone },
		"incarnation":  func(p *consensus.Position) { p.Membership.Members[3].Incarnation++ },
	} {
		t.Run(name, func(t *testing.T) {
			forged, err := checkpoint.DecodeMetadata(honest.Metadata.Encode())
			requireNoError(t, err)
			alter(&forged.Position)
			liar := serveFrom(fixedSource{Checkpoint{honest.View, forged}})
			// One voter and two non-voters lie.
			if _, err := fetchInto(t, t.TempDir(), genesis, liar, servePosition(honest), servePosition(honest), unreachable, liar, liar); !errors.Is(err, ErrNoSource) {
				t.Errorf("sync from the liars returned %v, expected ErrNoSource", err)
			}
			result, err := fetchInto(t, t.TempDir(), genesis, liar, serveFrom(honest), serveFrom(honest))
			requireNoError(t, err)
			if !bytes.Equal(result.Metadata.Encode(), honest.Metadata.Encode()) {
				t.Errorf("position is %+v, expected %+v", result.Metadata.Position, honest.Metadata.Position)
			}
		})
	}
}

func TestFetchRetriesAFailedChunk(t *testing.T) {
	voters := certificatetest.NewVoters(t, 0, 4)
	honest := newSource(t, voters, testHeight, "right")
	var hasFailed atomic.Bool
	root, err := fetchRoot(t, newGenesis(t, voters), alterChunks(honest, func(_, chunk []byte) ([]byte, error) {
		if !hasFailed.Swap(true) {
			return nil, errors.New("connection reset")
		}
		return chunk, nil
	}), servePosition(honest))
	if err != nil || root != honest.View.Root() {
		t.Errorf("root is %x (%v), expected %x", root, err, honest.View.Root())
	}
}

func FuzzBackup(f *testing.F) {
	voters := certificatetest.NewVoters(f, 0, 4)
	genesis, source := newGenesis(f, voters), newSource(f, voters, testHeight, "value")
	var backup bytes.Buffer
	requireNoError(f, WriteBackup(&backup, source.Checkpoint, func() error { return nil }))
	f.Add(backup.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		reader, err := NewBackupReader(bytes.NewReader(data), genesis)
		if err != nil && slices.Equal(data, backup.Bytes()) {
			t.Fatalf("the valid backup was refused: %v", err)
		}
		if err == nil && reader.GetMetadata().Certificate.Header != source.Metadata.Certificate.Header {
			t.Errorf("accepted the header %+v, which no quorum signed", reader.GetMetadata().Certificate.Header)
		}
	})
}

func FuzzServe(f *testing.F) {
	source := newSource(f, certificatetest.NewVoters(f, 0, 4), testHeight, "value")
	f.Add(encodeRequest(requestOffer, testHeight, nil))
	f.Add(encodeRequest(requestChunk, testHeight, []byte("\x01\x05tree0")))
	f.Fuzz(func(t *testing.T, request []byte) {
		if response, err := Serve(t.Context(), source, request); err == nil && (request[0] > requestPosition || len(response) > 1<<20) {
			t.Errorf("request %x was answered with %d bytes", request, len(response))
		}
	})
}
