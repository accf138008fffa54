package replica

import (
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/flow"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// openTestRequest returns a request with a write of ann and one of bob.
func openTestRequest() (*forwardedRequests, *forwardedRequest) {
	forwarded := &forwardedRequests{byID: map[uint64]*forwardedRequest{}}
	return forwarded, forwarded.open([][]byte{codec.AppendPrefixed([]byte{write.Version}, "ann"), codec.AppendPrefixed([]byte{write.Version}, "bob")}, flow.KeyIndexes{})
}

func TestRefusalReachesItsRequestAndTheGate(t *testing.T) {
	for code, expected := range map[byte]struct {
		indexes       []int
		isAnnAdmitted bool
	}{2: {[]int{1}, false}, 3: {[]int{1}, true}, 4: {nil, true}} {
		forwarded, request := openTestRequest()
		gate, start, reader := &flow.Gate{}, time.Now(), codec.NewReader(append(binary.BigEndian.AppendUint64(nil, request.id), code))
		forwarded.addRefusals(&reader, gate)
		indexes, isAnnAdmitted := forwarded.takeRefusals(request), gate.MayAdmit(start, request.writes[:1])
		if !slices.Equal(indexes, expected.indexes) || isAnnAdmitted != expected.isAnnAdmitted {
			t.Errorf("code %d refuses the indexes %v, and admission of the other account is %v, expected %+v", code, indexes, isAnnAdmitted, expected)
		}
	}
}

func TestOverloadReachesTheGateAfterTheRequestHasEnded(t *testing.T) {
	for code, isAdmitted := range map[byte]bool{2: false, 3: true} {
		forwarded, request := openTestRequest()
		forwarded.close(request)
		gate, start, reader := &flow.Gate{}, time.Now(), codec.NewReader(append(binary.BigEndian.AppendUint64(nil, request.id), code))
		if forwarded.addRefusals(&reader, gate); gate.MayAdmit(start, request.writes[:1]) != isAdmitted {
			t.Errorf("after code %d, admission is %v, expected %v", code, !isAdmitted, isAdmitted)
		}
	}
}

func FuzzRefusals(f *testing.F) {
	f.Add([]byte{3})
	f.Fuzz(func(t *testing.T, data []byte) {
		forwarded, request := openTestRequest()
		reader := codec.NewReader(append(binary.BigEndian.AppendUint64(nil, request.id), data...))
		forwarded.addRefusals(&reader, &flow.Gate{})
		if indexes := forwarded.takeRefusals(request); slices.ContainsFunc(indexes, func(index int) bool { return index >= len(request.writes) }) {
			t.Errorf("the refused indexes are %v, expected less than %d", indexes, len(request.writes))
		}
	})
}

func TestRefusalOfAnUnauthorizedWriteDoesNotLimitTheAccountThatItNames(t *testing.T) {
	forwarded, other := openTestRequest()
	request := forwarded.open(other.writes, flow.KeyIndexes{Unauthorized: []int{1}})
	gate, start, reader := &flow.Gate{}, time.Now(), codec.NewReader(append(binary.BigEndian.AppendUint64(nil, request.id), 3))
	forwarded.addRefusals(&reader, gate)
	if indexes, isAdmitted := forwarded.takeRefusals(request), gate.MayAdmit(start, request.writes[1:]); !slices.Equal(indexes, []int{1}) || !isAdmitted {
		t.Errorf("the refused indexes are %v and admission of the account is %v, expected [1] and true", indexes, isAdmitted)
	}
}

func TestForwardedRequestCarriesItsKeyIndexes(t *testing.T) {
	for index, isValid := range []bool{true, true, false} {
		for _, expected := range []flow.KeyIndexes{{Unauthorized: []int{index}}, {Recovery: []int{index}}} {
			_, request := openTestRequest()
			request.keyIndexes = expected
			reader := codec.NewReader(request.encode(0, request.keyIndexes, &state.Block{Writes: request.writes})[1:])
			origin, indexes, content := readForwardedRequest(&reader)
			if err := reader.Finish(); (err == nil) != isValid || origin != (flow.Origin{RequestID: request.id}) || !reflect.DeepEqual(indexes, expected) || len(content.Writes) != 2 {
				t.Errorf("indexes %+v of 2 writes were read as %+v with error %v, expected validity %v", expected, indexes, err, isValid)
			}
		}
	}
}

func TestForwardedRequestCarriesItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for timeout, expected := range map[time.Duration]time.Duration{-time.Second: time.Millisecond, api.MaxCallTimeout: api.MaxCallTimeout} {
			_, request := openTestRequest()
			request.deadline = time.Now().Add(timeout)
			reader := codec.NewReader(request.encode(0, request.keyIndexes, &state.Block{Writes: request.writes})[1:])
			if origin, _, _ := readForwardedRequest(&reader); reader.Finish() != nil || time.Until(origin.Deadline) != expected {
				t.Errorf("a timeout of %v was read as %v with error %v, expected %v", timeout, time.Until(origin.Deadline), reader.Err(), expected)
			}
		}
	})
}

func TestForwardedRequestSaysThatItsGateIsLimiting(t *testing.T) {
	_, request := openTestRequest()
	request.isLimited = true
	reader := codec.NewReader(request.encode(0, request.keyIndexes, &state.Block{Writes: request.writes})[1:])
	if origin, _, _ := readForwardedRequest(&reader); reader.Finish() != nil || !origin.IsLimited {
		t.Errorf("the origin was read as %+v with error %v, expected IsLimited", origin, reader.Err())
	}
}

func TestPartOfARequestCarriesItsFirstIndexAndItsOwnKeyIndexes(t *testing.T) {
	_, request := openTestRequest()
	request.keyIndexes = flow.KeyIndexes{Unauthorized: []int{0}, Recovery: []int{1}}
	reader := codec.NewReader(request.encodeSpan(1, 2)[1:])
	if origin, indexes, _ := readForwardedRequest(&reader); reader.Finish() != nil || origin.FirstIndex != 1 || !reflect.DeepEqual(indexes, flow.KeyIndexes{Recovery: []int{0}}) {
		t.Errorf("the second write was read with %+v, %+v and error %v, expected FirstIndex 1 and the recovery index 0", origin, indexes, reader.Err())
	}
}
