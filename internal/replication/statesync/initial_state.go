package statesync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// InitialHeight selects, in a request, the state that the cluster was created or restored with. That has no
// certificate, and the first one may need the receiver's signature, so a digest in the receiver's roster verifies it.
const InitialHeight = math.MaxUint64

// retainInitialOffer returns the offer of the initial state by a random peer, and that peer.
func (f *Fetcher) retainInitialOffer(ctx context.Context, peers []uint32) (*offer, []uint32, error) {
	if f.Roster == nil || f.Roster.GetInitialStateDigest() == nil || len(peers) == 0 {
		return nil, nil, errors.New("the initial state cannot be fetched")
	}
	source := peers[rand.IntN(len(peers))]
	_, responses, err := f.callAll(ctx, []uint32{source}, encodeRequest(requestOffer, InitialHeight, nil), heightTimeout, 0)
	if err != nil {
		return nil, nil, err
	}
	offered, err := verifyInitialOffer(responses[0], f.Roster)
	if err != nil {
		return nil, nil, err
	}
	// This also verifies the transitions, and shows that the voters have the whole log.
	return offered, []uint32{source}, f.confirmPosition(ctx, offered.metadata, peers)
}

// verifyInitialOffer is verifyOffer for an offer without a certificate, in which the root precedes the manifest.
func verifyInitialOffer(data []byte, roster *membership.Roster) (*offer, error) {
	metadata, rest, err := splitOffer(data)
	if err != nil {
		return nil, err
	}
	if len(rest) < trie.HashBytes {
		return nil, fmt.Errorf("initial state offer has a root of %d bytes, expected %d", len(rest), trie.HashBytes)
	}
	root := trie.Hash(rest[:trie.HashBytes])
	ends := slices.DeleteFunc(roster.ListEpochEnds(), func(end membership.EpochEnd) bool {
		return uint64(end.ChangeIndex) >= metadata.Position.Membership.ChangeCount
	})
	if !bytes.Equal(checkpoint.HashInitialState(metadata.Position, root), roster.GetInitialStateDigest()) ||
		metadata.Certificate != nil || metadata.HeaderHash != (certificate.Hash{}) || len(metadata.Transitions) != len(ends) {
		return nil, fmt.Errorf("the offer of root %x is not the initial state of %s", root, membership.RosterFileName)
	}
	return newOffer(metadata, root, rest[trie.HashBytes:])
}
