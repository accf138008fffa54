package schema

import (
	"crypto/sha256"
	"fmt"
)

// storedBytesKeyLength keeps the tree small. To share another owner's counter, an account needs a second preimage.
const storedBytesKeyLength = 16

// QuotaDefinition limits what each account writes to a collection as the owner. 0 means no limit.
type QuotaDefinition struct {
	// MaxOperations is the number of puts, updates and increments in each window of PeriodSeconds.
	MaxOperations int `json:"max_operations,omitempty"`
	PeriodSeconds int `json:"period_seconds,omitempty"`
	// FreePerBlock of those operations in each block are not counted, so they read and change no counter.
	// Blocks that follow each other sooner than the default interval share them.
	FreePerBlock int `json:"free_per_block,omitempty"`
	// MaxStoredBytes limits the sum of the primary keys and the bodies of one owner's documents.
	MaxStoredBytes int64 `json:"max_stored_bytes,omitempty"`
}

// compileQuota needs the owner field of collection.
func (c compiler) compileQuota(collection *Collection, definition *CollectionDefinition, path string) error {
	quota, path := definition.Write.Quota, path+".write.quota"
	switch {
	case quota == QuotaDefinition{}:
	case collection.OwnerField == nil:
		return c.Errorf(path, "a quota needs write.owner_field")
	case quota.MaxOperations < 0 || quota.FreePerBlock < 0 || quota.MaxStoredBytes < 0:
		return c.Errorf(path, "max_operations is %d, free_per_block %d and max_stored_bytes %d, expected no negative value", quota.MaxOperations, quota.FreePerBlock, quota.MaxStoredBytes)
	case quota.MaxOperations == 0 && (quota.PeriodSeconds != 0 || quota.FreePerBlock != 0):
		return c.Errorf(path, "period_seconds and free_per_block need a max_operations of at least 1")
	case quota.MaxOperations != 0 && (quota.PeriodSeconds < 1 || quota.PeriodSeconds > maxPeriodSeconds):
		return c.Errorf(path, "period_seconds is %d, expected 1 to %d", quota.PeriodSeconds, maxPeriodSeconds)
	}
	collection.Quota = quota
	return nil
}

// GetStoredBytesTree returns the name of the Plain tree that maps GetStoredBytesKey of each owner to the size of its documents, as a
// count. It is "" without Quota.MaxStoredBytes. Another owner field has another tree, so that a change of that field counts anew.
func (c *Collection) GetStoredBytesTree() string {
	if c.Quota.MaxStoredBytes == 0 {
		return ""
	}
	return fmt.Sprintf("$stored/%s/%d", c.Name, c.OwnerField.Number)
}

// GetStoredBytesKey returns a hash, so that a takedown or the deletion of an account leaves no name to purge.
func GetStoredBytesKey(owner Value) []byte {
	hash := sha256.Sum256(owner)
	return hash[:storedBytesKeyLength]
}
