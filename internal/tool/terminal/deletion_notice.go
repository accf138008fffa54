package terminal

import "time"

const deletionNoticeDelay = 5 * time.Second

// ScheduleDeletionNotice calls notify on another goroutine, unless the wait for an account's deletion stops the timer first.
func ScheduleDeletionNotice(notify func(message string)) *time.Timer {
	return time.AfterFunc(deletionNoticeDelay, func() {
		notify("waiting for the deletion of an account; `proofjoin status` shows whether it is blocked")
	})
}
