// Package manifest defines the two files that a client is given: cluster.json, which is all that it
// trusts, and the key file of an account.
package manifest

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// Version is the format version of both files.
const Version = 1

// Manifest is the content of cluster.json. A reader ignores keys that it does not know.
type Manifest struct {
	ClusterID certificate.ClusterID `json:"cluster_id"`
	// Epoch, Quorum and Voters are the signer set from which a client follows later epochs.
	Epoch  uint64               `json:"epoch"`
	Quorum int                  `json:"quorum"`
	Voters []certificate.Signer `json:"voters"`
	// Endpoints holds the default base URLs. In a new cluster's file, they are in replica order.
	Endpoints []string `json:"endpoints"`
}

// New returns the manifest of a signer set.
func New(clusterID certificate.ClusterID, signers *certificate.SignerSet, endpoints []string) *Manifest {
	return &Manifest{clusterID, signers.Epoch(), signers.Quorum(), signers.Signers(), endpoints}
}

// Parse decodes cluster.json. NewSignerSet, which is slower, validates the voters.
func Parse(data []byte) (*Manifest, error) {
	var manifest Manifest
	if err := decodeFile(data, &manifest); err != nil {
		return nil, err
	}
	if manifest.ClusterID == (certificate.ClusterID{}) {
		return nil, errors.New(`"cluster_id" is missing`)
	}
	return &manifest, nil
}

// Load reads and parses the cluster.json at path.
func Load(path string) (*Manifest, error) { return loadFile(path, Parse) }

// NewSignerSet validates the quorum and the voters' keys.
func (m *Manifest) NewSignerSet() (*certificate.SignerSet, error) {
	return certificate.NewSignerSet(m.Epoch, m.Quorum, m.Voters)
}

// Marshal returns the content of the file.
func (m *Manifest) Marshal() []byte {
	return encodeFile(struct {
		Version int `json:"version"`
		*Manifest
	}{Version, m})
}

// Save writes a new file, and fails if path exists.
func (m *Manifest) Save(path string) error { return createFile(path, m.Marshal(), 0o644) }

func encodeFile(content any) []byte {
	data, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		panic(err) // The types of this package always marshal.
	}
	return append(data, '\n')
}

// decodeFile accepts the byte order mark that an editor may have added.
func decodeFile(data []byte, content any) error {
	return configfile.DecodeVersionedText(data, Version, content)
}

func loadFile[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	data, err := configfile.Read(path)
	if err != nil {
		return nil, err
	}
	content, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

// createFile fails if path exists. The file gets its name only once it is whole, so a kill leaves nothing that fails a repetition.
func createFile(path string, data []byte, mode os.FileMode) error {
	directory := filepath.Dir(path)
	temporaryPath := filepath.Join(directory, "."+rand.Text())
	if err := writeNewFile(temporaryPath, data, mode); err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	linkError := os.Link(temporaryPath, path)
	err := os.Remove(temporaryPath)
	if linkError != nil {
		// This reports a file that exists, and serves FAT and Android, which have no hard links.
		err = writeNewFile(path, data, mode)
	}
	return errors.Join(err, configfile.SyncDirectory(directory))
}

func writeNewFile(path string, data []byte, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
