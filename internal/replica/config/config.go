// Package config defines the files in a replica's directory:
//
//	replica.json   addresses and settings, edited by the operator
//	members.json   the replicas' public keys and addresses (package membership)
//	replica.key    the signing key and the peer TLS key, mode 0600
//	data/          the state, the log and the record of signed headers
//
// Everything under data/ can be recovered from the other replicas.
package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/verify/strictjson"
)

// Names of the entries of a replica's directory.
const (
	FileName          = "replica.json"
	DataDirectoryName = "data"
)

// Version is the format version of replica.json.
const Version = 1

// maxFileBytes leaves room for the addresses of the largest cluster.
const maxFileBytes = 16 << 20

// Replica is the content of replica.json.
type Replica struct {
	Version int `json:"version"`
	// Index identifies the replica within its cluster and never changes.
	Index uint32 `json:"index"`
	// ClientListen is the host:port of the public HTTP API.
	ClientListen string `json:"client_listen"`
	// PeerListen is the host:port on which other replicas connect.
	PeerListen string `json:"peer_listen"`
	// AdminListen is the host:port of metrics, profiles and backups. It has no
	// encryption and no limits, so it must not be reachable from outside.
	AdminListen string `json:"admin_listen"`
	// Peers holds, by replica index, the host:port that this replica dials. For a
	// missing or empty entry it dials the address in members.json.
	Peers []string `json:"peers"`
	// LostVoters is `serve --lost-voters`. No file holds it, so that an old copy of the directory cannot bring it back.
	LostVoters []uint32 `json:"-"`
	Settings
}

// Load reads and validates replica.json in a replica's directory. Settings that
// the file omits have their default values.
func Load(directory string) (*Replica, error) {
	path := filepath.Join(directory, FileName)
	content, err := configfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not a replica directory: %w", directory, err)
	}
	replica := &Replica{}
	file, err := strictjson.Decode(content, maxFileBytes, replica)
	if err == nil {
		err = errors.Join(replica.validate(), replica.checkZeros(file))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return replica, nil
}

// Save atomically replaces replica.json in a replica's directory.
func (r *Replica) Save(directory string) error {
	if err := r.validate(); err != nil {
		return err
	}
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.Write(filepath.Join(directory, FileName), append(content, '\n'), 0o644), configfile.SyncDirectory(directory))
}

func (r *Replica) validate() error {
	if r.Version != Version {
		return fmt.Errorf("format version is %d, but this binary reads version %d", r.Version, Version)
	}
	for index, address := range r.Peers {
		if err := validateAddress(fmt.Sprintf("peers[%d]", index), address); err != nil && address != "" {
			return err
		}
	}
	return errors.Join(
		validateAddress("client_listen", r.ClientListen),
		validateAddress("peer_listen", r.PeerListen),
		validateAddress("admin_listen", r.AdminListen),
		r.Validate(),
	)
}

func validateAddress(field, address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf("%s is %q, expected host:port: %w", field, address, err)
	}
	return nil
}
