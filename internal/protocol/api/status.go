package api

import "time"

// MaxReadyRootAge is the root age above which a replica is not ready. It is below the clients'
// default freshness bound, and above the time that an election takes.
const MaxReadyRootAge = 4 * time.Second

// State says whether a replica serves.
type State string

// The states of a replica. It answers only in Serving and Draining.
const (
	// Starting means that the replica opens its disk, or checks with its peers that the disk is current.
	Starting State = "starting"
	// Syncing means that the replica copies the state from its peers.
	Syncing State = "syncing"
	// CatchingUp means that the replica executes the blocks that it missed.
	CatchingUp State = "catching-up"
	// Serving means that the replica answers under its newest certified root.
	Serving State = "serving"
	// Draining means that the replica still answers, and is about to exit.
	Draining State = "draining"
	// Recovering means that an error interrupted the replica, and that it restarts by itself.
	Recovering State = "recovering"
	// Stopped means that the replica needs an operator.
	Stopped State = "stopped"
)

// Status is the JSON body at StatusPath. It is a replica's own report, and nothing proves it.
type Status struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	Replica   uint32 `json:"replica"`
	// Role is "leader", "follower", "non-voter", "joining" or "removed".
	Role  string `json:"role"`
	State State  `json:"state"`
	// Reason explains a State other than Serving, or what impairs a serving replica.
	Reason string `json:"reason,omitempty"`
	// IsPreloading means that the replica still fills its cache, and is slower until then.
	IsPreloading bool `json:"preloading,omitempty"`
	// Leader is null while the replica knows no leader.
	Leader *uint32 `json:"leader"`
	Term   uint64  `json:"term"`

	CommittedHeight  uint64 `json:"committed_height"`
	ExecutedHeight   uint64 `json:"executed_height"`
	CertifiedHeight  uint64 `json:"certified_height"`
	CheckpointHeight uint64 `json:"checkpoint_height"`
	// BackupHeight is that of the newest certified root that the replica can supply, also while it does not serve.
	BackupHeight uint64 `json:"backup_height,omitempty"`
	// ConfirmsBackups is false for the releases up to 39b53940, which supply a backup without asking the other voters.
	ConfirmsBackups bool `json:"confirms_backups"`
	// OldestHeight is the lowest height that a request can still name.
	OldestHeight uint64 `json:"oldest_height"`

	// Time is the replica's clock, and RootAgeSeconds the age of its newest root: by that clock, or
	// by the monotonic one or the newest certificate if that gives more.
	Time           time.Time `json:"time"`
	RootAgeSeconds float64   `json:"root_age_seconds"`
	// ClockOffsetSeconds is the replica's clock minus the leader's, corrected for the network delay. Its error is
	// at most ClockUncertaintySeconds, which is half the round trip between them.
	ClockOffsetSeconds      float64 `json:"clock_offset_seconds"`
	ClockUncertaintySeconds float64 `json:"clock_uncertainty_seconds"`

	Epoch      uint64 `json:"epoch"`
	VoterCount int    `json:"voter_count"`
	Quorum     int    `json:"quorum"`
	// MissingSigners lists the voters whose signature is in no recent certificate. A certificate
	// needs only a quorum, so a voter that is merely the slowest can be listed.
	MissingSigners []uint32 `json:"missing_signers"`
	// MembershipChanges counts the changes that have taken effect.
	MembershipChanges uint64 `json:"membership_changes"`
	// IsJoint means that the newest root is in a joint configuration, whose outgoing voters are still needed.
	IsJoint bool `json:"joint,omitempty"`

	// SchemaChange is omitted unless the last change is unfinished or has violations.
	SchemaChange *SchemaChange `json:"schema_change,omitempty"`

	// Documents counts the documents of each collection under the newest root.
	Documents     map[string]uint64 `json:"documents"`
	QueriesServed uint64            `json:"queries_served"`
	// StartTime is when the process started, and its counters with it.
	StartTime time.Time `json:"start_time"`
	// CPUSeconds is the user and system time of the process.
	CPUSeconds    float64 `json:"cpu_seconds"`
	ResidentBytes uint64  `json:"resident_bytes"`
	DiskBytes     uint64  `json:"disk_bytes"`
	// Integrity is omitted while no state is open.
	Integrity *Integrity `json:"integrity,omitempty"`
}

// Integrity describes the search for damage in a replica's state, and its repair, since that state was opened.
type Integrity struct {
	// ScrubPasses counts the finished reads of all files, and ScrubProgress, from 0 to 1, is the share that the last one has read.
	ScrubPasses   uint64  `json:"scrub_passes"`
	ScrubProgress float64 `json:"scrub_progress"`
	// DamageFound counts the segments that were found damaged, and DamagedSegments is the number of those that are not replaced yet.
	DamageFound     uint64 `json:"damage_found"`
	DamagedSegments uint64 `json:"damaged_segments"`
	// FetchedBytes counts the bytes that peers sent for repairs.
	FetchedBytes uint64 `json:"fetched_bytes"`
}

// SchemaChange is the progress of a schema change under the newest root.
type SchemaChange struct {
	// Running lists the tasks of the current scan, and Pending those that follow.
	Running []string `json:"running"`
	Pending []string `json:"pending"`
	// ScannedItems and RemainingItems count the documents or entries of the current scan.
	ScannedItems   uint64 `json:"scanned_items"`
	RemainingItems uint64 `json:"remaining_items"`
	// Violations describes each index that did not become unique.
	Violations []string `json:"violations,omitempty"`
}

// The paths for operators that the client address also serves.
const (
	// ReadyPath answers a GET with status 200 while the replica serves a fresh root, and 503 otherwise.
	ReadyPath = "/ready"
	// MembersPath answers a GET with the replica's members.json.
	MembersPath = "/v1/members"
)

// AllowStaleParameter in the query of ReadyPath also accepts a root that is not fresh.
const AllowStaleParameter = "allow_stale"

// ProfilePath is the prefix of the paths of net/http/pprof. Only the admin address serves them.
const ProfilePath = "/debug/pprof/"

// BackupPath answers a signed GET with a backup of the newest root. Only the admin address serves it.
const BackupPath = "/backup"

// AllowLossParameter is in the query of BackupPath. The value "true" accepts a backup that lacks acknowledged writes.
const AllowLossParameter = "allow_loss"
