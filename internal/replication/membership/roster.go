package membership

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/protocol/atomicfile"
	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// RosterFileName names the Roster in a replica's directory.
const RosterFileName = "members.json"

// RosterVersion is the version of a saved Roster. Every release reads members.json before it opens the data
// directory, so this version rises with each format or rule in that directory that an older release lacks.
// The file has the fields of Version, genesis_digest and has_run.
const RosterVersion = 4

// Roster is the content of members.json, which is public. It lets a replica with an empty disk find
// and authenticate its peers.
type Roster struct {
	Version   int                   `json:"version"`
	ClusterID certificate.ClusterID `json:"cluster_id"`
	// RestoreHeight is the height at which the last restore from a backup resumed, or 0. Replicas
	// connect only if theirs are equal, so one that missed the restore cannot disturb the others.
	RestoreHeight uint64 `json:"restore_height"`
	// RestoreDigest identifies the state and the voters of that restore, and is compared likewise.
	RestoreDigest []byte `json:"restore_digest,omitempty"`
	// GenesisDigest identifies the state that the cluster was created with. A replica that starts with that state records it.
	GenesisDigest []byte `json:"genesis_digest,omitempty"`
	// HasRun means that a replica has started with a state.
	HasRun bool `json:"has_run,omitempty"`
	// Genesis is the same on every replica, and never changes.
	Genesis Configuration `json:"genesis"`
	// Changes is the longest list of changes that the replica has seen. It is used to connect to peers
	// and by a restore; the list in the replicated state decides who votes.
	Changes []Change `json:"changes"`
	// EpochCertificates holds the encoded certificate of the last header of each epoch that has ended.
	// With them, a restore gives the state of any backup to the current voters.
	EpochCertificates [][]byte `json:"epoch_certificates,omitempty"`
}

// GetPastAndPresentVoters returns the set of the members that Genesis or a change has made voters.
func (r *Roster) GetPastAndPresentVoters() map[uint32]bool {
	voters := map[uint32]bool{}
	for _, index := range r.Genesis.ListIndexes(Voter) {
		voters[index] = true
	}
	for _, change := range r.Changes {
		if change.Member.Role == Voter {
			voters[change.Member.Index] = true
		}
	}
	return voters
}

// LoadRoster reads the members.json at path.
func LoadRoster(path string) (*Roster, error) {
	roster := &Roster{}
	if err := loadFile(path, roster, RosterVersion, 3, Version); err != nil {
		return nil, err
	}
	for index, member := range roster.Genesis.Members {
		if member.Index != uint32(index) {
			return nil, fmt.Errorf("%s: member %d has index %d", path, index, member.Index)
		}
	}
	if _, err := roster.Genesis.Apply(roster.Changes); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return roster, nil
}

// Save atomically replaces members.json in a replica's directory.
func (r *Roster) Save(directory string) error {
	saved := *r
	saved.Version = RosterVersion
	return saveFile(filepath.Join(directory, RosterFileName), &saved, 0o644)
}

// UpgradeRoster gives the members.json in a replica's directory RosterVersion, after which older releases refuse the directory.
func UpgradeRoster(directory string) error {
	roster, err := LoadRoster(filepath.Join(directory, RosterFileName))
	if err != nil || roster.Version == RosterVersion {
		return err
	}
	return roster.Save(directory)
}

func saveFile(path string, value any, mode os.FileMode) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.Write(path, append(content, '\n'), mode), configfile.SyncDirectory(filepath.Dir(path)))
}

func loadFile(path string, destination any, version int, olderVersions ...int) error {
	content, err := configfile.Read(path)
	if err != nil {
		return err
	}
	if err := configfile.DecodeVersionedText(content, version, destination, olderVersions...); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// GetInitialStateDigest returns the digest of the state at RestoreHeight, or nil if the roster lacks it.
func (r *Roster) GetInitialStateDigest() []byte {
	if r.RestoreHeight != 0 {
		return r.RestoreDigest
	}
	return r.GenesisDigest
}

// ListMembers returns the members after all changes of the roster.
func (r *Roster) ListMembers() ([]Member, error) {
	current, err := r.Genesis.Apply(r.Changes)
	return current.Members, err
}
