package server

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// isBacklogHalfFull reports whether the connections that wait for accept fill half of the listener's queue.
func isBacklogHalfFull(listener syscall.RawConn) (isHalfFull bool) {
	// An error means that the listener is closed, which the next accept reports.
	_ = listener.Control(func(descriptor uintptr) {
		// For a listener, these two fields are the length and the capacity of its queue.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isHalfFull = err == nil && info.Unacked > info.Sacked/2
	})
	return isHalfFull
}
