// Package configfile reads the small files that a user names: settings, keys, schemas and queries.
package configfile

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

// MaxBytes bounds the memory that naming the wrong file can take. It holds the members.json of the
// largest cluster. Most parsers have a lower limit of their own.
const MaxBytes = 16 << 20

// ErrUnknownVersion is wrapped by the error of DecodeVersioned for another version than the expected one.
var ErrUnknownVersion = errors.New("unknown version")

// Read returns the content of the file at path.
func Read(path string) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return RunInterruptibly(readFile, path)
	}
	return readFile(path)
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadAll(file, path)
}

// ReadAll returns the rest of input, which an error calls name.
func ReadAll(input io.Reader, name string) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(input, MaxBytes+1))
	if len(data) > MaxBytes {
		return nil, fmt.Errorf("%s exceeds %d bytes", name, MaxBytes)
	}
	return data, err
}

// DecodeVersionedText is DecodeVersioned for a file that an editor may have saved with a byte order mark, or as UTF-16.
func DecodeVersionedText(data []byte, version int, destination any, olderVersions ...int) error {
	text, err := io.ReadAll(strictjson.NewTextReader(bytes.NewReader(data)))
	if err != nil {
		return err
	}
	return DecodeVersioned(text, version, destination, olderVersions...)
}

// DecodeVersioned decodes a JSON object, and ignores unknown keys. It checks the key "version" first,
// because a version other than version and olderVersions may have other fields.
func DecodeVersioned(data []byte, version int, destination any, olderVersions ...int) error {
	var header struct {
		Version int `json:"version"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return err
	}
	if header.Version != version && !slices.Contains(olderVersions, header.Version) {
		return fmt.Errorf("format version is %d, expected %d: %w", header.Version, version, ErrUnknownVersion)
	}
	return json.Unmarshal(data, destination)
}

// LoadTLSConfig returns a client configuration that trusts the PEM certificates in the file at path.
func LoadTLSConfig(path string) (*tls.Config, error) {
	data, err := Read(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return &tls.Config{RootCAs: roots}, nil
}
