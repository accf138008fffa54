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
	// flow.Origin.FirstIndex, the number and the indexes of the unauthorized writes as uvarints, the same for the writes of recovery keys, and a state.Block.
	kindRequest = iota
	// kindRefusal answers it only if the leader will not propose a write. For each flow.Refusal, it has the
	// request id, and a uvarint of twice the write's index, plus 1 if the refusal IsAccountOnly.
	kindRefusal
	// kindMarker goes to the leader behind requests, and has a marker of flow.Forwarder in 8 bytes. kindAcknowledgment returns that.
	kindMarker
	kindAcknowledgment
)

// forwarder sends requests to the leader. Its mutex keeps the messages in the order that flow.Forwarder has chosen.
type forwarder struct {
	mutex sync.Mutex
	// leader is that of all requests in window. It is nil before the first.
	leader *leadership
	window *flow.Forwarder[*forwardedRequest]
}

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
			request.refuseLocked(now, index, isAccountOnly, gate)
		}
	}
}

// refuseSpans takes the refusals of a flow.Forwarder, and gives those of open requests to gate.
func (f *forwardedRequests) refuseSpans(spans []flow.Span[*forwardedRequest], gate *flow.Gate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	for _, span := range spans {
		if f.byID[span.Request.id] == nil {
			continue
		}
		for index := span.FirstIndex; index < span.EndIndex; index++ {
			span.Request.refuseLocked(now, index, true, gate)
		}
	}
}

// refuseLocked needs forwardedRequests.mutex.
func (f *forwardedRequest) refuseLocked(now time.Time, index int, isAccountOnly bool, gate *flow.Gate) {
	// An unauthorized write must not start a limit for the account that it names.
	if _, isUnauthorized := slices.BinarySearch(f.keyIndexes.Unauthorized, index); !isUnauthorized || !isAccountOnly {
		gate.AddRefusal(now, f.writes[index], isAccountOnly)
	}
	f.refusedIndexes = append(f.refusedIndexes, index)
	select {
	case f.hasRefusals <- struct{}{}:
	default:
	}
}

// forwardRequest sends content, which has either the writes of request or nonce roots.
func (r *Replica) forwardRequest(leader *leadership, request *forwardedRequest, content *state.Block) {
	if len(content.Writes) == 0 {
		r.network.Send(relay.Message{To: leader.Leader, Channel: relay.ChannelWrites, Payload: request.encode(0, flow.KeyIndexes{}, content)})
		return
	}
	r.metrics.forwardedWrites.Add(float64(len(content.Writes)))
	f := &r.forwarder
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if leader != r.leadership.Load() {
		return // The caller forwards the writes to the next leader.
	}
	if leader != f.leader {
		f.leader = leader
		f.window.Clear()
	}
	r.sendForwardedLocked(f.window.Add(time.Now(), request, request.writes, request.keyIndexes))
}

// acknowledgeForwarded is flow.Forwarder.Acknowledge.
func (r *Replica) acknowledgeForwarded(marker int64) {
	r.forwarder.mutex.Lock()
	defer r.forwarder.mutex.Unlock()
	r.sendForwardedLocked(r.forwarder.window.Acknowledge(time.Now(), marker))
}

// sendForwardedLocked needs forwarder.mutex.
func (r *Replica) sendForwardedLocked(output flow.ForwarderOutput[*forwardedRequest]) {
	var messages []relay.Message
	for _, sent := range output.Sent {
		message := relay.Message{To: r.forwarder.leader.Leader, Channel: relay.ChannelWrites, Bulk: true}
		if sent.Marker != 0 {
			message.Payload = binary.BigEndian.AppendUint64([]byte{kindMarker}, uint64(sent.Marker))
		} else {
			message.Payload = sent.Request.encodeSpan(sent.FirstIndex, sent.EndIndex)
		}
		messages = append(messages, message)
	}
	if len(messages) > 0 {
		r.network.Send(messages...)
	}
	if len(output.Refused) > 0 {
		r.forwarded.refuseSpans(output.Refused, &r.gate)
	}
}

// encodeSpan returns the message of kindRequest for the writes from firstIndex up to endIndex.
func (f *forwardedRequest) encodeSpan(firstIndex, endIndex int) []byte {
	return f.encode(firstIndex, f.keyIndexes.Slice(firstIndex, endIndex), &state.Block{Writes: f.writes[firstIndex:endIndex]})
}

// encode returns a message of kindRequest. content holds writes of f, from firstIndex on, and keyIndexes is relative to that.
func (f *forwardedRequest) encode(firstIndex int, keyIndexes flow.KeyIndexes, content *state.Block) []byte {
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
	payload = binary.AppendUvarint(payload, uint64(firstIndex))
	for _, indexes := range [][]int{keyIndexes.Unauthorized, keyIndexes.Recovery} {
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
	origin.FirstIndex = reader.ReadCount("index of the first write", state.MaxBlockWriteCount)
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
	switch reader.ReadCount("message kind", kindAcknowledgment) {
	case kindMarker:
		payload := binary.BigEndian.AppendUint64([]byte{kindAcknowledgment}, reader.ReadUint64())
		r.acceptForwarded(message, nil, func() {
			r.network.Send(relay.Message{To: message.From, Channel: relay.ChannelWrites, Payload: payload})
		})
	case kindAcknowledgment:
		if marker := int64(reader.ReadUint64()); !message.IsFromNonVoter {
			r.acknowledgeForwarded(marker)
		}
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
			r.acceptForwarded(message, content.Writes, func() {
				r.sendRefusals(r.queue.Add(time.Now(), origin, r.allowances.assignToWrites(content.Writes), keyIndexes))
			})
		}
	}
	if err := reader.Finish(); err != nil {
		r.logger.Warn("ignored a malformed message about forwarded writes", "peer", message.From, "error", err)
	}
}

// acceptForwarded calls accept for message, which has writes. It does so at once for a voter, which has checked their signatures.
func (r *Replica) acceptForwarded(message relay.Message, writes [][]byte, accept func()) {
	if !message.IsFromNonVoter {
		accept()
		return
	}
	r.intake.nonVoters.add(message.From, &nonVoterMessage{writes: writes, byteCount: int64(len(message.Payload)), finish: func(isValid bool) {
		if isValid {
			accept()
		} else {
			r.logger.Warn("ignored forwarded writes with an invalid signature", "peer", message.From)
		}
	}})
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
		payload, code := &messages[index].Payload, 2*uint64(refusal.FirstIndex+refusal.Index)
		if refusal.IsAccountOnly {
			code++
		}
		*payload = binary.AppendUvarint(binary.BigEndian.AppendUint64(*payload, refusal.RequestID), code)
	}
	r.network.Send(messages...)
}
