//go:build linux || darwin

package suspend

import (
	"time"

	"golang.org/x/sys/unix"
)

// NewSystemMeter returns a meter of the system's clocks.
func NewSystemMeter() *Meter {
	return NewMeter(Clocks{
		ReadContinuous: func() time.Duration { return readClock(continuousClockID) },
		ReadAwake:      func() time.Duration { return readClock(awakeClockID) },
	})
}

func readClock(clockID int32) time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(clockID, &reading) // Every kernel that Go supports has both clocks.
	return time.Duration(reading.Nano())
}
