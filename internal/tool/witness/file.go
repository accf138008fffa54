package witness

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/verify/trust"
)

// maxFileBytes holds the most headers, 6 MB, and 500 transitions of 1,000 voters.
const maxFileBytes = 256 << 20

// File is the content of an evidence file or a state file.
type File struct {
	trust.Evidence
	// Endpoints, in a state file, are those that cluster.json lacks.
	Endpoints []string `json:"endpoints,omitempty"`
}

// ReadFile decodes the file at path. It verifies nothing.
func ReadFile(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	} else if len(data) > maxFileBytes {
		return nil, fmt.Errorf("%s exceeds %d bytes", path, maxFileBytes)
	}
	var content File
	if err := configfile.DecodeVersionedText(data, trust.EvidenceVersion, &content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &content, nil
}

// WriteFile replaces the file at path atomically and durably.
func WriteFile(path string, content *File) error {
	data, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.Write(path, append(data, '\n'), 0o644), configfile.SyncDirectory(filepath.Dir(path)))
}
