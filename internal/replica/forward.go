package replica

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// The first byte of a message of relay.ChannelWrites.
const (
	// kindRequest goes to the leader. It has a request id of 8 bytes and a state.Block.
	kindRequest = iota
	// kindRefusal answers it only if the leader will not propose a write. For each such write, it has the
	// request id and the write's index in the request, as a uvarint.
	kindRefusal
	// kindOverload is a kindRefusal during an overload that no single account causes.
	kindOverload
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

// addRefusals reads the content of a message of kindRefusal, and returns the refused writes of open requests.
func (f *forwardedRequests) addRefusals(reader *codec.Reader) (refused [][]byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for reader.Remaining() > 0 && reader.Err() == nil {
		request, index := f.byID[reader.ReadUint64()], reader.ReadCount("write index", state.MaxBlockWriteCount)
		if request == nil || reader.Err() != nil || index >= len(request.writes) {
			continue
		}
		request.refusedIndexes, refused = append(request.refusedIndexes, index), append(refused, request.writes[index])
		select {
		case request.hasRefusals <- struct{}{}:
		default:
		}
	}
	return refused
}

func (r *Replica) forwardRequest(leader uint32, request *forwardedRequest, content *state.Block) {
	r.metrics.forwardedWrites.Add(float64(len(content.Writes)))
	payload := content.Append(binary.BigEndian.AppendUint64([]byte{kindRequest}, request.id))
	r.network.Send(relay.Message{To: leader, Channel: relay.ChannelWrites, Bulk: true, Payload: payload})
}

// receiveForwarded handles relay.ChannelWrites.
func (r *Replica) receiveForwarded(message relay.Message) {
	reader := codec.NewReader(message.Payload)
	switch kind := reader.ReadCount("message kind", kindOverload); kind {
	case kindRefusal, kindOverload:
		r.intake.recordRefusals(r.forwarded.addRefusals(&reader), kind == kindOverload)
	case kindRequest:
		from := origin{message.From, reader.ReadUint64()}
		if content, err := state.ParseBlock(reader.ReadBytes(reader.Remaining())); err != nil {
			reader.Failf("%v", err)
		} else if r.isLeader(r.leadership.Load().Status) {
			r.sendRefusals(r.pool.add(time.Now(), from, content))
		}
	}
	if err := reader.Finish(); err != nil {
		r.logger.Warn("ignored a malformed message about forwarded writes", "peer", message.From, "error", err)
	}
}

// sendRefusals sends one message to each replica that has forwarded one of refused.
func (r *Replica) sendRefusals(refused []refusedWrite) {
	if len(refused) == 0 {
		return
	}
	r.metrics.refusedWrites.Add(float64(len(refused)))
	kind := byte(kindRefusal)
	if r.pool.isOverloaded() {
		kind = kindOverload
	}
	var messages []relay.Message
	messageIndexes := make(map[uint32]int)
	for _, current := range refused {
		index, isFound := messageIndexes[current.replica]
		if !isFound {
			index, messageIndexes[current.replica] = len(messages), len(messages)
			messages = append(messages, relay.Message{To: current.replica, Channel: relay.ChannelWrites, Payload: []byte{kind}})
		}
		payload := &messages[index].Payload
		*payload = binary.AppendUvarint(binary.BigEndian.AppendUint64(*payload, current.requestID), uint64(current.index))
	}
	r.network.Send(messages...)
}

// buildPayload returns the payload of the next block, or nil if it is empty.
func (r *Replica) buildPayload(targetBytes int) []byte {
	block, refused := r.pool.takeBlock(time.Now(), targetBytes)
	r.sendRefusals(refused)
	r.faults.alterBlock(block)
	if len(block.Writes) == 0 && len(block.NonceRoots) == 0 {
		return nil
	}
	return block.Append(nil)
}
