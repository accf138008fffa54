package config

import "time"

// FaultsFileName names the file in a replica's directory that holds Faults as
// JSON. Only a binary built with the tag "faultinjection" reads it: at start
// and then every 20 ms. A normal binary contains none of the faulty behavior.
const FaultsFileName = "faults.json"

// Faults describes the misbehavior that a test injects into one replica.
type Faults struct {
	// ClockOffset is added to the replica's wall clock.
	ClockOffset time.Duration `json:"clock_offset"`
	// ExtraWrites are encoded writes that the replica, while it leads, adds to
	// each of its blocks without checking their signatures.
	ExtraWrites [][]byte `json:"extra_writes"`
	// RulesVersion, unless 0, is the rules version of the blocks that the replica proposes.
	RulesVersion uint8 `json:"rules_version"`
	// DeceivedPeers are the followers to which the replica, while it leads, sends other blocks than
	// to the rest: the same heights and timestamps, without their writes.
	DeceivedPeers []uint32 `json:"deceived_peers"`
	// FalseBlockTime, unless nil, gives the timestamps of the blocks that the replica proposes. Its
	// messages still carry its true clock.
	FalseBlockTime *FalseBlockTime `json:"false_block_time"`
	// ClaimsCommit makes the replica, while it leads, declare each entry committed when it sends it.
	ClaimsCommit bool `json:"claims_commit"`
	// ExecutionDelay postpones the execution of each block, so that the replica
	// lags by this much.
	ExecutionDelay time.Duration `json:"execution_delay"`
	// TransitionDelay postpones the write that stores the end of an epoch, as a slow disk does.
	TransitionDelay time.Duration `json:"transition_delay"`
	// CheckpointDelay postpones each checkpoint that runs beside execution.
	CheckpointDelay time.Duration `json:"checkpoint_delay"`
	// WriteCost is added to the execution time of each write in a block, so that the replica's
	// capacity is low and does not depend on the machine.
	WriteCost time.Duration `json:"write_cost"`
	// StepCost is added to the execution time of each block that runs a step of the jobs.
	StepCost time.Duration `json:"step_cost"`
}

// FalseTimestampFormat is the line that a replica with a FalseBlockTime logs for each block that it proposes:
// the block's timestamp, and the true time, in Unix microseconds.
const FalseTimestampFormat = "false timestamp %d proposed at %d\n"

// FalseBlockTime is a clock that shows Start plus Offset at the true time Start, and advances by Rate
// seconds in each true second.
type FalseBlockTime struct {
	Start  time.Time     `json:"start"`
	Offset time.Duration `json:"offset"`
	Rate   float64       `json:"rate"`
}
