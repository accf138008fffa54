package server

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var pollMode = os.Getenv("PJ_POLL")
var pollDelay, _ = time.ParseDuration(os.Getenv("PJ_DELAY"))

// poller is an epoll instance with the clients' sockets.
type poller struct {
	descriptor int
	outer      int
	file       *os.File
	raw        syscall.RawConn
	lastWake   time.Time

	mutex   sync.RWMutex
	sockets map[int32]*socket
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the poller of the client connections: %w", err)
	}
	p := &poller{descriptor: descriptor, sockets: map[int32]*socket{}}
	p.outer = descriptor
	if pollMode == "oneshot" || pollMode == "block" {
		p.outer, _ = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	}
	if pollMode == "oneshot" {
		unix.EpollCtl(p.outer, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
	}
	unix.SetNonblock(p.outer, true)
	p.file = os.NewFile(uintptr(p.outer), "poller")
	p.raw, err = p.file.SyscallConn()
	return p, err
}

func (p *poller) close() { p.file.Close() }

func (p *poller) appendReady(ready []*connection, mayBlock bool) (_ []*connection, isOpen bool) {
	var events [128]unix.EpollEvent
	poll := func() int {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno != 0 {
			return 0
		}
		return int(count)
	}
	count := 0
	if mayBlock && pollDelay > 0 {
		if count = poll(); count == 0 {
			if d := pollDelay - time.Since(p.lastWake); d > 0 {
				if pollMode == "block" {
					ts := unix.NsecToTimespec(int64(d))
					unix.Nanosleep(&ts, nil)
				} else {
					time.Sleep(d)
				}
			}
		}
	}
	switch {
	case count > 0:
	case !mayBlock:
		count = poll()
	case pollMode == "block":
		count, _ = unix.EpollWait(p.descriptor, events[:], -1)
		count = max(count, 0)
		p.lastWake = time.Now()
	default:
		if p.raw.Read(func(uintptr) bool {
			if count = poll(); count == 0 && pollMode == "oneshot" {
				event := unix.EpollEvent{Events: unix.EPOLLONESHOT | unix.EPOLLIN}
				unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.outer), unix.EPOLL_CTL_MOD, uintptr(p.descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
			} else if pollMode == "oneshot" {
				var event unix.EpollEvent
				unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.outer), uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
			}
			return count > 0
		}) != nil {
			return ready, false
		}
		p.lastWake = time.Now()
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, event := range events[:count] {
		if s := p.sockets[event.Fd]; s != nil && s.notify(event.Events) {
			ready = append(ready, s.owner)
		}
	}
	return ready, true
}
