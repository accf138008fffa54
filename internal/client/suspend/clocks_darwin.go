package suspend

import "golang.org/x/sys/unix"

// These are mach_continuous_time and mach_absolute_time.
const (
	continuousClockID = unix.CLOCK_MONOTONIC_RAW
	awakeClockID      = unix.CLOCK_UPTIME_RAW
)
