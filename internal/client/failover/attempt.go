package failover

import (
	"sync/atomic"
	"time"
)

// attempt is what the state machine knows of one HTTP request.
type attempt struct {
	target *endpoint
	class  Class
	route  uint32
	// After transferDeadline, nothing that target sends postpones a hedge. See call.getTransferDeadline.
	start, transferDeadline, endTime instant
	// isPending means that the call still waits for the response.
	isPending, holdsSlot, isProbe, isDeclinable bool
	// hasTimedOut means that the attempt was pending at the call's deadline.
	hasTimedOut bool
	// isUpload marks a request of Request.Upload, and awaitedUpload, unless nil, a wait for the results of that one.
	isUpload      bool
	awaitedUpload *attempt
	failure       *Failure
	requestBytes  int

	// The driver sets the remaining fields. It calls table.finishAttempt for a canceled request too.
	cancelAfter func(time.Duration)
	// progressTime is the instant of the response's headers or its last bytes so far, or 0 before the headers and after the end.
	progressTime, receivedBytes atomic.Int64
}

func (a *attempt) hasFailedAs(kind Kind) bool { return a.failure != nil && a.failure.Kind == kind }

func (a *attempt) isStale() bool { return a.hasFailedAs(Behind) || a.hasFailedAs(Outdated) }

func (a *attempt) isLarge() bool { return a.requestBytes > LargeBytes }

func (a *attempt) getUploadTime() time.Duration {
	if !a.isLarge() {
		return 0
	}
	return time.Duration(a.requestBytes) * time.Second / minUploadBytesPerSecond
}

// getQuietTime returns the time from which the attempt has transferred nothing.
func (a *attempt) getQuietTime() instant {
	return max(min(a.start+a.getUploadTime(), a.transferDeadline), instant(a.progressTime.Load()))
}

func (a *attempt) isAdvancing(now instant) bool {
	return now < instant(a.progressTime.Load())+stallTimeout
}

// isTrickling reports whether the response has outlasted its transfer deadline. If another one overtakes it, the link was not the cause.
func (a *attempt) isTrickling(now instant) bool {
	return a.isAdvancing(now) && now >= a.transferDeadline
}

// showsLostUpload reports whether a failed wait means that the writes were dropped or shed.
func (a *attempt) showsLostUpload() bool {
	return a.awaitedUpload != nil && (a.hasFailedAs(Pending) || a.hasFailedAs(Overloaded) && a.target == a.awaitedUpload.target)
}

// detach lets a small pending attempt run until it is silent. Canceling an HTTP/1.1 request closes its
// connection, and reconnecting for each lost hedge turns an overload into a collapse.
func (a *attempt) detach(now instant, hasTimedOut bool) {
	if !a.isPending {
		return
	}
	if a.isPending, a.hasTimedOut = false, hasTimedOut; a.isLarge() {
		a.cancelAfter(0)
	} else {
		a.cancelAfter(a.start + silenceTimeout - now)
	}
}
