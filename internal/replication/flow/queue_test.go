package flow

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

const (
	testWriteBytes = 256
	testWriteWork  = 256
	// backlogWriteCount is the most writes that are no backlog.
	backlogWriteCount = int(backlogWork / testWriteWork)
	testInterval      = 100 * ms
)

// queueDriver calls a Queue as a leader does, in simulated time. A write's name is "account/suffix".
type queueDriver struct {
	*Queue
	now time.Time
	// requests holds the names of each request's writes, by request id.
	requests [][]string
	// lastRefusals are those of the last call of takeAfter.
	lastRefusals []Refusal
	// forecast is that of each block of takeAfter.
	forecast Forecast
}

func newQueueDriver() *queueDriver {
	return &queueDriver{Queue: NewQueue(math.MaxInt), now: time.Unix(1e9, 0)}
}

func encodeWrites(names ...string) (writes [][]byte) {
	for _, name := range names {
		account, _, _ := strings.Cut(name, "/")
		var key write.PublicKey
		if strings.HasSuffix(name, "/recovery") {
			key[len(key)-1] = 1
		}
		data := slices.Concat(codec.AppendPrefixed([]byte{write.Version}, account), key[:], []byte(name))
		writes = append(writes, append(data, make([]byte, testWriteBytes-len(data))...))
	}
	return writes
}

// newBatch gives each of writes an allowance in proportion to its size.
func newBatch(writes [][]byte) Batch {
	batch := Batch{Writes: writes}
	for _, data := range writes {
		batch.Allowances = append(batch.Allowances, work.Units(len(data))*testWriteWork/testWriteBytes)
	}
	return batch
}

func limitWrites(writeCount int) BlockLimit {
	return BlockLimit{Bytes: math.MaxInt, Work: work.Units(writeCount) * testWriteWork}
}

// listNames returns the names of count writes that start with prefix, in ascending order.
func listNames(prefix string, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("%s%04d", prefix, index)
	}
	return names
}

func (d *queueDriver) addRequest(names ...string) {
	d.Add(d.now, Origin{RequestID: uint64(len(d.requests))}, newBatch(encodeWrites(names...)), KeyIndexes{})
	d.requests = append(d.requests, names)
}

// takeAfter returns the names in the block of writeCount writes that is taken after a certificate that
// follows delay, and the refused ones.
func (d *queueDriver) takeAfter(delay time.Duration, writeCount int) (proposed, refused []string) {
	d.now = d.now.Add(delay)
	d.ReportCertificate(d.now)
	var batch Batch
	limit := limitWrites(writeCount)
	limit.Forecast = d.forecast
	batch, d.lastRefusals = d.TakeBlock(d.now, limit, math.MaxInt)
	for _, data := range batch.Writes {
		proposed = append(proposed, strings.TrimRight(string(data[len(write.PeekSigner(data)):]), "\x00"))
	}
	for _, refusal := range d.lastRefusals {
		refused = append(refused, d.requests[refusal.RequestID][refusal.Index])
	}
	return proposed, refused
}

// waitWithClosedWindow lets duration pass while certificates arrive.
func (d *queueDriver) waitWithClosedWindow(duration time.Duration) {
	for range duration / testInterval {
		d.takeAfter(testInterval, 0)
	}
}

func (d *queueDriver) requireBlock(t *testing.T, delay time.Duration, writeCount int, expected ...string) {
	t.Helper()
	if proposed, refused := d.takeAfter(delay, writeCount); !slices.Equal(proposed, expected) || len(refused) > 0 {
		t.Fatalf("block has the writes %q and refuses %q, expected %q and no refusal", proposed, refused, expected)
	}
}

func TestQueueKeepsOrderAndProposesAWriteOnce(t *testing.T) {
	d := newQueueDriver()
	d.addRequest("a", "b", "a", "c")
	d.requireBlock(t, 0, 10, "a", "b", "c")
	d.addRequest("b", "d")
	d.AddDeferred(d.now, newBatch(encodeWrites("c")))
	d.requireBlock(t, 0, 10, "c", "d")
	d.requireBlock(t, duplicatePeriod, 10)
	d.addRequest("b")
	d.requireBlock(t, duplicatePeriod, 10)
	d.addRequest("b")
	d.requireBlock(t, 0, 10, "b")
	d.Clear()
	d.addRequest("b")
	d.requireBlock(t, 0, 10, "b")
}

func TestRetryKeepsThePositionOfAWriteAndSharesItsRefusal(t *testing.T) {
	d := newQueueDriver()
	d.addRequest("a", "b")
	d.addRequest("c", "a")
	d.requireBlock(t, testInterval, 1, "a")
	d.waitWithClosedWindow(burstWait)
	d.addRequest("d", "b")
	if proposed, refused := d.takeAfter(0, 1); !slices.Equal(proposed, []string{"d"}) || !slices.Equal(refused, []string{"b", "b", "c"}) {
		t.Errorf("block has the writes %q and refuses %q, expected d, and b for both of its requests and c", proposed, refused)
	}
}

func TestQueueRefusesNoLateWriteIfOneBlockTakesAll(t *testing.T) {
	d := newQueueDriver()
	d.addRequest("a", "b")
	d.waitWithClosedWindow(2 * burstWait)
	d.addRequest("c")
	d.requireBlock(t, 0, 3, "a", "b", "c")
}

func TestOverloadedQueueFillsEachBlockAndRefusesTheRestQuickly(t *testing.T) {
	const blockWriteCount, blockCount = 20, 100
	d, arrivals := newQueueDriver(), map[string]time.Time{}
	for number := range blockCount {
		for request := range blockWriteCount {
			names := listNames(fmt.Sprint(number, ".", request, "."), 3)
			for _, name := range names {
				arrivals[name] = d.now
			}
			d.addRequest(names...)
		}
		proposed, refused := d.takeAfter(testInterval, blockWriteCount)
		if len(proposed) != blockWriteCount {
			t.Fatalf("block %d has %d writes, expected %d", number, len(proposed), blockWriteCount)
		}
		for _, name := range slices.Concat(proposed, refused) {
			arrival, isFound := arrivals[name]
			if delay := d.now.Sub(arrival); !isFound || number >= 30 && delay > 400*ms {
				t.Fatalf("write %s left the queue at block %d after %v, expected it to leave once and within 400ms", name, number, delay)
			}
			delete(arrivals, name)
		}
		if number >= 30 && len(refused)%3 != 0 {
			t.Fatalf("block %d refuses %d writes, expected whole requests of 3", number, len(refused))
		}
	}
	if len(arrivals) != len(d.byHash) || !d.isOverloaded {
		t.Errorf("%d writes have no outcome and the queue holds %d, expected the same number and an overload", len(arrivals), len(d.byHash))
	}
	for range overloadPeriod/testInterval + 1 {
		d.takeAfter(testInterval, 100*blockWriteCount)
	}
	if d.isOverloaded {
		t.Error("the queue is still overloaded, expected the overload to end with the load")
	}
}

func TestQueueDetectsAnOverloadWhileBlocksAreRare(t *testing.T) {
	d := newQueueDriver()
	for number := range 5 {
		for _, name := range listNames(fmt.Sprint(number, "."), 3) {
			d.addRequest(name)
		}
		d.takeAfter(1100*ms, 1)
	}
	if !d.isOverloaded {
		t.Error("the queue is not overloaded, expected an overload at three times the capacity")
	}
}

// The retries of 6 seconds of calls arrive at once, at a new leader.
func TestQueueAbsorbsTheBacklogOfAStallOnlyBelowTheCapacity(t *testing.T) {
	const capacity, stall = 20, 6 * time.Second
	for load, isRefusalExpected := range map[int]bool{capacity * 7 / 10: false, capacity * 12 / 10: true} {
		d, refusedCount, maxRemaining := newQueueDriver(), 0, 0
		if isRefusalExpected {
			maxRemaining = 3*load - 1 // A block takes some of the writes of the last 200 ms.
		}
		d.takeAfter(0, capacity)
		d.now = d.now.Add(stall)
		d.Clear()
		d.addRequest(listNames("backlog", load*int(stall/testInterval))...)
		for number := range 300 {
			d.addRequest(listNames(fmt.Sprint(number, "."), load)...)
			_, refused := d.takeAfter(testInterval, capacity)
			refusedCount += len(refused)
		}
		if (refusedCount > 0) != isRefusalExpected || len(d.byHash) > maxRemaining {
			t.Errorf("at a load of %d for a capacity of %d, %d writes were refused and %d remain, expected refusals to be %v and at most %d",
				load, capacity, refusedCount, len(d.byHash), isRefusalExpected, maxRemaining)
		}
	}
}

// A replica counts its own downtime as a stall.
func TestStallWithoutABacklogDelaysNoLaterRefusal(t *testing.T) {
	const capacity = 20
	d := newQueueDriver()
	d.takeAfter(0, capacity)
	d.takeAfter(time.Hour, capacity)
	for number := range maxStall / testInterval {
		d.addRequest(fmt.Sprint("light", number))
		d.takeAfter(testInterval, capacity)
	}
	d.addRequest(listNames("", 100*capacity)...)
	for start := d.now; len(d.lastRefusals) == 0; d.takeAfter(testInterval, capacity) {
		if wait := d.now.Sub(start); wait > burstWait {
			t.Fatalf("no write was refused after %v, expected a refusal after %v", wait, burstWait)
		}
	}
}

func TestWithoutARefusalOnlyADominantAccountWaitsForTheOthers(t *testing.T) {
	d, busy, others := newQueueDriver(), listNames("busy/", 100), listNames("", 400)
	d.addRequest(slices.Concat(busy, others)...)
	d.addRequest(listNames("flooder/", 1000)...)
	d.addRequest("late")
	d.requireBlock(t, testInterval, len(busy)+len(others)+1, slices.Concat(busy, others, []string{"late"})...)
}

func TestOneAccountGetsOnlyTheCapacityThatOthersLeave(t *testing.T) {
	const blockWriteCount = backlogWriteCount / 2
	d, refusedCount := newQueueDriver(), 0
	lastFlooded := ""
	for number := range 50 {
		d.addRequest(listNames(fmt.Sprintf("flooder/%03d", number), 10*blockWriteCount)...)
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
	if refusedCount == 0 || d.isOverloaded {
		t.Errorf("%d writes were refused and isOverloaded is %v, expected refusals that limit no other account", refusedCount, d.isOverloaded)
	}
}

func TestSeveralFloodingAccountsDelayTheOthersOnlyAtFirst(t *testing.T) {
	const capacity, flooderCount = 40, 8
	d := newQueueDriver()
	for number := range 200 {
		for flooder := range flooderCount {
			d.addRequest(listNames(fmt.Sprintf("flooder%d/%03d", flooder, number), capacity)...)
		}
		user := fmt.Sprint("user", number)
		d.addRequest(user)
		if proposed, _ := d.takeAfter(testInterval, capacity); number >= 30 && !slices.Contains(proposed, user) {
			t.Fatalf("block %d lacks the write of another account, expected it to wait for no flooder after 3s", number)
		}
	}
}

// Without a refusal, an account with under a quarter of the queue has no backlog, and so waits for none.
func TestBacklogsShareTheCapacityEqually(t *testing.T) {
	for queuedCount, expected := range map[int]int{100: 100, 400: 50} {
		d := newQueueDriver()
		d.addRequest(listNames("ann/", 1000)...)
		d.takeAfter(testInterval, 100)
		d.addRequest(listNames("bob/", queuedCount)...)
		proposed, _ := d.takeAfter(testInterval, 100)
		if count := len(slices.DeleteFunc(proposed, func(name string) bool { return name < "bob" })); count != expected {
			t.Errorf("the later account with %d queued writes has %d of a block's 100, expected %d", queuedCount, count, expected)
		}
	}
}

func TestSmallBacklogOfAnAccountEndsWithARefusal(t *testing.T) {
	d := newQueueDriver()
	d.addRequest(listNames("ann/", 40)...)
	for number := range 40 {
		name := fmt.Sprint("ann/later", number)
		d.addRequest(name)
		d.addRequest(listNames(fmt.Sprint(number, "."), 8)...)
		if proposed, _ := d.takeAfter(testInterval, 8); slices.ContainsFunc(proposed, func(name string) bool { return strings.HasPrefix(name, "ann") }) {
			return
		}
	}
	t.Error("no write of the account was proposed in 4s, expected a share of the capacity once its backlog was refused")
}

// A block's work limit defers the writes at its end.
func TestDeferredWritesOfOneAccountFollowTheWritesOfOthers(t *testing.T) {
	d, deferred := newQueueDriver(), listNames("flooder/", 2*backlogWriteCount)
	d.addRequest("user")
	d.AddDeferred(d.now, newBatch(encodeWrites(deferred...)))
	d.addRequest("flooder/later")
	d.requireBlock(t, testInterval, 1000, slices.Concat([]string{"user"}, deferred, []string{"flooder/later"})...)
}

// listLargeAccounts returns over backlogWork of writes for each of 8 accounts, so none has a quarter of them.
func listLargeAccounts() (names []string) {
	for account := range 8 {
		names = append(names, listNames(fmt.Sprint(account, "/"), 2*backlogWriteCount)...)
	}
	return names
}

// listInTurns returns the writes of listLargeAccounts in the order in which their accounts take turns.
func listInTurns() []string {
	return slices.SortedStableFunc(slices.Values(listLargeAccounts()), func(a, b string) int { return strings.Compare(a[1:], b[1:]) })
}

func TestLargeDeferredWritesOfManyAccountsFollowSmallWritesAndTakeTurns(t *testing.T) {
	d, deferred := newQueueDriver(), listLargeAccounts()
	d.AddDeferred(d.now, newBatch(encodeWrites(append(deferred, "small")...)))
	d.waitWithClosedWindow(overloadPeriod)
	d.addRequest("0/later", "user")
	d.requireBlock(t, 0, 1000, slices.Concat([]string{"small", "user"}, listInTurns(), []string{"0/later"})...)
}

func TestDeferredWritesPrecedeAQueuedWriteOfTheirAccount(t *testing.T) {
	d := newQueueDriver()
	d.addRequest("0/later")
	d.AddDeferred(d.now, newBatch(encodeWrites(listLargeAccounts()...)))
	d.requireBlock(t, 0, 1000, append(listInTurns(), "0/later")...)
}

// newExpensiveBatch gives each of names the allowance of writeCount ordinary writes.
func newExpensiveBatch(writeCount int, names ...string) Batch {
	return Batch{Writes: encodeWrites(names...), Allowances: slices.Repeat([]work.Units{work.Units(writeCount) * testWriteWork}, len(names))}
}

func TestSmallExpensiveWritesOfManyAccountsFollowCheapOnes(t *testing.T) {
	d := newQueueDriver()
	d.Add(d.now, Origin{}, newExpensiveBatch(backlogWriteCount+1, listNames("", 48)...), KeyIndexes{})
	d.addRequest("user")
	d.requireBlock(t, 0, 2, "user", "0000")
}

func TestBacklogsShareWorkAndADeferralGainsNone(t *testing.T) {
	for _, isDeferred := range []bool{false, true} {
		d, cheap, expensive := newQueueDriver(), listNames("ann/", 1000), newExpensiveBatch(100, listNames("bob/", 10)...)
		if d.addRequest(cheap...); isDeferred {
			d.AddDeferred(d.now, expensive)
		} else {
			d.Add(d.now, Origin{}, expensive, KeyIndexes{})
		}
		proposed, _ := d.takeAfter(0, 600)
		if count := len(slices.DeleteFunc(proposed, func(name string) bool { return name < "bob" })); count != 3 {
			t.Errorf("with isDeferred %v, a block of 600 has %d writes of 100, expected 3", isDeferred, count)
		}
	}
}

func TestDeferralRaisesTheAllowanceOfAWriteThatWasForwardedAgain(t *testing.T) {
	d, deferred := newQueueDriver(), newExpensiveBatch(100, "a")
	d.addRequest("a")
	d.AddDeferred(d.now, deferred)
	if batch, _ := d.TakeBlock(d.now, limitWrites(1), math.MaxInt); !slices.Equal(batch.Allowances, deferred.Allowances) || d.allowance != 0 {
		t.Errorf("the block has the allowances %v and %d remain, expected %v and 0", batch.Allowances, d.allowance, deferred.Allowances)
	}
}

func TestQueueAndItsBlocksAreBounded(t *testing.T) {
	const maxQueueBytes, maxBlockBytes = 16 << 20, 4 << 20
	for _, writeBytes := range []int{8, 470, write.MaxBytes} {
		q, now := NewQueue(maxQueueBytes), time.Now()
		fittingCount, refusedCount, takenCount := maxQueueBytes/(writeBytes+entryOverheadBytes), 0, 0
		for number := range 2 * fittingCount {
			data := make([]byte, writeBytes)
			binary.BigEndian.PutUint64(data, uint64(number))
			data[1] = 6 // The length of the account's name, which is the rest of the number.
			refusedCount += len(q.Add(now, Origin{}, newBatch([][]byte{data}), KeyIndexes{}))
		}
		for writes := [][]byte{nil}; len(writes) > 0; takenCount += len(writes) {
			batch, _ := q.TakeBlock(now, BlockLimit{Bytes: math.MaxInt, Work: math.MaxInt64}, maxBlockBytes)
			if writes = batch.Writes; len(writes) > MaxBlockWriteCount || len(writes)*writeBytes > maxBlockBytes {
				t.Fatalf("block has %d writes of %d bytes, expected at most %d writes and %d bytes", len(writes), writeBytes, MaxBlockWriteCount, maxBlockBytes)
			}
		}
		if takenCount < fittingCount || takenCount > fittingCount+1 || takenCount+refusedCount != 2*fittingCount {
			t.Errorf("the queue yielded %d writes of %d bytes and refused %d, expected about %d of each", takenCount, writeBytes, refusedCount, fittingCount)
		}
	}
}

// Random requests, retries and blocks check the invariants in the comment of Queue.
func TestQueueInvariants(t *testing.T) {
	for seed := range uint64(50) {
		d, random := newQueueDriver(), rand.New(rand.NewPCG(seed, 1))
		outcomeCounts, lastProposed, hasRefusal, nextNumber := map[string]int{}, map[string]string{}, map[string]bool{}, 0
		for step := 0; step < 200 || len(d.byHash) > 0; step++ {
			for range random.IntN(4) * min(max(200-step, 0), 1) {
				names := make([]string, 1+random.IntN(1+random.IntN(60)))
				for index := range names {
					names[index], nextNumber = fmt.Sprintf("%d/%06d", random.IntN(1+random.IntN(8)), nextNumber), nextNumber+1
				}
				d.addRequest(names...)
			}
			proposed, refused := d.takeAfter(drawDuration(random, 0, 3*testInterval), random.IntN(20+int(seed)))
			for _, name := range refused {
				outcomeCounts[name], hasRefusal[name[:1]] = outcomeCounts[name]+1, true
			}
			for _, name := range proposed {
				if account := name[:1]; name < lastProposed[account] && !hasRefusal[account] {
					t.Fatalf("seed %d: write %s follows %s, expected the order of arrival", seed, name, lastProposed[account])
				}
				outcomeCounts[name], lastProposed[name[:1]] = outcomeCounts[name]+1, name
			}
		}
		for _, name := range slices.Concat(d.requests...) {
			if outcomeCounts[name] != 1 {
				t.Fatalf("seed %d: write %s has %d outcomes, expected 1", seed, name, outcomeCounts[name])
			}
		}
		if d.byteCount != 0 || d.sharedWork != 0 || len(d.accounts) != 0 || len(d.byPriority) != 0 {
			t.Fatalf("seed %d: the empty queue has %d bytes, %d accounts and %d entries", seed, d.byteCount, len(d.accounts), len(d.byPriority))
		}
	}
}

func BenchmarkQueue(b *testing.B) {
	const requestWriteCount, blockWriteCount = 100, 7500
	for name, backlogCount := range map[string]int{"no backlog": 0, "backlog of 200,000": 200_000} {
		b.Run(name, func(b *testing.B) {
			q, now, number := NewQueue(math.MaxInt), time.Now(), uint64(0)
			addWrites := func(count int) {
				for range count / requestWriteCount {
					writes := make([][]byte, requestWriteCount)
					for index := range writes {
						writes[index] = make([]byte, testWriteBytes)
						writes[index][1], number = 8, number+1
						binary.BigEndian.PutUint64(writes[index][2:], number)
					}
					q.Add(now, Origin{}, newBatch(writes), KeyIndexes{})
				}
			}
			addWrites(backlogCount)
			for b.Loop() {
				addWrites(blockWriteCount)
				q.TakeBlock(now, limitWrites(blockWriteCount), math.MaxInt)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*blockWriteCount), "ns/write")
		})
	}
}

func TestUnauthorizedWritesAreNoBacklogOfTheAccountThatTheyName(t *testing.T) {
	d, forged := newQueueDriver(), listNames("ann/forged", 4*backlogWriteCount)
	var indexes []int
	for index := range forged {
		indexes = append(indexes, index)
	}
	d.Add(d.now, Origin{}, newBatch(encodeWrites(forged...)), KeyIndexes{Unauthorized: indexes})
	d.addRequest("ann/1")
	d.requireBlock(t, 0, 1, "ann/1")
}

func TestRecoveryKeyPrecedesEveryWriteOfItsAccount(t *testing.T) {
	for _, floodCount := range []int{1, 4 * backlogWriteCount} {
		for _, deferred := range [][]string{nil, {"ann/deferred"}} {
			for _, blockWriteCount := range []int{1, 2 * (floodCount + 2)} {
				d := newQueueDriver()
				d.addRequest(listNames("ann/flood", floodCount)...)
				if deferred != nil {
					d.AddDeferred(d.now, newBatch(encodeWrites(deferred...)))
				}
				d.Add(d.now, Origin{}, newBatch(encodeWrites("ann/recovery")), KeyIndexes{Recovery: []int{0}})
				if proposed, _ := d.takeAfter(0, blockWriteCount); proposed[0] != "ann/recovery" {
					t.Errorf("after %d writes and the deferred %q, a block of %d starts with %q, expected the recovery", floodCount, deferred, blockWriteCount, proposed[0])
				}
			}
		}
	}
}

func TestBacklogOfARecoveryKeyDelaysNoOtherAccount(t *testing.T) {
	d := newQueueDriver()
	var names []string
	var keyIndexes KeyIndexes
	for index := range 4 * backlogWriteCount {
		names, keyIndexes.Recovery = append(names, fmt.Sprintf("ann/%d/recovery", index)), append(keyIndexes.Recovery, index)
	}
	d.Add(d.now, Origin{}, newBatch(encodeWrites(names...)), keyIndexes)
	d.addRequest("bob/1")
	d.requireBlock(t, 0, 1, "bob/1")
}

func TestBacklogsLeaveMemoryForOtherAccounts(t *testing.T) {
	d := newQueueDriver()
	d.Queue = NewQueue(1000 * (testWriteBytes + entryOverheadBytes))
	for _, account := range []string{"a/", "b/", "c/"} {
		d.addRequest(listNames(account, 2000)...)
	}
	if refusals := d.Add(d.now, Origin{}, newBatch(encodeWrites("other")), KeyIndexes{}); len(refusals) > 0 {
		t.Fatalf("refusals are %v, expected none", refusals)
	}
}

func TestOneAccountGetsHalfOfTheQueue(t *testing.T) {
	const fittingCount = 32
	q, queuedCount := NewQueue(fittingCount*(write.MaxBytes+entryOverheadBytes)), 0
	for number := range fittingCount {
		data := make([]byte, write.MaxBytes)
		data[len(data)-1] = byte(number)
		queuedCount += 1 - len(q.Add(time.Now(), Origin{}, newBatch([][]byte{data}), KeyIndexes{}))
	}
	if queuedCount != fittingCount/2 {
		t.Errorf("the account queued %d writes, expected %d", queuedCount, fittingCount/2)
	}
}

// Otherwise the queue would grow to burstWait again, and the gates would take the silence for the end of the overload.
func TestLimitingGateProlongsAnOverloadButStartsNone(t *testing.T) {
	for _, test := range []struct{ hadOverload, isLimited bool }{{true, true}, {true, false}, {false, true}} {
		d := newQueueDriver()
		if test.hadOverload {
			d.addRequest(listNames("first", 20)...)
			d.waitWithClosedWindow(burstWait)
			d.takeAfter(testInterval, 1)
		}
		for number := range 3 * overloadPeriod / testInterval {
			d.Add(d.now, Origin{IsLimited: test.isLimited}, newBatch(encodeWrites(fmt.Sprint("admitted", number))), KeyIndexes{})
			d.takeAfter(testInterval, 1)
		}
		d.addRequest("ann")
		d.addRequest("bob")
		if _, refused := d.takeAfter(overloadWait+testInterval, 1); len(refused) > 0 != (test.hadOverload && test.isLimited) {
			t.Errorf("%+v: the refused writes are %q, expected one only in a prolonged overload", test, refused)
		}
	}
}
