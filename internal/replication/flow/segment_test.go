package flow

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const testSegmentBytes = 100_000

func newLargeBatch(name string) Batch {
	data := encodeWrites(name)[0]
	for len(data) < 10*testSegmentBytes {
		data = append(data, byte(len(data)%251))
	}
	return Batch{Writes: [][]byte{data}, Allowances: []work.Units{testWriteWork}}
}

// takeSegments takes blocks until the queue is empty, and calls beforeBlock with the number of each. It returns the writes that a
// state machine would execute, with their allowances.
func (d *queueDriver) takeSegments(t *testing.T, beforeBlock func(number int)) (executed Batch) {
	var joined []byte
	for number := 0; len(d.byHash) > 0; number++ {
		beforeBlock(number)
		d.now = d.now.Add(3 * testInterval)
		d.ReportCertificate(d.now)
		batch, refusals := d.TakeBlock(d.now, BlockLimit{Bytes: testSegmentBytes, Work: math.MaxInt64, SegmentBytes: testSegmentBytes}, math.MaxInt)
		if byteCount := len(slices.Concat(batch.Writes...)); len(refusals) > 0 || byteCount > 2*testSegmentBytes {
			t.Fatalf("block %d has %d bytes and the refusals %v, expected at most %d and none", number, byteCount, refusals, 2*testSegmentBytes)
		}
		for index, data := range batch.Writes {
			if index == len(batch.Writes)-1 && batch.SegmentKind != write.NoSegment {
				if batch.SegmentKind == write.FirstSegment {
					joined = nil
				}
				if joined = append(joined, data...); batch.SegmentKind != write.LastSegment {
					continue
				}
				data = joined
			}
			executed.add(data, batch.Allowances[index])
		}
	}
	return executed
}

func TestSmallWritesOfOtherAccountsPassBetweenTheSegmentsOfAWrite(t *testing.T) {
	d, large, others := newQueueDriver(), newLargeBatch("ann/large"), listNames("", 8)
	d.Add(d.now, Origin{}, large, KeyIndexes{})
	executed := d.takeSegments(t, func(number int) {
		if number < len(others) {
			d.addRequest(others[number])
		} else if number == len(others) {
			d.addRequest("ann/later")
		}
	})
	expected := slices.Concat(encodeWrites(others...), large.Writes, encodeWrites("ann/later"))
	if !slices.EqualFunc(executed.Writes, expected, bytes.Equal) || work.Sum(executed.Allowances) != work.Units(len(expected))*testWriteWork {
		t.Errorf("the blocks have %d writes with the allowances %v, expected the small ones, the large one and its account's later one", len(executed.Writes), executed.Allowances)
	}
}

func TestSplitStartsOverAfterADeferredWriteOvertakesIt(t *testing.T) {
	d, large, deferred := newQueueDriver(), newLargeBatch("ann/large"), newLargeBatch("ann/deferred")
	d.recovery.outage, d.recovery.start = maxStall, d.now
	d.Add(d.now, Origin{}, large, KeyIndexes{})
	executed := d.takeSegments(t, func(number int) {
		if number == 2 {
			d.AddDeferred(d.now, deferred)
		}
	})
	if !slices.EqualFunc(executed.Writes, slices.Concat(deferred.Writes, large.Writes), bytes.Equal) {
		t.Errorf("the blocks have %d writes, expected the deferred one and then the other, both whole", len(executed.Writes))
	}
}
