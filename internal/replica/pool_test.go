package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	testWriteBytes = 256
	testInterval   = 100 * time.Millisecond
)

// poolDriver calls a pool as a leader does, in simulated time. A write's name is "account/suffix".
type poolDriver struct {
	*pool
	now time.Time
	// requests holds the names of each request's writes, by request id.
	requests [][]string
}

func newPoolDriver() *poolDriver { return &poolDriver{pool: newPool(), now: time.Now()} }

func encodeTestWrite(name string) []byte {
	account, _, _ := strings.Cut(name, "/")
	data := append(codec.AppendPrefixed([]byte{write.Version}, account), name...)
	return append(data, make([]byte, testWriteBytes-len(data))...)
}

func (d *poolDriver) addRequest(names ...string) {
	content := &state.Block{}
	for _, name := range names {
		content.Writes = append(content.Writes, encodeTestWrite(name))
	}
	d.add(d.now, origin{requestID: uint64(len(d.requests))}, content)
	d.requests = append(d.requests, names)
}

// takeAfter returns the names in the block of writeCount writes that is taken after delay, and the refused ones.
func (d *poolDriver) takeAfter(delay time.Duration, writeCount int) (proposed, refused []string) {
	d.now = d.now.Add(delay)
	block, refusals := d.takeBlock(d.now, writeCount*testWriteBytes)
	for _, data := range block.Writes {
		proposed = append(proposed, strings.TrimRight(string(data[2+len(write.PeekAccount(data)):]), "\x00"))
	}
	for _, refusal := range refusals {
		refused = append(refused, d.requests[refusal.requestID][refusal.index])
	}
	return proposed, refused
}

func (d *poolDriver) requireBlock(t *testing.T, delay time.Duration, writeCount int, expected ...string) {
	t.Helper()
	if proposed, refused := d.takeAfter(delay, writeCount); !slices.Equal(proposed, expected) || len(refused) > 0 {
		t.Fatalf("block has the writes %q and refuses %q, expected %q and no refusal", proposed, refused, expected)
	}
}

func TestPoolKeepsOrderAndProposesAWriteOnce(t *testing.T) {
	d := newPoolDriver()
	d.addRequest("a", "b", "a", "c")
	d.requireBlock(t, 0, 10, "a", "b", "c")
	d.addRequest("b", "d")
	d.addDeferred(d.now, [][]byte{encodeTestWrite("c")})
	d.requireBlock(t, 0, 10, "c", "d")
	d.requireBlock(t, duplicateWindow, 10)
	d.addRequest("b")
	d.requireBlock(t, testInterval, 10)
	d.addRequest("b")
	d.requireBlock(t, 0, 10, "b")
	d.clear()
	d.addRequest("b")
	d.requireBlock(t, 0, 10, "b")
}

func TestPoolDropsAWriteWhoseRequestHasEnded(t *testing.T) {
	d := newPoolDriver()
	d.addRequest("a", "b")
	d.now = d.now.Add(submitTimeout)
	d.addRequest("c", "a")
	d.requireBlock(t, time.Millisecond, 10, "c", "a")
}

func TestOverloadedPoolFillsEachBlockAndRefusesTheRestQuickly(t *testing.T) {
	const blockWriteCount, blockCount = 20, 100
	d, arrivals := newPoolDriver(), map[string]time.Time{}
	for number := range blockCount {
		for request := range blockWriteCount {
			names := make([]string, 3)
			for index := range names {
				names[index] = fmt.Sprint(number, ".", request, ".", index)
				arrivals[names[index]] = d.now
			}
			d.addRequest(names...)
		}
		proposed, refused := d.takeAfter(testInterval, blockWriteCount)
		if len(proposed) != blockWriteCount {
			t.Fatalf("block %d has %d writes, expected %d", number, len(proposed), blockWriteCount)
		}
		for _, name := range slices.Concat(proposed, refused) {
			arrival, isFound := arrivals[name]
			if delay := d.now.Sub(arrival); !isFound || number >= 30 && delay > overloadDelay+2*testInterval {
				t.Fatalf("write %s left the pool at block %d after %v, expected it to leave once and soon", name, number, delay)
			}
			delete(arrivals, name)
		}
		if number >= 30 && len(refused)%3 != 0 {
			t.Fatalf("block %d refuses %d writes, expected whole requests of 3", number, len(refused))
		}
	}
	if len(arrivals) != len(d.writes) || !d.isOverloaded() {
		t.Errorf("%d writes have no outcome and the pool holds %d, expected the same number and an overload", len(arrivals), len(d.writes))
	}
	for range overloadTimeout/testInterval + 1 {
		d.takeAfter(testInterval, 100*blockWriteCount)
	}
	if d.isOverloaded() {
		t.Error("the pool is still overloaded, expected the overload to end with the load")
	}
}

func TestPoolRefusesNothingAfterAStall(t *testing.T) {
	d := newPoolDriver()
	d.requireBlock(t, 0, 1)
	names := strings.Fields("a b c d e f g h")
	for _, name := range names {
		d.addRequest(name)
	}
	d.now = d.now.Add(2 * time.Second)
	for _, name := range names {
		d.requireBlock(t, testInterval, 1, name)
	}
}

func TestOneAccountGetsOnlyTheCapacityThatOthersLeave(t *testing.T) {
	const blockWriteCount = roundBytes / testWriteBytes / 2
	d, refusedCount := newPoolDriver(), 0
	lastFlooded := ""
	for number := range 50 {
		for index := range 10 * blockWriteCount {
			d.addRequest(fmt.Sprintf("flooder/%03d%04d", number, index))
		}
		for index := range blockWriteCount / 2 {
			d.addRequest(fmt.Sprint("user", index, "/", number))
		}
		proposed, refused := d.takeAfter(testInterval, blockWriteCount)
		flooded := slices.DeleteFunc(slices.Clone(proposed), func(name string) bool { return strings.HasPrefix(name, "user") })
		if len(proposed) != blockWriteCount || len(flooded) != blockWriteCount/2 || !slices.IsSorted(flooded) || flooded[0] <= lastFlooded {
			t.Fatalf("block %d has %d writes, and those of the flooder are %q, expected %d and half of them, in order", number, len(proposed), flooded, blockWriteCount)
		}
		lastFlooded, refusedCount = flooded[len(flooded)-1], refusedCount+len(refused)
	}
	if refusedCount == 0 || d.isOverloaded() {
		t.Errorf("%d writes were refused and isOverloaded is %v, expected refusals that throttle no other account", refusedCount, d.isOverloaded())
	}
}

// A block's work limit defers the writes at its end.
func TestDeferredWritesOfOneAccountFollowTheWritesOfOthers(t *testing.T) {
	d := newPoolDriver()
	var deferred [][]byte
	for index := range 2 * roundBytes / testWriteBytes {
		deferred = append(deferred, encodeTestWrite(fmt.Sprint("flooder/", index)))
	}
	d.addRequest("user")
	d.addDeferred(d.now, deferred)
	if proposed, _ := d.takeAfter(testInterval, 1000); len(proposed) != len(deferred)+1 || proposed[0] != "user" {
		t.Errorf("block has the writes %q, expected all, and the user's first", proposed)
	}
}

func TestPoolAndItsBlocksAreBounded(t *testing.T) {
	for _, writeBytes := range []int{8, 470, write.MaxBytes} {
		p, now := newPool(), time.Now()
		offeredCount, refusedCount := 2*min(maxPoolWriteCount, maxPoolBytes/writeBytes), 0
		for number := range offeredCount {
			data := make([]byte, writeBytes)
			binary.BigEndian.PutUint64(data, uint64(number))
			refusedCount += len(p.add(now, origin{}, &state.Block{Writes: [][]byte{data}, NonceRoots: make([]trie.Hash, 1)}))
		}
		takenCount := 0
		for {
			taken, _ := p.takeBlock(now, consensus.MaxPayloadBytes)
			payload := taken.Append(nil)
			block, err := state.ParseBlock(payload)
			if err != nil || len(payload) > consensus.MaxPayloadBytes {
				t.Fatalf("block of %d-byte writes has %d bytes (%v), expected at most %d", writeBytes, len(payload), err, consensus.MaxPayloadBytes)
			}
			if takenCount += len(block.Writes); len(block.Writes) == 0 {
				break
			}
		}
		if takenCount != offeredCount/2 || refusedCount != takenCount || p.byteCount != 0 {
			t.Errorf("pool yielded %d writes of %d bytes, refused %d and counts %d bytes, expected %d of each and 0", takenCount, writeBytes, refusedCount, p.byteCount, offeredCount/2)
		}
	}
}

func TestNonceRootWaitsOnlyForATimestampReadAfterItsArrival(t *testing.T) {
	p := newPool()
	p.add(time.Now(), origin{}, &state.Block{NonceRoots: []trie.Hash{{1}}})
	for call, expectedCount := range []int{0, 1, 0} {
		if block, _ := p.takeBlock(time.Now(), 0); len(block.NonceRoots) != expectedCount {
			t.Errorf("call %d took %d nonce roots, expected %d", call, len(block.NonceRoots), expectedCount)
		}
	}
}

func TestPoolDetectsAnOverloadWhileBlocksAreRare(t *testing.T) {
	d := newPoolDriver()
	for number := range 5 {
		d.addRequest(fmt.Sprint("a", number))
		d.addRequest(fmt.Sprint("b", number))
		d.addRequest(fmt.Sprint("c", number))
		d.takeAfter(1100*time.Millisecond, 1)
	}
	if !d.isOverloaded() {
		t.Error("the pool is not overloaded, expected an overload at three times the capacity")
	}
}

func TestWaitBehindABacklogCountsInFull(t *testing.T) {
	d := newPoolDriver()
	d.recordCertificate(d.now)
	d.addRequest("a")
	d.addRequest("b")
	for range burstDelay / testInterval {
		d.now = d.now.Add(testInterval)
		d.recordCertificate(d.now)
	}
	if _, refused := d.takeAfter(testInterval, 1); !slices.Equal(refused, []string{"b"}) {
		t.Errorf("the refused writes are %q, expected b", refused)
	}
}

func TestPoolPrefersRecentWritesOnlyIfItMustRefuseLateOnes(t *testing.T) {
	for writeCount, expected := range map[int][]string{1: {"c"}, 2: {"a", "b"}} {
		d := newPoolDriver()
		d.addRequest("a", "b")
		for range burstDelay/maxClockStep + 2 {
			d.now = d.now.Add(maxClockStep)
			d.recordCertificate(d.now)
		}
		d.addRequest("c")
		if proposed, _ := d.takeAfter(0, writeCount); !slices.Equal(proposed, expected) {
			t.Errorf("a block of %d has the writes %q, expected %q", writeCount, proposed, expected)
		}
	}
}
