package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/certifier"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// transitionPollInterval is the time between two requests to peers for a missed transition.
const transitionPollInterval = 200 * time.Millisecond

// getNextSigners returns the set that signs the header after a block with change, which may be nil.
func (p *pipeline) getNextSigners(change *consensus.Change) (*certificate.SignerSet, error) {
	signers := p.chain.GetSigners()
	if change == nil {
		return signers, nil
	}
	if change.Sequence == 0 || change.Sequence > uint64(len(p.changes)) || *change != p.getConsensusChange(change.Sequence) {
		// Only a faulty leader commits this. It can disturb the ordering, but gains no signer.
		p.replica.logger.Error("ignored a membership change that the admin did not request", "change", *change)
		return signers, nil
	}
	next, err := p.replica.roster.Load().Genesis.Apply(p.changes[:change.Sequence])
	if err != nil {
		return nil, err
	}
	member := next.Members[change.Replica]
	p.replica.logger.Info("membership changed", "member", member.Index, "role", member.Role)
	if _, wasSigner := signers.FindPosition(member.Index); wasSigner == (member.Role == membership.Voter) {
		return signers, nil
	}
	return signers.NewSuccessor(next.Quorum, next.ListSigners())
}

// finishEpoch waits for the certificate of root, the last header of its epoch. No client can verify
// a later header without it, and it exists only while the old voters can still sign. So execution
// continues only once the roster's file holds the transition: a voter that has signed a later header
// could not sign this one again after a crash. A replay from an earlier checkpoint takes it from there.
func (p *pipeline) finishEpoch(ctx context.Context, root *Root, nextSigners *certificate.SignerSet) error {
	p.certifier.Executed(root.Header, nextSigners, false) // The block of a change holds no nonces.
	p.node.SetAwaitsCertificate(true)
	defer p.node.SetAwaitsCertificate(false)
	if recovered := p.certificates.findRecovered(&root.Header); recovered != nil {
		return p.storeTransition(ctx, root, certificate.NewTransition(recovered, nextSigners))
	}
	// The requests run beside this loop, so that a silent peer delays neither the others nor the certificate.
	var fetches sync.WaitGroup
	defer fetches.Wait()
	fetchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	fetched, epoch := make(chan *certificate.Transition, 1), root.Header.Epoch
	fetched <- p.replica.findTransition(epoch)
	for ticks := time.Tick(transitionPollInterval); ; {
		var transition *certificate.Transition
		select {
		case verified := <-p.publisher.lastCertificate:
			if verified.Header.Height == root.Header.Height {
				transition = certificate.NewTransition(verified, nextSigners)
			}
		case <-ticks:
			fetches.Go(func() { sendUnlessDone(fetchContext, fetched, p.replica.fetchTransition(fetchContext, epoch)) })
		case transition = <-fetched:
		case <-ctx.Done():
			return ctx.Err()
		}
		if transition == nil {
			continue
		}
		if _, err := p.chain.Extend(transition); err != nil {
			p.replica.logger.Warn("ignored an invalid transition", "error", err)
			continue
		}
		return p.storeTransition(ctx, root, transition)
	}
}

// storeTransition ends the epoch of root with transition.
func (p *pipeline) storeTransition(ctx context.Context, root *Root, transition *certificate.Transition) error {
	if transition.Certificate.Header != root.Header {
		return fmt.Errorf("%w: epoch %d ends with another header than this replica's at height %d", certifier.ErrDiverged, root.Header.Epoch, root.Header.Height)
	}
	chain, err := p.chain.Extend(transition)
	if err != nil {
		return err
	}
	p.chain, root.chain = chain, chain
	root = root.withCertificate(transition.Certificate)
	p.latest.Store(root)
	p.publisher.addCertified(root)
	p.replica.faults.delayTransition(ctx)
	defer p.checkpointer.requestCheckpoint() // A restart then offers a state of the new epoch.
	return p.updateRoster()
}

// findTransition returns the transition that ends epoch if the roster has it, and otherwise nil.
func (r *Replica) findTransition(epoch uint64) *certificate.Transition {
	roster := r.roster.Load()
	if epoch >= uint64(len(roster.EpochCertificates)) {
		return nil
	}
	transitions, err := roster.ListTransitions()
	if err != nil {
		return nil
	}
	return transitions[epoch]
}

// fetchTransition returns the transition that ends epoch, from the roster or a random peer. It returns nil on failure.
func (r *Replica) fetchTransition(ctx context.Context, epoch uint64) *certificate.Transition {
	if transition := r.findTransition(epoch); transition != nil {
		return transition
	}
	transition, _ := certificate.DecodeTransition(r.callRandomPeer(ctx, relay.ChannelCertifier, binary.BigEndian.AppendUint64(nil, epoch))) // It is nil after an error.
	return transition
}

// serveTransition answers fetchTransition.
func (r *Replica) serveTransition(_ context.Context, _ uint32, request []byte) ([]byte, error) {
	if len(request) != 8 {
		return nil, fmt.Errorf("transition request has %d bytes, expected 8", len(request))
	}
	epoch := binary.BigEndian.Uint64(request)
	if transition := r.findTransition(epoch); transition != nil {
		return transition.Append(nil), nil
	}
	transitions, err := r.ListTransitions(epoch)
	if err != nil || len(transitions) == 0 {
		return nil, errors.Join(errors.New("the transition is not known"), err)
	}
	return transitions[0], nil
}

// ListTransitions returns the first encoded transitions that lead from epoch to later epochs.
func (r *Replica) ListTransitions(epoch uint64) ([][]byte, error) {
	p := r.pipeline.Load()
	if p == nil {
		return nil, r.refuseAsUnavailable()
	}
	chain := p.initialChain
	if latest := p.latest.Load(); latest != nil {
		chain = latest.chain
	}
	transitions := chain.ListTransitions(epoch)
	encoded := make([][]byte, min(len(transitions), api.MaxTransitionCount))
	for index := range encoded {
		encoded[index] = transitions[index].Append(nil)
	}
	return encoded, nil
}

// FindPosition implements statesync.Source.
func (r *Replica) FindPosition(height uint64) (consensus.Position, error) {
	node := r.node.Load()
	if node == nil {
		return consensus.Position{}, r.refuseAsUnavailable()
	}
	return node.FindPosition(height)
}
