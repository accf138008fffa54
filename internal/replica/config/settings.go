package config

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"github.com/proofjoin/proofjoin/internal/clientaddress"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

// MinMemory is the smallest accepted value of Settings.Memory.
const MinMemory = 128 << 20

// ConnectionBytes is the memory of a client connection whose request waits.
const ConnectionBytes = 16 << 10

// Settings are the tunable values of a replica. A zero field selects the
// default, and replicas of one cluster may differ in any but BlockInterval.
type Settings struct {
	// Memory is the target size of the process. It bounds the caches and sets
	// the garbage collector's limit. Default: three quarters of the machine's memory, and at most half of a cgroup's limit.
	Memory ByteSize `json:"memory,omitzero"`
	// BlockInterval is the time between the blocks that this replica proposes
	// as leader. The default depends on the number of replicas.
	BlockInterval Duration `json:"block_interval,omitzero"`
	// CheckpointInterval is the longest time between checkpoints. Heavy writes
	// cause more, so that a restart replays only seconds of work. Default: 30 s.
	CheckpointInterval Duration `json:"checkpoint_interval,omitzero"`
	// SnapshotRetention is how long a certified height stays available to
	// requests that name it, unless old heights exceed their share of the cache. Default: 60 s.
	SnapshotRetention Duration `json:"snapshot_retention,omitzero"`
	// LogRetention is how much of the log before the last checkpoint stays available to lagging
	// replicas, which otherwise need a state sync. The size of the state limits it too. Default: 90 minutes.
	LogRetention Duration `json:"log_retention,omitzero"`
	// PurgeInterval is the time between two purges, which erase taken-down documents from
	// the store's files. Default: 6 h.
	PurgeInterval Duration `json:"purge_interval,omitzero"`
	// ScrubRate is the number of bytes a second at which the replica reads its whole state in search of damage. Default: 4 MiB.
	ScrubRate ByteSize `json:"scrub_rate,omitzero"`
	// DrainDelay is how long the replica keeps answering after SIGTERM while
	// its readiness endpoint fails, so that a load balancer can remove it.
	DrainDelay Duration `json:"drain_delay,omitzero"`
	// MaxConnections limits the open client connections. Default: as many as
	// fit in a sixteenth of Memory.
	MaxConnections int `json:"max_connections,omitzero"`
	// TLSCertificateFile and TLSKeyFile name the PEM files that enable HTTPS on
	// the client address. Relative paths start at the replica's directory.
	TLSCertificateFile string `json:"tls_certificate_file,omitzero"`
	TLSKeyFile         string `json:"tls_key_file,omitzero"`
	// AllowedOrigins lists the web origins that may call the API. The default
	// allows all: data is public, and writes carry signatures, not cookies.
	AllowedOrigins []string `json:"allowed_origins,omitzero"`
	// TrustedProxies lists the addresses and networks of the load balancers whose X-Forwarded-For names the client.
	// By default no header is trusted, because any client can send one.
	TrustedProxies []string `json:"trusted_proxies,omitzero"`
}

// WithDefaults returns the settings with zero fields replaced by their defaults.
func (s Settings) WithDefaults() Settings {
	s.Memory = cmp.Or(s.Memory, GetDefaultMemory(1))
	s.CheckpointInterval = cmp.Or(s.CheckpointInterval, Duration(30*time.Second))
	s.SnapshotRetention = cmp.Or(s.SnapshotRetention, Duration(time.Minute))
	s.PurgeInterval = cmp.Or(s.PurgeInterval, Duration(6*time.Hour))
	s.ScrubRate = cmp.Or(s.ScrubRate, 4<<20)
	s.MaxConnections = cmp.Or(s.MaxConnections, int(s.Memory/16/ConnectionBytes))
	return s
}

// GetTrustedProxies returns the parsed TrustedProxies of valid settings.
func (s Settings) GetTrustedProxies() clientaddress.TrustedProxies {
	proxies, _ := clientaddress.ParseTrustedProxies(s.TrustedProxies) // Validate reports the error.
	return proxies
}

// GetTransferBytes returns the memory for large request bodies and large responses.
func (s Settings) GetTransferBytes() int64 { return int64(min(s.Memory/8, 64<<20+s.Memory/64)) }

// GetSmallReadBytes returns the memory for the small reads that wait for the disk. The small responses
// that wait for their clients get as much again.
func (s Settings) GetSmallReadBytes() int64 { return s.GetTransferBytes() / 4 }

// GetSharedProofBytes returns the memory for the proofs of the pages that many clients read.
func (s Settings) GetSharedProofBytes() int64 { return int64(min(s.Memory/128, 128<<20)) }

// GetServerBytes returns the share of Memory that the client API uses at most. It needs the defaults.
func (s Settings) GetServerBytes() int64 {
	return s.GetTransferBytes() + 2*s.GetSmallReadBytes() + s.GetSharedProofBytes() + int64(s.MaxConnections)*ConnectionBytes
}

// GetPeerBufferBytes returns the limit of each cache and queue of messages between replicas. The smallest holds a largest block.
func (s Settings) GetPeerBufferBytes() int { return int(min(s.Memory/12, 64<<20)) }

// GetKeyCacheBytes returns the share of Memory for the decompressed keys of frequent signers.
func (s Settings) GetKeyCacheBytes() int64 { return int64(min(s.Memory/128, 256<<20)) }

// GetCacheBytes returns the share of Memory for the store's trees. It needs the defaults. Garbage uses the
// share of the client API while that is idle, and the collector runs more often when it is not.
func (s Settings) GetCacheBytes() int64 {
	// The base is for the buffers of a few blocks, goroutine stacks and the runtime.
	baseBytes := min(s.Memory*3/8, 96<<20+s.Memory/12, 256<<20)
	return max(int64(s.Memory-baseBytes)-s.GetServerBytes()-s.GetKeyCacheBytes(), int64(s.Memory/8))
}

// GetDefaultMemory divides the default for this machine, or for the process's cgroup, among replicaCount replicas.
func GetDefaultMemory(replicaCount int) ByteSize {
	const mebibyte = 1 << 20
	machineBytes, _ := memlimit.FromSystem() // Each is 0 after an error.
	cgroupBytes, _ := memlimit.FromCgroup()
	return max(computeDefaultMemory(ByteSize(machineBytes), ByteSize(cgroupBytes))/ByteSize(replicaCount)/mebibyte*mebibyte, MinMemory)
}

// computeDefaultMemory returns three quarters of machineBytes, and at most half of cgroupBytes, because a replica may reach twice
// Memory and is killed at that limit. An argument of 0 is unknown or unlimited.
func computeDefaultMemory(machineBytes, cgroupBytes ByteSize) ByteSize {
	return min(cmp.Or(machineBytes/4*3, cgroupBytes/2), cmp.Or(cgroupBytes/2, machineBytes/4*3))
}

// Validate reports the first setting that is out of range.
func (s Settings) Validate() error {
	interval := time.Duration(s.BlockInterval)
	switch {
	case s.Memory != 0 && s.Memory < MinMemory:
		return fmt.Errorf("memory is %s, expected at least %s", s.Memory, ByteSize(MinMemory))
	case interval != 0 && (interval < 20*time.Millisecond || interval > 500*time.Millisecond):
		return fmt.Errorf("block_interval is %s, expected 20ms to 500ms", interval)
	case s.MaxConnections < 0:
		return fmt.Errorf("max_connections is %d, expected a positive number", s.MaxConnections)
	case (s.TLSCertificateFile == "") != (s.TLSKeyFile == ""):
		return errors.New("tls_certificate_file and tls_key_file must be set together")
	}
	if _, err := clientaddress.ParseTrustedProxies(s.TrustedProxies); err != nil {
		return fmt.Errorf("trusted_proxies: %w", err)
	}
	return nil
}

// checkZeros refuses a setting that file gives as 0, if that would select another default.
func (s Settings) checkZeros(file *strictjson.File) (err error) {
	check := func(key string, isZero bool) {
		if isZero && file.HasValue(key) {
			err = errors.Join(err, file.Errorf(key, "value is 0, expected a positive one, or no such key for the default"))
		}
	}
	check("block_interval", s.BlockInterval == 0)
	check("checkpoint_interval", s.CheckpointInterval == 0)
	check("snapshot_retention", s.SnapshotRetention == 0)
	check("log_retention", s.LogRetention == 0)
	check("purge_interval", s.PurgeInterval == 0)
	check("max_connections", s.MaxConnections == 0)
	return err
}

// ByteSize is a number of bytes, written as text such as "512 MiB". It
// implements the value interface of command-line flags.
type ByteSize int64

func (b ByteSize) String() string { return humanize.IBytes(uint64(b)) }

// Type names the kind of value in a flag's usage text.
func (ByteSize) Type() string { return "size" }

// Set parses text such as "4GiB" or "500 MB". It refuses a comma, which can separate decimals or thousands, and 0, which stands for a default.
func (b *ByteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size == 0 || size > 1<<60 || strings.Contains(text, ",") {
		return fmt.Errorf("size is %q, expected a positive value without a comma, such as \"1.5GiB\"", text)
	}
	*b = ByteSize(size)
	return nil
}

// MarshalText writes the size exactly.
func (b ByteSize) MarshalText() ([]byte, error) {
	if b%(1<<20) == 0 {
		return fmt.Appendf(nil, "%d MiB", int64(b>>20)), nil
	}
	return fmt.Appendf(nil, "%d B", int64(b)), nil
}

// UnmarshalText is Set.
func (b *ByteSize) UnmarshalText(text []byte) error { return b.Set(string(text)) }

// Duration is a non-negative time.Duration, written as text such as "5s".
type Duration time.Duration

// MarshalText writes the form that time.ParseDuration reads.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText parses the duration and rejects negative values.
func (d *Duration) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	if err != nil || duration < 0 {
		return fmt.Errorf("duration is %q, expected a non-negative value such as \"5s\"", text)
	}
	*d = Duration(duration)
	return nil
}
