package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/api"
	"github.com/proofjoin/proofjoin/internal/relay"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/trie"
	"github.com/proofjoin/proofjoin/internal/write"
)

const (
	submitTimeout = api.WriteWaitSeconds * time.Second
	// resendInterval is the time after which content is forwarded again to the same leader.
	resendInterval = time.Second
	// nonceInterval is how long a batch of nonces stays open. It limits a replica to one nonce root
	// for each block, whatever its clients send.
	nonceInterval = 100 * time.Millisecond
)

// forwardUntilIncluded forwards content to the leader until nothing of it is missing from the newest
// root or submitTimeout has passed, and returns that root. Forwarding is unreliable and a leader
// may fail, so it is repeated after each leader change and each resendInterval.
//
// isIncluded is called for each new window, and may remove the included parts from content.
// A replica without a leader for a resendInterval refuses, so that the client tries another.
func (r *Replica) forwardUntilIncluded(content *state.Block, isIncluded func(*windowState) (bool, error)) (*Root, error) {
	deadline := time.Now().Add(submitTimeout)
	resendTicker := time.NewTicker(resendInterval)
	defer resendTicker.Stop()
	var forwardedUnder *leadership
	for isResendDue := false; ; {
		current, leader := r.window.current.Load(), r.leadership.Load()
		if current.getNewest() == nil {
			return nil, r.refuseAsUnavailable()
		}
		isDone, err := isIncluded(current)
		if err != nil || isDone || !time.Now().Before(deadline) {
			return current.getNewest(), err
		}
		if isResendDue && !leader.HasLeader {
			return nil, api.Refusef(api.Unavailable, "replica %d knows no leader", r.config.Index)
		}
		if leader.HasLeader && (isResendDue || leader != forwardedUnder) {
			r.network.Send(relay.Message{To: leader.Leader, Channel: relay.ChannelWrites, Bulk: true, Payload: content.Append(nil)})
			forwardedUnder = leader
		}
		isResendDue = false
		select {
		case <-current.replaced:
		case <-leader.replaced:
		case <-resendTicker.C:
			isResendDue = true
		}
	}
}

// SubmitWrites has the encoded writes, which it retains, put in a block. It returns their result keys
// and the newest root, once that decides every admitted write or api.WriteWaitSeconds have passed.
func (r *Replica) SubmitWrites(encoded [][]byte) ([]write.ResultKey, *Root, error) {
	newest := r.GetNewestRoot()
	if newest == nil {
		return nil, nil, r.refuseAsUnavailable()
	}
	start := time.Now()
	writes, err := r.intake.hold(encoded)
	if err != nil {
		return nil, nil, err
	}
	defer r.intake.release(writes)
	keys, pendingKeys := make([]write.ResultKey, len(writes)), make([]write.ResultKey, 0, len(writes))
	content := &state.Block{Writes: make([][]byte, 0, len(writes))}
	for index, signed := range writes {
		keys[index] = signed.GetResultKey()
		isAdmitted, err := r.intake.admit(newest, signed)
		if err != nil {
			return nil, nil, err
		}
		if isAdmitted {
			pendingKeys, content.Writes = append(pendingKeys, keys[index]), append(content.Writes, signed.Bytes)
		}
	}
	root, err := r.forwardUntilIncluded(content, func(current *windowState) (bool, error) {
		// The writes execute in order, so most calls need one lookup.
		for ; len(pendingKeys) > 0; pendingKeys, content.Writes = pendingKeys[1:], content.Writes[1:] {
			if isDecided, err := current.getNewest().isDecided(&pendingKeys[0]); !isDecided {
				return false, err
			}
		}
		return true, nil
	})
	// A request that needed no new block, such as a retry, says nothing about the rate.
	if err == nil && root != newest {
		r.intake.addLatencySample(len(writes)-len(pendingKeys), time.Since(start), r.faults.readClock().Sub(root.Header.Time()))
	}
	return keys, root, err
}

// isDecided reports whether the write with key has a result under r, or can no longer get one.
func (r *Root) isDecided(key *write.ResultKey) (bool, error) {
	if r.Header.Timestamp > key.GetExpiry() {
		return true, nil
	}
	_, isFound, err := r.Snapshot.CopyValue(write.ResultsTree, key[:])
	return isFound, err
}

// nonceBatcher collects the nonces that arrive within one nonceInterval.
type nonceBatcher struct {
	mutex sync.Mutex
	open  *nonceBatch // nil if no nonce waits
}

// nonceBatch holds at most one nonce for each client connection.
type nonceBatch struct {
	nonces [][32]byte
	// The fields below are valid once done is closed.
	done       chan struct{}
	set        *api.NonceSet
	root       *Root
	blockProof []byte
	err        error
}

// ProveNonce returns a certified header that commits to nonce, with the proof of that.
func (r *Replica) ProveNonce(nonce [32]byte) (*api.NonceResponse, error) {
	r.nonces.mutex.Lock()
	batch, isFirst := r.nonces.open, r.nonces.open == nil
	if isFirst {
		batch = &nonceBatch{done: make(chan struct{})}
		r.nonces.open = batch
	}
	batch.nonces = append(batch.nonces, nonce)
	r.nonces.mutex.Unlock()

	if isFirst {
		time.Sleep(nonceInterval)
		r.nonces.mutex.Lock()
		r.nonces.open = nil
		r.nonces.mutex.Unlock()
		batch.err = r.submitNonces(batch)
		close(batch.done)
	}
	<-batch.done
	if batch.err != nil {
		return nil, batch.err
	}
	batchProof, err := batch.set.Prove(nonce)
	return &api.NonceResponse{Certificate: batch.root.EncodedCertificate, BlockProof: batch.blockProof, BatchProof: batchProof}, err
}

func (r *Replica) submitNonces(batch *nonceBatch) error {
	batch.set = api.NewNonceSet(batch.nonces)
	batchRoot := batch.set.Root()
	var checkedHeight uint64
	_, err := r.forwardUntilIncluded(&state.Block{NonceRoots: []trie.Hash{batchRoot}}, func(current *windowState) (bool, error) {
		for _, root := range slices.Backward(current.roots) {
			if root.Header.Height <= checkedHeight {
				break
			}
			if slices.Contains(root.nonceRoots, batchRoot) {
				batch.root = root
				return true, nil
			}
		}
		checkedHeight = current.getNewest().Header.Height
		return false, nil
	})
	if err != nil {
		return err
	}
	if batch.root == nil {
		return api.Refusef(api.Unavailable, "no certified block included the nonce within %s", submitTimeout)
	}
	batch.blockProof, err = api.NewNonceSet(batch.root.nonceRoots).Prove(batchRoot)
	return err
}
