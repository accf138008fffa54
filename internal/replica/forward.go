package replica

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// The first byte of a message of relay.ChannelWrites.
const (
	// kindRequest goes to the leader. It has a request id of 8 bytes, 1 if the sender's gate is limiting or else 0, the milliseconds until the call's deadline or 0,
	// the number and the indexes of the unauthorized writes as uvarints, the same for the writes of recovery keys, and a state.Block.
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
	id         uint64
	writes     [][]byte
	keyIndexes flow.KeyIndexes
	// deadline is that of the client's call, or zero.
	deadline time.Time
	// isLimited is flow.Origin.IsLimited.
	isLimited bool
	// hasRefusals is signaled when refusedIndexes, which forwardedRequests.mutex guards, has grown.
	hasRefusals    chan struct{}
	refusedIndexes []int
}

// open returns a request that the caller must close. Its id is random, so that it differs from those
// before a restart.
func (f *forwardedRequests) open(writes [][]byte, keyIndexes flow.KeyIndexes) *forwardedRequest {
	request := &forwardedRequest{id: rand.Uint64(), writes: writes, keyIndexes: keyIndexes, hasRefusals: make(chan struct{}, 1)}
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
			// An unauthorized write must not start a limit for the account that it names.
			if _, isUnauthorized := slices.BinarySearch(request.keyIndexes.Unauthorized, index); !isUnauthorized || !isAccountOnly {
				gate.AddRefusal(now, request.writes[index], isAccountOnly)
			}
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
	r.network.Send(relay.Message{To: leader, Channel: relay.ChannelWrites, Bulk: true, Payload: request.encode(content)})
}

// encode returns a message of kindRequest. content holds the writes of f.
func (f *forwardedRequest) encode(content *state.Block) []byte {
	payload := binary.BigEndian.AppendUint64([]byte{kindRequest}, f.id)
	var limitedFlag byte
	if f.isLimited {
		limitedFlag = 1
	}
	payload = append(payload, limitedFlag)
	var timeoutMilliseconds int64
	if !f.deadline.IsZero() {
		timeoutMilliseconds = max(time.Until(f.deadline).Milliseconds(), 1)
	}
	payload = binary.AppendUvarint(payload, uint64(timeoutMilliseconds))
	for _, indexes := range [][]int{f.keyIndexes.Unauthorized, f.keyIndexes.Recovery} {
		payload = binary.AppendUvarint(payload, uint64(len(indexes)))
		for _, index := range indexes {
			payload = binary.AppendUvarint(payload, uint64(index))
		}
	}
	return content.Append(payload)
}

// readForwardedRequest reads the content of a message of kindRequest. The results are valid unless reader has failed.
func readForwardedRequest(reader *codec.Reader) (origin flow.Origin, keyIndexes flow.KeyIndexes, content *state.Block) {
	origin.RequestID = reader.ReadUint64()
	origin.IsLimited = reader.ReadCount("flag of a limiting gate", 1) == 1
	if milliseconds := reader.ReadCount("timeout", int(api.MaxCallTimeout.Milliseconds())); milliseconds > 0 {
		origin.Deadline = time.Now().Add(time.Duration(milliseconds) * time.Millisecond)
	}
	maxIndex := -1
	for _, indexes := range []*[]int{&keyIndexes.Unauthorized, &keyIndexes.Recovery} {
		for range reader.ReadCount("number of write indexes", min(state.MaxBlockWriteCount, reader.Remaining())) {
			index := reader.ReadCount("write index", state.MaxBlockWriteCount)
			*indexes, maxIndex = append(*indexes, index), max(maxIndex, index)
		}
	}
	content, err := state.ParseBlock(reader.ReadBytes(reader.Remaining()))
	if err != nil {
		reader.Failf("%v", err)
	} else if maxIndex >= len(content.Writes) {
		reader.Failf("write index is %d, expected less than %d", maxIndex, len(content.Writes))
	}
	return origin, keyIndexes, content
}

// receiveForwarded handles relay.ChannelWrites.
func (r *Replica) receiveForwarded(message relay.Message) {
	reader := codec.NewReader(message.Payload)
	switch reader.ReadCount("message kind", kindRefusal) {
	case kindRefusal:
		if message.IsFromNonVoter {
			return // Only a leader refuses writes.
		}
		r.forwarded.addRefusals(&reader, &r.gate)
	case kindRequest:
		origin, keyIndexes, content := readForwardedRequest(&reader)
		origin.Replica = message.From
		if reader.Err() == nil && r.isLeader(r.leadership.Load().Status) {
			r.nonceRoots.add(content.NonceRoots)
			r.sendRefusals(r.queue.Add(time.Now(), origin, r.allowances.assignToWrites(content.Writes), keyIndexes))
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
