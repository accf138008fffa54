//go:build !linux

package server

import "syscall"

// isBacklogHalfFull reports false, because only Linux can empty a listener's queue.
func isBacklogHalfFull(syscall.RawConn) bool { return false }
