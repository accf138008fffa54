package write

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// ResultsTree is the Plain tree that maps a ResultKey to a Result.
const ResultsTree = "$results"

// ResultRetention is how long after its expiry the result of a write stays in ResultsTree.
const ResultRetention = 2 * time.Minute

// ResultKeyBytes is the length of a ResultKey.
const ResultKeyBytes = 8 + sha256.Size

// ResultKey identifies a write in the whole cluster: its expiry, then a hash of its account and its
// content hash. Including the account means that only that account can supersede the write.
type ResultKey [ResultKeyBytes]byte

// NewResultKey returns the key of the write of account that reference names.
func NewResultKey(account string, reference Reference) (key ResultKey) {
	var buffer [sha256.Size + MaxOwnerBytes]byte
	hash := sha256.Sum256(append(append(buffer[:0], reference.ContentHash[:]...), account...))
	binary.BigEndian.PutUint64(key[:], uint64(reference.Expiry))
	copy(key[8:], hash[:])
	return key
}

// GetExpiry returns the expiry of the write that k identifies.
func (k *ResultKey) GetExpiry() int64 { return int64(binary.BigEndian.Uint64(k[:])) }

// Status is the outcome of a write.
type Status uint8

// The statuses that follow from the absence of a stored result.
const (
	// Pending means that the write has not executed, and still can.
	Pending Status = iota
	// Expired means that the write has not executed, and never will.
	Expired
	// Pruned means that the retention has ended, so the outcome can no longer be determined.
	Pruned
)

// The stored statuses. Each is final, and all but Applied mean that no operation took effect.
const (
	Applied Status = iota + 16
	Superseded
	UnknownAccount
	UnknownKey
	Suspended
	WriteLimitExceeded
	PermissionDenied
	UnknownCollection
	InvalidDocument
	ConditionFailed
	UniqueViolation
	KeyDeleted
	AccountExists
	InvalidAccount
	InvalidSchema
	InvalidMembership
	TooExpensive
	FutureTimestamp
	TombstoneConflict
	AccountDeleted
	PatternRuleFailed
	ExistsRuleFailed
	AbsentRuleFailed
	OwnerScanRunning
	ImmutableRuleFailed
	OutOfRange
	RateQuotaExceeded
	StorageQuotaExceeded
)

// statusText is the stable identifier of a status, and its explanation.
type statusText struct{ name, description string }

func (s Status) getText() statusText {
	texts := [...]statusText{
		Pending:              {"pending", "the write has not executed yet"},
		Expired:              {"expired", "the write expired before a block included it"},
		Pruned:               {"pruned", "the result is no longer retained"},
		Applied:              {"applied", "the write was applied"},
		Superseded:           {"superseded", "a later write of the same session executed first"},
		UnknownAccount:       {"unknown_account", "the account does not exist"},
		UnknownKey:           {"unknown_key", "the signing key does not belong to the account"},
		Suspended:            {"suspended", "the account is suspended"},
		WriteLimitExceeded:   {"write_limit_exceeded", "the account exceeded its limit of operations per minute"},
		PermissionDenied:     {"permission_denied", "the account is not the owner or lacks the required role"},
		UnknownCollection:    {"unknown_collection", "the schema has no such collection"},
		InvalidDocument:      {"invalid_document", "the document or key does not conform to the schema"},
		ConditionFailed:      {"condition_failed", "the condition does not hold"},
		UniqueViolation:      {"unique_violation", "another document has the same value in a unique index"},
		KeyDeleted:           {"key_deleted", "the key was permanently deleted and cannot be reused"},
		AccountExists:        {"account_exists", "the account already exists"},
		InvalidAccount:       {"invalid_account", "the account would have no key, too many keys or positions, or an invalid or repeated key or role; or an admin would suspend, demote or delete itself"},
		InvalidSchema:        {"invalid_schema", "the schema is invalid or is not a supported change"},
		InvalidMembership:    {"invalid_membership", "the membership change is invalid"},
		TooExpensive:         {"too_expensive", "the write changes more index entries than one block allows; split it"},
		FutureTimestamp:      {"future_timestamp", "the imported block time is later than the cluster's time, so polling would miss newer documents"},
		TombstoneConflict:    {"tombstone_conflict", "the imported tombstone's document exists, or its collection is too large to search for it; use a takedown"},
		AccountDeleted:       {"account_deleted", "the signing account, the changed account or the document's owner is deleted"},
		PatternRuleFailed:    {"pattern_rule_failed", "a field does not match the pattern in the collection's write rules"},
		ExistsRuleFailed:     {"exists_rule_failed", "a document that the collection's write rules require is absent"},
		AbsentRuleFailed:     {"absent_rule_failed", "a document that the collection's write rules forbid exists"},
		OwnerScanRunning:     {"owner_scan_running", "sign-ups pause until the cluster has found the owners of its documents; send a new write later"},
		ImmutableRuleFailed:  {"immutable_rule_failed", "the write changes a field that a rule of the schema declares immutable"},
		OutOfRange:           {"out_of_range", "the increment would take a field below its min or above its max"},
		RateQuotaExceeded:    {"rate_quota_exceeded", "the account exceeded the collection's quota of operations; send a new write after its period"},
		StorageQuotaExceeded: {"storage_quota_exceeded", "the account would exceed the collection's quota of stored bytes; delete some of its documents"},
	}
	if int(s) < len(texts) && texts[s].name != "" {
		return texts[s]
	}
	return statusText{fmt.Sprintf("status_%d", uint8(s)), "the write was rejected for a reason that this version does not know"}
}

// String returns the stable identifier of s, such as "condition_failed".
func (s Status) String() string { return s.getText().name }

// GetDescription returns a sentence fragment that explains s.
func (s Status) GetDescription() string { return s.getText().description }

// IsStored reports whether s comes from a leaf of ResultsTree.
func (s Status) IsStored() bool { return s >= Applied }

// Result is the outcome of a write. The fields after Status are 0 unless Status.IsStored.
type Result struct {
	Status Status
	// Height and Timestamp are those of the block that stored the result.
	Height    uint64
	Timestamp int64
	// Position is the index in that block of the write, or of the write that superseded it.
	Position int
	// OperationIndex is the index of the rejected operation, or 0 if the status concerns the whole write.
	OperationIndex int
}

// AppendResult appends the only part of the leaf of a write that expires at expiry, which is at least result.Timestamp.
func AppendResult(destination []byte, result Result, expiry int64) []byte {
	destination = binary.AppendUvarint(append(destination, byte(result.Status)), result.Height)
	destination = binary.AppendUvarint(destination, uint64(expiry-result.Timestamp))
	destination = binary.AppendUvarint(destination, uint64(result.Position))
	return binary.AppendUvarint(destination, uint64(result.OperationIndex))
}

// ParseResult is the inverse of AppendResult.
func ParseResult(data []byte, expiry int64) (Result, error) {
	reader := codec.NewReader(data)
	result := Result{Status: Status(reader.ReadUint8())}
	if !result.Status.IsStored() {
		reader.Failf("status is %d, expected at least %d", result.Status, Applied)
	}
	result.Height = reader.ReadUvarint()
	result.Timestamp = expiry - int64(reader.ReadUvarint())
	result.Position = reader.ReadCount("position", math.MaxInt32)
	result.OperationIndex = reader.ReadCount("operation index", MaxOperationCount-1)
	if err := reader.Finish(); err != nil {
		return Result{}, fmt.Errorf("result: %w", err)
	}
	return result, nil
}

// ReadResults returns the result of each key in the state that reader reads, whose header has
// headerTimestamp. A server runs it on a prover to build a receipt, and a client runs it on the
// verified proof.
func ReadResults(reader trie.Reader, keys []ResultKey, headerTimestamp int64) ([]Result, error) {
	keySlices := make([][]byte, len(keys))
	for index := range keys {
		keySlices[index] = keys[index][:]
	}
	entries, err := reader.Lookup(make([]trie.Entry, 0, len(keys)), ResultsTree, keySlices, trie.AllParts)
	if err != nil {
		return nil, fmt.Errorf("look up write results: %w", err)
	}
	results := make([]Result, len(keys))
	for index, entry := range entries {
		switch expiry := keys[index].GetExpiry(); {
		case entry.Key != nil:
			if results[index], err = ParseResult(entry.GetPart(0), expiry); err != nil {
				return nil, err
			}
		case expiry < headerTimestamp-ResultRetention.Microseconds():
			results[index].Status = Pruned
		case expiry <= headerTimestamp:
			results[index].Status = Expired
		}
	}
	return results, nil
}
