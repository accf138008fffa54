package suspend

import "golang.org/x/sys/unix"

const (
	continuousClockID = unix.CLOCK_BOOTTIME
	awakeClockID      = unix.CLOCK_MONOTONIC
)
