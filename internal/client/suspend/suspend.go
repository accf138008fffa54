// Package suspend measures the time for which the system has been suspended, which Go's monotonic clock omits on
// Linux, Android, macOS and iOS. On Windows, that clock is the interrupt time, which includes it.
package suspend

import (
	"sync/atomic"
	"time"
)

// Clocks are two clocks of the system that differ only in whether they count a suspension.
type Clocks struct {
	ReadContinuous, ReadAwake func() time.Duration
}

// Meter measures the growth of the difference between its clocks. A delay between two readings can only lower the result,
// so that is exactly 0 without a suspension, and adds nothing to the simulated time of testing/synctest. It is safe for
// concurrent use.
type Meter struct {
	clocks Clocks
	// initialDifference is an upper bound, and suspendedTime the greatest lower bound so far.
	initialDifference time.Duration
	suspendedTime     atomic.Int64
}

// NewMeter returns a meter that starts at 0.
func NewMeter(clocks Clocks) *Meter {
	awake := clocks.ReadAwake()
	return &Meter{clocks: clocks, initialDifference: clocks.ReadContinuous() - awake}
}

// GetSuspendedTime returns the total from NewMeter to the last Update, which never decreases. For a nil meter it is 0.
func (m *Meter) GetSuspendedTime() time.Duration {
	if m == nil {
		return 0
	}
	return time.Duration(m.suspendedTime.Load())
}

// Update reads both clocks, which takes two system calls on Linux. For a nil meter it does nothing.
func (m *Meter) Update() {
	if m == nil {
		return
	}
	continuous := m.clocks.ReadContinuous()
	measured := int64(continuous - m.clocks.ReadAwake() - m.initialDifference)
	for {
		previous := m.suspendedTime.Load()
		if measured <= previous || m.suspendedTime.CompareAndSwap(previous, measured) {
			return
		}
	}
}
