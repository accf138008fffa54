package flow

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// countRefusalsAfterACrash returns how many of the writes that arrive in the 2 minutes after an outage of 6 s are refused.
// load arrive in each testInterval, and a block takes 100, or coldCapacity in the first 15 s.
func countRefusalsAfterACrash(load, coldCapacity int) (refusedCount int) {
	const outage, coldTime = 6 * time.Second, 15 * time.Second
	d, getCapacity := newQueueDriver(), newPulse(0, coldTime, coldCapacity, 100)
	d.ReportCertificate(d.now)
	d.now = d.now.Add(outage)
	d.addRequest(listNames("backlog", load*int(outage/testInterval))...)
	for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += testInterval {
		d.addRequest(listNames(fmt.Sprint(elapsed), load)...)
		_, refused := d.takeAfter(testInterval, getCapacity(elapsed))
		refusedCount += len(slices.DeleteFunc(refused, func(name string) bool { return strings.HasPrefix(name, "backlog") }))
	}
	return refusedCount
}

// A replica with a cold cache has about half of its capacity. journal/bugs/slow-restarts.md has the runs of real clusters.
func TestKnownIssueCrashNearTheCapacityFailsWrites(t *testing.T) {
	for _, current := range []struct {
		load, coldCapacity int
		isRefusalExpected  bool
	}{{98, 100, false}, {90, 50, true}, {90, 100, false}, {50, 50, false}} {
		if count := countRefusalsAfterACrash(current.load, current.coldCapacity); (count > 0) != current.isRefusalExpected {
			t.Errorf("%d writes were refused, expected %+v", count, current)
		}
	}
}
