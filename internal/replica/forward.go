package replica

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// maxBlockWriteBytes leaves room for the nonce roots and the lengths.
const maxBlockWriteBytes = consensus.MaxPayloadBytes - state.MaxBlockNonceRootCount*trie.HashBytes - (flow.MaxBlockWriteCount+3)*binary.MaxVarintLen32

// The first byte of a message of relay.ChannelWrites.
const (
	// kindRequest goes to the leader. It has a request id of 8 bytes and a state.Block.
	kindRequest = iota
	// kindRefusal answers it only if the leader will not propose a write. For each flow.Refusal, it has the
	// request id, and a uvarint of twice the write's index, plus 1 if the refusal IsAccountOnly.
	kindRefusal
)

// forwardedRequests routes the leader's refusals to the requests that wait for their writes.
type forwardedRequests struct {
	mutex sync.Mutex
	byID  map[uint64]*forwardedRequest
}

type forwardedRequest struct {
	id     uint64
	writes [][]byte
	// hasRefusals is signaled when refusedIndexes, which forwardedRequests.mutex guards, has grown.
	hasRefusals    chan struct{}
	refusedIndexes []int
}

// open returns a request that the caller must close. Its id is random, so that it differs from those
// before a restart.
func (f *forwardedRequests) open(writes [][]byte) *forwardedRequest {
	request := &forwardedRequest{id: rand.Uint64(), writes: writes, hasRefusals: make(chan struct{}, 1)}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.byID[request.id] = request
	return request
}

func (f *forwardedRequests) close(request *forwardedRequest) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.byID, request.id)
}

// takeRefusals returns the indexes that have been refused since the last call.
func (f *forwardedRequests) takeRefusals(request *forwardedRequest) (indexes []int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	indexes, request.refusedIndexes = request.refusedIndexes, nil
	return indexes
}

// addRefusals reads the content of a message of kindRefusal, and gives the refusals to gate.
func (f *forwardedRequests) addRefusals(reader *codec.Reader, gate *flow.Gate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for now := time.Now(); reader.Remaining() > 0 && reader.Err() == nil; {
		request, code := f.byID[reader.ReadUint64()], reader.ReadCount("write index and scope", 2*state.MaxBlockWriteCount)
		switch index, isAccountOnly := code/2, code%2 == 1; {
		case reader.Err() != nil:
		case request == nil && !isAccountOnly:
			// A lagging replica ends its requests at once. Without a limit, it would take the whole overload.
			gate.AddRefusal(now, nil, false)
		case request != nil && index < len(request.writes):
			gate.AddRefusal(now, request.writes[index], isAccountOnly)
			request.refusedIndexes = append(request.refusedIndexes, index)
			select {
			case request.hasRefusals <- struct{}{}:
			default:
			}
		}
	}
}

func (r *Replica) forwardRequest(leader uint32, request *forwardedRequest, content *state.Block) {
	r.metrics.forwardedWrites.Add(float64(len(content.Writes)))
	payload := content.Append(binary.BigEndian.AppendUint64([]byte{kindRequest}, request.id))
	r.network.Send(relay.Message{To: leader, Channel: relay.ChannelWrites, Bulk: true, Payload: payload})
}

// receiveForwarded handles relay.ChannelWrites.
func (r *Replica) receiveForwarded(message relay.Message) {
	reader := codec.NewReader(message.Payload)
	switch reader.ReadCount("message kind", kindRefusal) {
	case kindRefusal:
		r.forwarded.addRefusals(&reader, &r.gate)
	case kindRequest:
		origin := flow.Origin{Replica: message.From, RequestID: reader.ReadUint64()}
		if content, err := state.ParseBlock(reader.ReadBytes(reader.Remaining())); err != nil {
			reader.Failf("%v", err)
		} else if r.isLeader(r.leadership.Load().Status) {
			r.nonceRoots.add(content.NonceRoots)
			r.sendRefusals(r.queue.Add(time.Now(), origin, content.Writes))
		}
	}
	if err := reader.Finish(); err != nil {
		r.logger.Warn("ignored a malformed message about forwarded writes", "peer", message.From, "error", err)
	}
}

// sendRefusals sends one message to each replica that has forwarded a refused write.
func (r *Replica) sendRefusals(refusals []flow.Refusal) {
	if len(refusals) == 0 {
		return
	}
	r.metrics.refusedWrites.Add(float64(len(refusals)))
	var messages []relay.Message
	messageIndexes := make(map[uint32]int)
	for _, refusal := range refusals {
		index, isFound := messageIndexes[refusal.Replica]
		if !isFound {
			index, messageIndexes[refusal.Replica] = len(messages), len(messages)
			messages = append(messages, relay.Message{To: refusal.Replica, Channel: relay.ChannelWrites, Payload: []byte{kindRefusal}})
		}
		payload, code := &messages[index].Payload, 2*uint64(refusal.Index)
		if refusal.IsAccountOnly {
			code++
		}
		*payload = binary.AppendUvarint(binary.BigEndian.AppendUint64(*payload, refusal.RequestID), code)
	}
	r.network.Send(messages...)
}

// buildPayload returns the payload of the next block, or nil if it is empty.
func (r *Replica) buildPayload(targetBytes int) []byte {
	writes, refusals := r.queue.TakeBlock(time.Now(), targetBytes, maxBlockWriteBytes)
	r.sendRefusals(refusals)
	block := &state.Block{RunsJobs: targetBytes > 0 && r.jobPacer.startStep(time.Now()), NonceRoots: r.nonceRoots.take(), Writes: writes}
	r.faults.alterBlock(block)
	if len(block.Writes) == 0 && len(block.NonceRoots) == 0 && !block.RunsJobs {
		return nil
	}
	return block.Append(nil)
}
