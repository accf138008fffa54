package flow

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// nameSuperseding returns a name for encodeWrites that reaches the write's number of superseded writes.
func nameSuperseding(name string) string { return fmt.Sprintf("%-25s", name) }

func (d *queueDriver) deferWrites(names ...string) {
	d.AddDeferred(d.now, newBatch(encodeWrites(names...)))
}

func TestDeferredWritesStayAheadInEveryLaterBlock(t *testing.T) {
	d := newQueueDriver()
	d.addRequest("a/1", "a/2", "a/3")
	d.requireBlock(t, testInterval, 2, "a/1", "a/2")
	d.deferWrites("a/1", "a/2")
	d.requireBlock(t, testInterval, 1, "a/1")
	d.requireBlock(t, testInterval, 10, "a/2", "a/3")
}

func TestWriteThatIsDeferredAgainKeepsItsPosition(t *testing.T) {
	d := newQueueDriver()
	d.addRequest("a/1", "a/2")
	d.requireBlock(t, testInterval, 2, "a/1", "a/2")
	d.deferWrites("a/1", "a/2")
	d.requireBlock(t, testInterval, 1, "a/1")
	d.deferWrites("a/1")
	d.requireBlock(t, testInterval, 10, "a/1", "a/2")
}

func TestSupersedingWriteWaitsForTheExecutionOfItsAccountsBlocks(t *testing.T) {
	d, second, other := newQueueDriver(), nameSuperseding("a/2"), nameSuperseding("b/1")
	d.addRequest("a/1")
	d.requireBlock(t, testInterval, 10, "a/1")
	d.AddProposal(1)
	d.addRequest(second, "a/3", other)
	d.requireBlock(t, testInterval, 10, other)
	d.AddProposal(2)
	wasReleased := d.HasReleasedWrites()
	d.deferWrites("a/1")
	d.ReportExecution(1)
	isReleased := d.HasReleasedWrites()
	d.requireBlock(t, testInterval, 10, "a/1", second, "a/3")
	if wasReleased || !isReleased || d.HasReleasedWrites() {
		t.Errorf("HasReleasedWrites is %t before the execution, %t after it and %t after the next block, expected true only after the execution", wasReleased, isReleased, d.HasReleasedWrites())
	}
}

func TestExecutionWithoutADeferralReleasesAHeldWrite(t *testing.T) {
	d, second := newQueueDriver(), nameSuperseding("a/2")
	d.addRequest("a/1")
	d.requireBlock(t, testInterval, 10, "a/1")
	d.AddProposal(1)
	d.addRequest(second)
	d.requireBlock(t, testInterval, 10)
	wasReleased := d.HasReleasedWrites()
	if d.ReportExecution(1); wasReleased || !d.HasReleasedWrites() {
		t.Errorf("HasReleasedWrites is %t before the execution and %t after it, expected false and true", wasReleased, d.HasReleasedWrites())
	}
	d.requireBlock(t, 0, 10, second)
}

func TestDeferredWriteNeedsNoBlockInterval(t *testing.T) {
	d := newQueueDriver()
	d.deferWrites("a/1")
	isReleased := d.HasReleasedWrites()
	if d.requireBlock(t, 0, 10, "a/1"); !isReleased || d.HasReleasedWrites() {
		t.Errorf("HasReleasedWrites is %t after the deferral and %t after the next block, expected true and false", isReleased, d.HasReleasedWrites())
	}
}

// newSignedBatch ends each write with its name, in place of a signature.
func newSignedBatch(names ...string) Batch {
	batch := newBatch(encodeWrites(names...))
	for index, data := range batch.Writes {
		copy(data[len(data)-len(names[index]):], names[index])
	}
	return batch
}

func TestNewLeaderProposesADeferredWriteBeforeItsSuccessor(t *testing.T) {
	for _, isForwardedAgain := range []bool{false, true} {
		d, deferrals, deferred, second := newQueueDriver(), &Deferrals{}, newSignedBatch("a/1"), nameSuperseding("a/2")
		deferrals.AddBlock(d.now, nil, newSignedBatch("b/1", "a/1"))
		deferrals.AddBlock(d.now, newSignedBatch("b/1").Writes, Batch{})
		d.Clear()
		d.AddProposal(1)
		d.addRequest(second)
		if isForwardedAgain {
			d.Add(d.now, Origin{}, deferred, KeyIndexes{})
		}
		d.requireBlock(t, testInterval, 10)
		d.AddDeferred(d.now, deferrals.TakeUnqueued(2))
		d.ReportExecution(1)
		batch, _ := d.TakeBlock(d.now, limitWrites(10), math.MaxInt)
		if expected := slices.Concat(deferred.Writes, encodeWrites(second)); !reflect.DeepEqual(batch.Writes, expected) {
			t.Errorf("the block has %q, expected %q", batch.Writes, expected)
		}
		if sameTerm, nextTerm := deferrals.TakeUnqueued(2), deferrals.TakeUnqueued(3); len(sameTerm.Writes) != 0 || len(nextTerm.Writes) != 1 {
			t.Errorf("%d writes remain for the same term and %d for the next, expected 0 and 1", len(sameTerm.Writes), len(nextTerm.Writes))
		}
		if deferrals.AddBlock(d.now.Add(callTimeout), nil, Batch{}); len(deferrals.writes) > 0 {
			t.Errorf("%d writes remain after their calls have timed out, expected none", len(deferrals.writes))
		}
	}
}

func TestDeferredWriteOutlastsTheRefusalsOfAnOverload(t *testing.T) {
	d, second := newQueueDriver(), nameSuperseding("a/2")
	d.deferWrites("a/1")
	d.waitWithClosedWindow(2 * burstWait)
	d.addRequest(second)
	d.requireBlock(t, testInterval, 10, "a/1", second)
}

func TestHoldEndsWithoutARefusalIfTheLeaderExecutesNothing(t *testing.T) {
	d, second := newQueueDriver(), nameSuperseding("a/2")
	d.addRequest("a/1")
	d.requireBlock(t, testInterval, 10, "a/1")
	d.AddProposal(1)
	d.addRequest(second)
	d.isOverloaded, d.lastOverload = true, d.now
	for range maxHold/testInterval - 1 {
		d.requireBlock(t, testInterval, 10)
	}
	d.requireBlock(t, testInterval, 10, second)
}

// Up to three blocks are unexecuted, and each defers random writes with the later ones of their accounts.
func TestDeferralsNeverLetASupersedingWriteOvertake(t *testing.T) {
	for seed := range uint64(200) {
		d, random := newQueueDriver(), rand.New(rand.NewPCG(seed, 0))
		var pending []string
		var blocks [][]string
		for number := int64(1); number < 30 || len(pending) > 0; number++ {
			for index := random.IntN(4); index > 0 && number < 30; index-- {
				name := fmt.Sprint(random.IntN(3), "/", number, "-", index)
				if random.IntN(2) == 0 {
					name = nameSuperseding(name)
				}
				d.addRequest(name)
				pending = append(pending, name)
			}
			proposed, refused := d.takeAfter(ms, 1+random.IntN(6))
			if d.AddProposal(number); len(refused) > 0 || number == 500 {
				t.Fatalf("seed %d: block %d refuses %q and leaves %q, expected all writes to execute", seed, number, refused, pending)
			}
			for blocks = append(blocks, proposed); len(blocks) > random.IntN(4); blocks = blocks[1:] {
				var deferred []string
				for _, name := range blocks[0] {
					hasSameAccount := func(other string) bool { return other[0] == name[0] }
					if random.IntN(4) == 0 || slices.ContainsFunc(deferred, hasSameAccount) {
						deferred = append(deferred, name)
						continue
					}
					if oldest := pending[slices.IndexFunc(pending, hasSameAccount)]; oldest != name && strings.HasSuffix(name, " ") {
						t.Fatalf("seed %d: %q executes before %q", seed, name, oldest)
					}
					pending = slices.DeleteFunc(pending, func(other string) bool { return other == name })
				}
				d.deferWrites(deferred...)
				d.ReportExecution(number - int64(len(blocks)) + 1)
			}
		}
	}
}
