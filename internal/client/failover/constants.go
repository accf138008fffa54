package failover

import "time"

// docs/spec/transport.md has the rules that use these constants, and the TypeScript SDK has the same values.
const (
	// The first hedge starts after hedgeLatencyFactor times the average latency, in which a new sample has the weight
	// 1/latencyWeight. initialHedgeDelay applies before the first sample.
	hedgeLatencyFactor = 3
	latencyWeight      = 16
	initialHedgeDelay  = 300 * time.Millisecond
	// A read is hedged early enough to hide a replica that has lost power. A write or a nonce takes a block.
	minReadHedgeDelay  = 30 * time.Millisecond
	minBlockHedgeDelay = 750 * time.Millisecond
	// After lossTimeout an attempt may be lost, and after silenceTimeout its connection may be dead.
	lossTimeout    = time.Second
	silenceTimeout = 2 * time.Second
	// minBlockedTimeout is the least time for which a connection may refuse the headers of all requests.
	minBlockedTimeout = 5 * time.Second
	// A call that has been unanswered for twice silenceTimeout hedges at each searchInterval, up to maxSearchWidth
	// pending attempts. If half of the endpoints are silent, so are all of those in 0.02% of the calls.
	searchInterval = 400 * time.Millisecond
	maxSearchWidth = 12
	// probeInterval is the least time between two probes of a class. A hedge that cannot start checks again after pollInterval.
	probeInterval = 250 * time.Millisecond
	pollInterval  = 50 * time.Millisecond
	// stallTimeout is how long a response may pause and still count as advancing. TLS delivers a record of 16 KiB only when it is
	// complete, which takes that long at 5,500 bytes a second.
	stallTimeout = 3 * time.Second

	// LargeBytes is the size above which a body takes seconds on a slow link. Socket buffers and proxies hide the progress
	// of an upload, so it is presumed to run at minUploadBytesPerSecond.
	LargeBytes              = 16_000
	minUploadBytesPerSecond = 10_000
	// A large request has up to largeAttemptLimit pending attempts, or a majority of the endpoints if that is more.
	largeAttemptLimit = 5

	minPenalty          = 200 * time.Millisecond
	invalidPenalty      = 30 * time.Second
	maxPenaltyDoublings = 4
	minBackoff          = 20 * time.Millisecond
	// suspicionLifetime outlasts the penalties that a late nonce exchange causes, and the read that has met them.
	suspicionLifetime = 10 * time.Second
	// maxBackoff is also how long other endpoints are preferred to a busy one.
	maxBackoff = time.Second

	// Each call earns 1, so the attempts that the budget pays for add at most 10% to the load after an initial burst.
	attemptCost = 10
	maxBudget   = 200 * attemptCost

	// A write overload that is shorter than lastingOverloadTime may be only the backlog of an outage, which has also emptied
	// the budget. An overload ends after overloadTimeout without a refusal, so brief ones that recur do not count as lasting.
	lastingOverloadTime = 3 * time.Second
	overloadTimeout     = 2 * time.Second
	// In a lasting overload, a write repeats an endpoint only if its call is younger than maxShedRetryAge, and after a backoff of at
	// most that. So the caller has its refusal within 1.5 s. An upload and a call that has met an outage are exempt,
	// because either takes longer than that by itself.
	maxShedRetryAge = 500 * time.Millisecond

	// WriteSlotFactor scales Config.MaxInFlight for writes, which each last a block or two.
	WriteSlotFactor = 4
	maxQueueLength  = 16_384
	// Once the oldest read has queued for 1/queueDivisor of its timeout, only one slot in queueDivisor goes to the oldest.
	queueDivisor = 16

	// A refusal is final after minRefusalCount refusals that come from a majority of the members or from maxRefuserCount
	// endpoints. Fewer than minRefusalCount endpoints may be load balancers, which must refuse maxRefuserCount routes.
	minRefusalCount = 3
	maxRefuserCount = 8
)
