package main

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// unblockCrashOutput makes descriptor 2 non-blocking, and returns a writer in place of log that still waits for its reader.
// The runtime writes the trace of a crash to that descriptor, and a process that waited there would neither serve nor exit.
func unblockCrashOutput(log io.Writer) io.Writer {
	info, err := os.Stderr.Stat()
	if log != os.Stderr || err != nil || info.Mode().IsRegular() {
		return log
	}
	descriptor, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return log
	}
	// The flag belongs to the open file, which other processes can share, so a pipe or a terminal is opened again. A socket cannot be.
	if info.Mode()&os.ModeSocket != 0 {
		_ = unix.SetNonblock(unix.Stderr, true) // After an error here or below, the descriptor is unchanged.
	} else if reopened, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_NOCTTY, 0); err == nil {
		_ = unix.Dup2(reopened, unix.Stderr)
		_ = unix.Close(reopened)
	}
	return os.NewFile(uintptr(descriptor), os.Stderr.Name())
}
