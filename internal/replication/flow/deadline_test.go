package flow

import (
	"testing"
	"time"
)

func (d *queueDriver) addCall(timeout time.Duration, names ...string) {
	d.Add(d.now, Origin{RequestID: uint64(len(d.requests)), Deadline: d.now.Add(timeout)}, newBatch(encodeWrites(names...)), KeyIndexes{})
	d.requests = append(d.requests, names)
}

func TestWriteIsDroppedOnceAllItsCallsHaveTimedOut(t *testing.T) {
	// The smaller block cannot take the whole queue.
	for _, blockWriteCount := range []int{3, 100} {
		d := newQueueDriver()
		d.addCall(testInterval/2, "expired", "retried", "without a deadline")
		d.addCall(time.Second, "retried", "timely")
		d.addRequest("without a deadline")
		d.requireBlock(t, testInterval, blockWriteCount, "retried", "without a deadline", "timely")
		d.addCall(time.Second, "expired")
		d.requireBlock(t, testInterval, blockWriteCount, "expired")
	}
}

func TestOldestCallsGoFirstOnlyAfterAnOutage(t *testing.T) {
	for _, test := range []struct {
		outage           time.Duration
		hasOutageEnded   bool
		expectedProposal []string
	}{
		{testInterval, true, []string{"ann/new", "dee/new", "bob/middle", "cy/old", "ann/old"}},
		{6 * time.Second, true, []string{"ann/new", "cy/old", "ann/old", "bob/middle", "dee/new"}},
		{6 * time.Second, false, []string{"ann/new", "cy/old", "ann/old", "bob/middle", "dee/new"}},
	} {
		d := newQueueDriver()
		d.ReportCertificate(d.now)
		if d.now = d.now.Add(test.outage); test.hasOutageEnded {
			d.ReportCertificate(d.now)
		}
		d.addCall(callTimeout, "ann/new", "dee/new")
		d.addCall(7*time.Second, "bob/middle")
		d.addCall(4*time.Second, "cy/old", "ann/old") // It takes the earlier write of its account with it.
		d.requireBlock(t, 0, 4, test.expectedProposal[:4]...)
		d.requireBlock(t, 0, 4, test.expectedProposal[4])
	}
}
