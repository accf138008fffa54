// Package history defines the record of a fault run, and checks it against the promises of
// docs/promises.md. The checker sees only what clients sent and received, and when faults held.
package history

import (
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

// Version is the format version of a history file.
const Version = 1

// Time is the recording machine's time in Unix microseconds. No injected clock fault affects it.
type Time int64

// Sub returns the duration from other to t.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t-other) * time.Microsecond }

// Add returns the time that is duration after t.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// String returns the time of day in UTC, which locates it in the replicas' logs.
func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

// History is everything that one run recorded. The lists are in no particular order.
type History struct {
	Header           Header
	Reads            []Read
	Writes           []Write
	Faults           []Fault
	Stalls           []Stall
	Failures         []Failure
	InvalidResponses []InvalidResponse
	ChangePages      []ChangePage
	AccountDeletions []AccountDeletion
	IndexReads       []IndexRead
	FalseTimestamps  []FalseTimestamp
	// Audit is nil if the run ended early.
	Audit *Audit
}

// Header names the documents that the cluster held before the first write.
type Header struct {
	Version  int            `json:"version"`
	Workload *workload.Spec `json:"workload"`
	Scale    float64        `json:"scale"`
}

// AnyReplica is the Call.Replica of a client that knows every endpoint.
const AnyReplica = -1

// Call is what reads and writes have in common.
type Call struct {
	Client  string `json:"client"`
	Session int    `json:"session"`
	// Replica is the only replica that the client knows, or AnyReplica. Promise 6 covers only the latter.
	Replica int  `json:"replica"`
	Start   Time `json:"start"`
	End     Time `json:"end"`
	// Error is empty if the call returned an answer, a receipt or a proven rejection.
	Error string `json:"error,omitempty"`
	// Height is that of the answer's root or of the write's block, and BlockTime that block's timestamp.
	Height    uint64 `json:"height,omitempty"`
	BlockTime Time   `json:"block_time,omitempty"`
}

// Read is one feed call.
type Read struct {
	Call
	Request workload.Request `json:"request"`
	MaxAge  time.Duration    `json:"max_age"`
	// StateRoot holds the first 8 bytes of the root, which suffice to detect a fork.
	StateRoot uint64           `json:"state_root,omitempty"`
	Digest    reference.Digest `json:"digest,omitzero"`
	HasMore   bool             `json:"has_more,omitempty"`
	// IsDelta means that the response left out what the client held from an earlier one.
	IsDelta bool `json:"delta,omitempty"`
	// IsWatched means that a watch yielded the answer. Its session has no other calls.
	IsWatched bool `json:"watched,omitempty"`
}

// The values of Write.Outcome other than the reason of a rejection.
const (
	Applied = "applied"
	NotSent = "not_sent"
	Unknown = "unknown"
)

// Write is one write call. If the call failed, Outcome, Height, BlockTime and Position come from a
// later lookup of its result.
type Write struct {
	Call
	Write workload.Write `json:"write"`
	// Signed is when Session.Submit returned, which fixes the write's order in its session.
	Signed   Time   `json:"signed,omitempty"`
	Outcome  string `json:"outcome"`
	Position int    `json:"position,omitempty"`
}

// isAcknowledged reports whether the call itself returned a receipt.
func (w *Write) isAcknowledged() bool { return w.Error == "" && w.Outcome == Applied }

// Fault is one injected fault. It may have held from Start to End, and certainly held from
// Injected to Healing.
type Fault struct {
	Kind     string `json:"kind"`
	Detail   string `json:"detail,omitempty"`
	Start    Time   `json:"start"`
	Injected Time   `json:"injected"`
	Healing  Time   `json:"healing"`
	End      Time   `json:"end"`
	// Recovered is when every replica voted and served again, or 0 if that was not observed.
	Recovered Time `json:"recovered,omitempty"`
	// IsQuorumLost means that no quorum of running replicas was connected.
	IsQuorumLost bool `json:"quorum_lost,omitempty"`
	// Isolated lists the replicas that were cut off from the quorum.
	Isolated []int `json:"isolated,omitempty"`
	// IsOverCapacity means that the replicas could not execute all writes that the clients offered.
	IsOverCapacity bool `json:"over_capacity,omitempty"`
	// LyingEndpoint is the endpoint that altered responses, and AlteredCount their number.
	LyingEndpoint string `json:"lying_endpoint,omitempty"`
	AlteredCount  int    `json:"altered_count,omitempty"`
	// PeakMemory is the most anonymous memory that a replica had resident until the recovery, and MemorySetting
	// its setting "memory", in bytes. Both are 0 if they were not measured.
	PeakMemory    int64 `json:"peak_memory,omitempty"`
	MemorySetting int64 `json:"memory_setting,omitempty"`
	// Overload is set if the fault was an overload.
	Overload *Overload `json:"overload,omitempty"`
}

// FalseTimestamp is the timestamp that a lying leader gave a block, and the true time of that proposal.
type FalseTimestamp struct {
	BlockTime Time `json:"block_time"`
	Proposed  Time `json:"proposed"`
}

// InvalidResponse is a response that failed verification, whether or not a retry hid that from the call.
type InvalidResponse struct {
	Time     Time   `json:"time"`
	Client   string `json:"client"`
	Endpoint string `json:"endpoint"`
	Error    string `json:"error"`
}

// Stall is a period in which the recording machine did not run a timer or finish an fsync. It is
// evidence beside a violation, and excuses none.
type Stall struct {
	Resource string `json:"resource"`
	Start    Time   `json:"start"`
	End      Time   `json:"end"`
}

// Failure is something that the run itself found wrong, such as a replica that did not recover.
type Failure struct {
	Time    Time   `json:"time"`
	Message string `json:"message"`
}

// Audit compares two verified scans of all documents: before the first write, and after the last
// fault once every write has its outcome.
type Audit struct {
	Time Time `json:"time"`
	// Changes maps the key of each document that differs to its final value, or to "" if it is gone.
	Changes Documents `json:"changes"`
}
