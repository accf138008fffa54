// Package storage keeps a client's records across restarts, in storage that the app supplies.
package storage

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

var (
	// ErrFailed means that the Backend returned an error, which is also wrapped.
	ErrFailed = errors.New("storage failed")
	// ErrInvalid means that a record is damaged, or is of another cluster or version.
	ErrInvalid = errors.New("invalid storage")
	// ErrDamaged accompanies the ErrInvalid of a record that no client can read.
	ErrDamaged = errors.New("damaged")
)

// Backend maps names to values. A name has at most 64 lowercase letters, digits and hyphens, and a value is never empty.
type Backend interface {
	// Load returns nil if name has no value.
	Load(name string) ([]byte, error)
	// Save is atomic, and durable once it has succeeded. After an error or a kill, name has the old value or data.
	Save(name string, data []byte) error
	// Delete succeeds if name has no value.
	Delete(name string) error
}

const recordVersion = 1

// Records stores each payload as version || cluster id || payload || SHA-256(name || 0x00 || all before).
//
// The checksum detects damage and a record under another name. It is no authentication: the backend is trusted like cluster.json.
type Records struct {
	Backend   Backend
	ClusterID certificate.ClusterID
}

func appendChecksum(destination []byte, name string, content []byte) []byte {
	hash := sha256.New()
	hash.Write([]byte(name + "\x00"))
	hash.Write(content)
	return hash.Sum(destination)
}

// NewDamageError returns the ErrInvalid of the record with this name.
func NewDamageError(name string, cause error) error {
	return fmt.Errorf("%w: record %q is %w: %w", ErrInvalid, name, ErrDamaged, cause)
}

// Load returns nil if there is no record with this name.
func (r Records) Load(name string) ([]byte, error) {
	data, err := r.Backend.Load(name)
	if err != nil {
		return nil, fmt.Errorf("%w: load %q: %w", ErrFailed, name, err)
	} else if data == nil {
		return nil, nil
	}
	start, end := 1+len(r.ClusterID), len(data)-sha256.Size
	switch {
	case end < start || !bytes.Equal(appendChecksum(nil, name, data[:end]), data[end:]):
		return nil, NewDamageError(name, fmt.Errorf("its %d bytes do not match their checksum", len(data)))
	case data[0] != recordVersion:
		return nil, fmt.Errorf("%w: record %q has version %d, expected %d", ErrInvalid, name, data[0], recordVersion)
	case certificate.ClusterID(data[1:start]) != r.ClusterID:
		return nil, fmt.Errorf("%w: record %q is of cluster %x, expected %s", ErrInvalid, name, data[1:start], r.ClusterID)
	}
	return data[start:end], nil
}

// Save creates or replaces a record. The cached pages are expendable and may have taken the last free space, so after a
// failure it deletes them and tries again.
func (r Records) Save(name string, payload []byte) error {
	err := r.saveOnce(name, payload)
	if err == nil {
		return nil
	}
	if index, _ := r.Backend.Load(indexName); index == nil || r.DeletePages() != nil {
		return err
	}
	return r.saveOnce(name, payload)
}

func (r Records) saveOnce(name string, payload []byte) error {
	content := slices.Concat([]byte{recordVersion}, r.ClusterID[:], payload)
	if err := r.Backend.Save(name, appendChecksum(content, name, content)); err != nil {
		return fmt.Errorf("%w: save %q: %w", ErrFailed, name, err)
	}
	return nil
}

// Delete removes a record if it exists.
func (r Records) Delete(name string) error {
	if err := r.Backend.Delete(name); err != nil {
		return fmt.Errorf("%w: delete %q: %w", ErrFailed, name, err)
	}
	return nil
}

// LoadJSON decodes a record of SaveJSON into value.
func (r Records) LoadJSON(name string, value any) (isFound bool, err error) {
	payload, err := r.Load(name)
	if payload == nil {
		return false, err
	}
	if err := json.Unmarshal(payload, value); err != nil {
		return false, NewDamageError(name, err)
	}
	return true, nil
}

// SaveJSON is Save for the JSON form of value.
func (r Records) SaveJSON(name string, value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode record %q: %w", name, err)
	}
	return r.Save(name, payload)
}
