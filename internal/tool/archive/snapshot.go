package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	snapshotPrefix = "snapshots/"
	layerPrefix    = "layers/"
	// numberLength is the number of decimal digits of a sequence number or a height in a name.
	numberLength = 20
	// formatVersion increases with each rules version of the state, because an earlier binary would restore trees that it does not maintain.
	formatVersion = 5
)

// ErrEmpty is the error for an archive without a snapshot.
var ErrEmpty = errors.New("the archive has no snapshot")

// layer is one object of a subtree's chain. The first has all its entries, and each later one is a difference from the result before it.
type layer struct {
	Name        string `json:"name"`
	StoredBytes int64  `json:"stored_bytes"`
	ChunkBytes  uint64 `json:"chunk_bytes"`
}

// snapshotIndex is the stored form of a snapshot.
type snapshotIndex struct {
	Version  int        `json:"version"`
	Metadata []byte     `json:"metadata"`
	Manifest []byte     `json:"manifest"`
	Catalog  trie.Value `json:"catalog"`
	// RestoreHeight is that of statesync.ArchiveOffer.
	RestoreHeight uint64 `json:"restore_height"`
	// PreviousDigest is the SHA-256 of the content of the index before this one, or nil.
	PreviousDigest []byte `json:"previous_digest"`
	// Retention is that of the whole archive, while this snapshot is its newest.
	Retention time.Duration `json:"retention_nanoseconds"`
	// Chains has the layers of each subtree of Manifest.
	Chains [][]layer `json:"chains"`
}

// treeSubtree is a subtree of a manifest, with its tree.
type treeSubtree struct {
	transfer.Subtree
	treeName string
	kind     trie.Kind
}

// snapshot is an index whose certificate and manifest are verified.
type snapshot struct {
	snapshotIndex
	sequence uint64
	// digest is the SHA-256 of the content of the index, if that was read from the archive.
	digest   []byte
	metadata *checkpoint.Metadata
	plans    []transfer.Plan
	// subtrees has those of all plans, ordered by tree name and id.
	subtrees []treeSubtree
}

func (s *snapshot) getHeader() *certificate.Header { return &s.metadata.Certificate.Header }

func formatNumber(number uint64) string { return fmt.Sprintf("%0*d", numberLength, number) }

// parseNumber returns the number at the start of name, after prefix, and the rest.
func parseNumber(name, prefix string) (number uint64, rest string, isValid bool) {
	text, hasPrefix := strings.CutPrefix(name, prefix)
	if !hasPrefix || len(text) < numberLength {
		return 0, "", false
	}
	number, err := strconv.ParseUint(text[:numberLength], 10, 64)
	return number, text[numberLength:], err == nil
}

func getSnapshotName(sequence uint64) string { return snapshotPrefix + formatNumber(sequence) }

// listSequences returns the sequence numbers of the snapshots in ascending order, which is also that of their heights.
func (a *Archive) listSequences(ctx context.Context) (sequences []uint64, err error) {
	sizes, err := a.objects.List(ctx, snapshotPrefix)
	for name := range sizes {
		if sequence, rest, isValid := parseNumber(name, snapshotPrefix); isValid && rest == "" {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, err
}

// requireSequences is listSequences with ErrEmpty for none.
func (a *Archive) requireSequences(ctx context.Context) ([]uint64, error) {
	sequences, err := a.listSequences(ctx)
	if err == nil && len(sequences) == 0 {
		err = ErrEmpty
	}
	return sequences, err
}

func (a *Archive) readNewestSnapshot(ctx context.Context) (*snapshot, error) {
	sequences, err := a.requireSequences(ctx)
	if err != nil {
		return nil, err
	}
	return a.readSnapshot(ctx, sequences[len(sequences)-1])
}

func (a *Archive) readSnapshot(ctx context.Context, sequence uint64) (*snapshot, error) {
	name := getSnapshotName(sequence)
	content, err := a.readObject(ctx, name)
	if err != nil {
		return nil, err
	}
	var index snapshotIndex
	if err := json.Unmarshal(content, &index); index.Version > formatVersion {
		return nil, fmt.Errorf("object %s has format version %d, but this binary reads version %d", name, index.Version, formatVersion)
	} else if err != nil {
		return nil, wrapDamage(name, err)
	}
	verified, err := a.verifyIndex(sequence, index)
	if err != nil {
		return nil, fmt.Errorf("object %s is no snapshot of this cluster: %w", name, err)
	}
	if len(index.Chains) != len(verified.subtrees) {
		return nil, wrapDamage(name, fmt.Errorf("it has %d chains, expected %d", len(index.Chains), len(verified.subtrees)))
	}
	verified.digest = computeDigest(content)
	return verified, nil
}

func computeDigest(content []byte) []byte {
	digest := sha256.Sum256(content)
	return digest[:]
}

// verifyIndex checks the certificate and the manifest of index.
func (a *Archive) verifyIndex(sequence uint64, index snapshotIndex) (_ *snapshot, err error) {
	s := &snapshot{snapshotIndex: index, sequence: sequence}
	if s.metadata, err = checkpoint.DecodeMetadata(index.Metadata); err != nil {
		return nil, err
	}
	if err := s.metadata.Verify(a.genesis); err != nil {
		return nil, err
	}
	if s.plans, err = transfer.PlanChunks(s.getHeader().StateRoot, index.Manifest); err != nil {
		return nil, err
	}
	for _, plan := range s.plans {
		for _, subtree := range plan.Subtrees {
			s.subtrees = append(s.subtrees, treeSubtree{subtree, plan.TreeName, plan.Kind})
		}
	}
	return s, nil
}

// readChain returns the entries that chain describes, without checking their hash. visitStored receives each entry whose bytes a layer holds.
func (a *Archive) readChain(ctx context.Context, chain []layer, visitStored func(trie.Leaf)) (entries []trie.Leaf, err error) {
	for _, next := range chain {
		chunk, err := a.readObject(ctx, next.Name)
		if err != nil {
			return nil, err
		}
		if entries, err = transfer.DecodeEntries(chunk, entries, visitStored); err != nil {
			return nil, wrapDamage(next.Name, err)
		}
	}
	return entries, nil
}

func ignoreEntry(trie.Leaf) {}

// importSnapshot verifies s, and writes it to a new store in directory.
func (a *Archive) importSnapshot(ctx context.Context, s *snapshot, directory string) error {
	root := s.getHeader().StateRoot
	requests, err := transfer.ListChunkRequests(root, s.Manifest)
	if err != nil {
		return err
	}
	importer, err := store.NewImporter(directory, store.Options{Schema: state.NewSchemaEntry()}, root, s.Manifest)
	if err != nil {
		return err
	}
	defer importer.Close()
	chainsByPlan, remaining := make([][][]layer, len(s.plans)), s.Chains
	for index, plan := range s.plans {
		chainsByPlan[index], remaining = remaining[:len(plan.Subtrees)], remaining[len(plan.Subtrees):]
	}
	err = runConcurrently(ctx, len(s.plans), func(ctx context.Context, index int) error {
		chunk, err := a.buildChunk(ctx, requests[index], chainsByPlan[index])
		if err != nil {
			return err
		}
		if err = importer.AddChunk(index, chunk); errors.Is(err, store.ErrInvalidChunk) {
			return wrapDamage(getSnapshotName(s.sequence), err)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := importer.Finish(s.Metadata); err != nil {
		return err
	}
	return importer.Close()
}

// buildChunk returns the answer to request, whose subtrees have these chains.
func (a *Archive) buildChunk(ctx context.Context, request []byte, chains [][]layer) ([]byte, error) {
	return transfer.AppendChunk(nil, request, 0, func(string) bool { return true }, func(writer *transfer.ChunkWriter) error {
		for _, chain := range chains {
			entries, err := a.readChain(ctx, chain, ignoreEntry)
			if err != nil {
				return err
			}
			for _, entry := range entries {
				writer.AddEntry(entry.Key, entry.Value)
			}
		}
		return nil
	})
}
