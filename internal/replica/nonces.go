package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// nonceTimeout lets an exchange succeed for as long as roots are within the default freshness bound.
	nonceTimeout = 8 * time.Second
	// nonceInterval is the least time between two batches of nonces. It limits a replica to one nonce root
	// for each block, whatever its clients send.
	nonceInterval = 100 * time.Millisecond
)

// nonceBatcher collects the nonces that arrive within one nonceInterval.
type nonceBatcher struct {
	mutex sync.Mutex
	open  *nonceBatch // nil if no nonce waits
	// nextClose is the earliest time at which the open batch closes.
	nextClose time.Time
}

// nonceBatch holds at most one nonce for each client connection.
type nonceBatch struct {
	nonces [][32]byte
	// checkedHeight is the newest height that isFinished has searched.
	checkedHeight uint64
	// The fields below are valid once done is closed.
	done       chan struct{}
	set        *api.NonceSet
	root       *Root
	blockProof []byte
	err        error
}

// ProveNonce returns a certified header that commits to nonce, with the proof of that.
func (r *Replica) ProveNonce(nonce [32]byte, admission Admission) (*api.NonceResponse, error) {
	admission.Release()
	r.nonces.mutex.Lock()
	batch, isFirst := r.nonces.open, r.nonces.open == nil
	if isFirst {
		batch = &nonceBatch{done: make(chan struct{})}
		r.nonces.open = batch
	}
	batch.nonces = append(batch.nonces, nonce)
	delay := time.Until(r.nonces.nextClose)
	r.nonces.mutex.Unlock()

	if isFirst {
		time.Sleep(delay)
		r.nonces.mutex.Lock()
		r.nonces.open, r.nonces.nextClose = nil, time.Now().Add(nonceInterval)
		r.nonces.mutex.Unlock()
		batch.err = r.submitNonces(batch)
		close(batch.done)
	}
	<-batch.done
	if err := admission.Acquire(); err != nil {
		return nil, err
	}
	if batch.err != nil {
		return nil, batch.err
	}
	batchProof, err := batch.set.Prove(nonce)
	return &api.NonceResponse{Certificate: batch.root.EncodedCertificate, BlockProof: batch.blockProof, BatchProof: batchProof}, err
}

func (r *Replica) submitNonces(batch *nonceBatch) error {
	batch.set = api.NewNonceSet(batch.nonces)
	_, err := r.forwardUntilFinished(batch, nonceTimeout, time.Time{}, func() {})
	if err != nil {
		return err
	}
	if batch.root == nil {
		return api.Refusef(api.Unavailable, "no certified block included the nonce within %s", nonceTimeout)
	}
	batch.blockProof, err = api.NewNonceSet(batch.root.nonceRoots).Prove(batch.set.Root())
	return err
}

func (b *nonceBatch) isFinished(current *windowState) (bool, error) {
	batchRoot := b.set.Root()
	for _, root := range slices.Backward(current.roots) {
		if root.Header.Height <= b.checkedHeight {
			break
		}
		if slices.Contains(root.nonceRoots, batchRoot) {
			b.root = root
			return true, nil
		}
	}
	b.checkedHeight = current.getNewest().Header.Height
	return false, nil
}

func (b *nonceBatch) getContent() (*state.Block, flow.KeyIndexes) {
	return &state.Block{NonceRoots: []trie.Hash{b.set.Root()}}, flow.KeyIndexes{}
}

// markRefused does nothing, because a batch has no writes.
func (*nonceBatch) markRefused([]int) {}

// pendingNonceRoots holds the nonce roots that the leader will propose. They never wait for writes.
//
// A client takes the timestamp of the block that holds its nonce as a bound on the time at which it sent
// that nonce. The leader reads its clock before it builds a block, and may be paused in between. So a root
// is held for one call of take, and the next call returns it under a timestamp that was read after its arrival.
type pendingNonceRoots struct {
	mutex         sync.Mutex
	arrived, held []trie.Hash
}

func (p *pendingNonceRoots) add(roots []trie.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.arrived = append(p.arrived, roots[:min(len(roots), state.MaxBlockNonceRootCount-len(p.arrived))]...)
}

func (p *pendingNonceRoots) take() (roots []trie.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	roots, p.held, p.arrived = p.held, p.arrived, nil
	return roots
}
