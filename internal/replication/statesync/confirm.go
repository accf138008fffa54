package statesync

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
)

// confirmationTimeout allows a voter to be reached, and to read the blocks after its last checkpoint.
const confirmationTimeout = heightTimeout + 5*time.Second

// confirmPosition checks the parts of metadata.Position that no certificate covers: the Raft index, the
// term and the Raft configuration. Voters must report the same from their own logs, and as many of them
// as it takes to certify two states at one height, but at most a majority, which decides the log anyway. It
// replaces CommitTerm, which differs between replicas, by the highest that they report.
//
// Only the signers are certain to have stored the height, and a minority of the voters may be faulty. So
// the rest of a quorum suffices once every other voter has had its time, and none has reported another position.
func (f *Fetcher) confirmPosition(ctx context.Context, metadata *checkpoint.Metadata, peers []uint32) error {
	chain, err := f.Genesis.Extend(metadata.Transitions...)
	if err != nil {
		return err
	}
	signers := chain.GetSigners()
	// The receiver may be one voter of every quorum, and any minority may have lost its logs.
	requiredCount := max(min(2*signers.Quorum()-signers.Len(), signers.Quorum()-1, signers.Len()/2+1), 1)
	voters := slices.DeleteFunc(slices.Clone(peers), func(peer uint32) bool {
		_, isVoter := signers.FindPosition(peer)
		return !isVoter
	})
	rand.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	groupSize := 2*requiredCount + candidateCount

	callContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	positions := make(chan consensus.Position, len(voters))
	request := encodeRequest(requestPosition, metadata.Position.Height, nil)
	for index, voter := range voters {
		go func() {
			// The first group usually suffices, so the others are asked one after another.
			select {
			case <-time.After(time.Duration(index/groupSize) * stragglerDelay):
			case <-callContext.Done():
				positions <- consensus.Position{}
				return
			}
			// After either error the position is zero, and confirms nothing.
			response, _ := f.Call(callContext, voter, request)
			position, _ := consensus.DecodePosition(response)
			positions <- position
		}()
	}
	confirmedCount, commitTerm, isContradicted := 0, uint64(0), false
	for range voters {
		if position := <-positions; position.IsEquivalent(metadata.Position) {
			confirmedCount, commitTerm = confirmedCount+1, max(commitTerm, position.CommitTerm)
		} else if position.Index != 0 {
			isContradicted = true
		}
		if confirmedCount == requiredCount {
			break
		}
	}
	if !isContradicted && ctx.Err() == nil {
		requiredCount = min(requiredCount, signers.Quorum()-(signers.Len()-1)/2)
	}
	if confirmedCount < requiredCount {
		return fmt.Errorf("%d of %d other voters confirm the log position of height %d, expected %d", confirmedCount, len(voters), metadata.Position.Height, requiredCount)
	}
	metadata.Position.CommitTerm = commitTerm
	return nil
}
