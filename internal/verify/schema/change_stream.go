package schema

import (
	"cmp"
	"time"
)

// The defaults of ChangeStreamDefinition, and the limit of its RetentionSeconds.
const (
	defaultRetentionSeconds = 24 * 60 * 60
	defaultMaxChangeCount   = 100_000_000
	maxRetentionSeconds     = 366 * defaultRetentionSeconds
)

// ChangeStreamDefinition declares the retention of the change stream. 0 selects a default.
type ChangeStreamDefinition struct {
	RetentionSeconds int64 `json:"retention_seconds,omitempty"`
	MaxChanges       int64 `json:"max_changes,omitempty"`
}

func (c compiler) checkChangeStream() error {
	if d := c.definition.ChangeStream; d.RetentionSeconds < 0 || d.RetentionSeconds > maxRetentionSeconds || d.MaxChanges < 0 {
		return c.Errorf("change_stream", "retention_seconds is %d and max_changes is %d, expected 1 to %d and at least 1", d.RetentionSeconds, d.MaxChanges, maxRetentionSeconds)
	}
	return nil
}

// GetChangeRetention returns the age and the number of later changes at which a change may be pruned.
func (s *Schema) GetChangeRetention() (maxAge time.Duration, maxCount uint64) {
	d := s.definition.ChangeStream
	return time.Duration(cmp.Or(d.RetentionSeconds, defaultRetentionSeconds)) * time.Second, uint64(cmp.Or(d.MaxChanges, defaultMaxChangeCount))
}
