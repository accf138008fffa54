// Package membership describes the replicas of a cluster: their keys, addresses and roles.
//
// A cluster's configuration is its genesis configuration with a list of changes applied. The list
// is a document of the replicated state, to which the admin appends one change at a time. A change
// takes effect, for Raft and for signing alike, in the later block that consensus commits for it.
package membership

import (
	"encoding/json"
	"fmt"
	"net"
	"reflect"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// Version is the format version of the files and of the document of this package.
const Version = 1

// Role says what a member does.
type Role string

// The roles. A member is added as a NonVoter, and stays Removed permanently.
const (
	Voter    Role = "voter"
	NonVoter Role = "non-voter"
	Removed  Role = "removed"
)

// Member is one replica.
type Member struct {
	// Index is the member's position in Configuration.Members. It is never reused.
	Index uint32 `json:"index"`
	Role  Role   `json:"role"`
	// PeerAddress is the host:port that other replicas dial, unless their replica.json has another.
	PeerAddress string `json:"peer_address"`
	// Endpoint is the base URL of the client API.
	Endpoint string   `json:"endpoint"`
	Identity Identity `json:"identity"`
}

func (m *Member) getSigner() certificate.Signer {
	return certificate.Signer{Replica: m.Index, PublicKey: m.Identity.SigningKey, Proof: m.Identity.Proof}
}

// Configuration is the set of members at one time. It is immutable.
type Configuration struct {
	Quorum  int      `json:"quorum"`
	Members []Member `json:"members"`
}

// Change adds, promotes or removes one member. Member and Quorum hold the values after the change.
type Change struct {
	Member Member `json:"member"`
	Quorum int    `json:"quorum"`
	// Replaces, unless nil, is the index of a voter that is removed in the same step in which Member
	// is promoted, so that the number of voters does not change.
	Replaces *uint32 `json:"replaces,omitempty"`
}

// IsEqual reports whether c and other describe the same change.
func (c Change) IsEqual(other Change) bool { return reflect.DeepEqual(c, other) }

// GetRemovedIndex returns the index of the member that c removes, if it removes one.
func (c Change) GetRemovedIndex() (index uint32, isRemoval bool) {
	if c.Replaces != nil {
		return *c.Replaces, true
	}
	return c.Member.Index, c.Member.Role == Removed
}

// ListIndexes returns the indexes of the members with role, in ascending order.
func (c Configuration) ListIndexes(role Role) []uint32 {
	var indexes []uint32
	for _, member := range c.Members {
		if member.Role == role {
			indexes = append(indexes, member.Index)
		}
	}
	return indexes
}

// ListSigners returns the signing identities of the voters.
func (c Configuration) ListSigners() []certificate.Signer {
	var signers []certificate.Signer
	for _, index := range c.ListIndexes(Voter) {
		signers = append(signers, c.Members[index].getSigner())
	}
	return signers
}

// Apply returns the configuration after changes, or an error if one of them is not allowed.
func (c Configuration) Apply(changes []Change) (Configuration, error) {
	c.Members = slices.Clone(c.Members)
	for position, change := range changes {
		if err := c.applyChange(change); err != nil {
			return Configuration{}, fmt.Errorf("membership change %d: %w", position+1, err)
		}
	}
	return c, nil
}

func (c *Configuration) applyChange(change Change) error {
	next := change.Member
	previousVoterCount := len(c.ListIndexes(Voter))
	switch {
	case int(next.Index) > len(c.Members):
		return fmt.Errorf("replica %d does not exist; the next new index is %d", next.Index, len(c.Members))
	case int(next.Index) == len(c.Members):
		if err := c.checkNewMember(next); err != nil {
			return err
		}
		c.Members = append(c.Members, next)
	default:
		member := &c.Members[next.Index]
		isPromotion := member.Role == NonVoter && next.Role == Voter
		if isRemoval := member.Role != Removed && next.Role == Removed; !isPromotion && !isRemoval {
			return fmt.Errorf("the role of replica %d cannot change from %q to %q", next.Index, member.Role, next.Role)
		}
		if member.Role = next.Role; *member != next {
			return fmt.Errorf("the keys and addresses of replica %d cannot change", next.Index)
		}
	}
	if replaced := change.Replaces; replaced != nil {
		if next.Role != Voter || *replaced == next.Index || int(*replaced) >= len(c.Members) || c.Members[*replaced].Role != Voter {
			return fmt.Errorf("replica %d cannot replace replica %d, expected a non-voter that replaces a voter", next.Index, *replaced)
		}
		c.Members[*replaced].Role = Removed
	}
	voterCount := len(c.ListIndexes(Voter))
	if voterCount == previousVoterCount && change.Replaces == nil && change.Quorum != c.Quorum {
		return fmt.Errorf("quorum is %d, expected %d because the voters do not change", change.Quorum, c.Quorum)
	}
	c.Quorum = change.Quorum
	return certificate.CheckQuorum(voterCount, c.Quorum)
}

func (c *Configuration) checkNewMember(added Member) error {
	if added.Role != NonVoter {
		return fmt.Errorf("new replica %d has role %q, expected %q", added.Index, added.Role, NonVoter)
	}
	if _, _, err := net.SplitHostPort(added.PeerAddress); err != nil {
		return fmt.Errorf("peer address of replica %d: %w", added.Index, err)
	}
	for _, member := range c.Members {
		if member.Identity.PeerKey == added.Identity.PeerKey || member.Identity.SigningKey == added.Identity.SigningKey {
			return fmt.Errorf("new replica %d has a key of replica %d", added.Index, member.Index)
		}
	}
	return nil
}

type document struct {
	Version int      `json:"version"`
	Changes []Change `json:"changes"`
}

// EncodeChanges returns the membership document that holds changes.
func EncodeChanges(changes []Change) ([]byte, error) { return json.Marshal(document{Version, changes}) }

// DecodeChanges is the inverse of EncodeChanges. An absent document, which is empty, has no changes.
func DecodeChanges(data []byte) ([]Change, error) {
	var decoded document
	if len(data) == 0 {
		return nil, nil
	}
	if err := configfile.DecodeVersioned(data, Version, &decoded); err != nil {
		return nil, fmt.Errorf("membership document: %w", err)
	}
	return decoded.Changes, nil
}

// AppendChange returns the membership document that results from stored and an admin's request,
// which is a document with one change. c is the genesis configuration. The result is deterministic.
// If keepsSoleVoter, the change must pass CheckKeepsSoleVoter.
func (c Configuration) AppendChange(stored, request []byte, keepsSoleVoter bool) ([]byte, error) {
	changes, err := DecodeChanges(stored)
	if err != nil {
		return nil, err
	}
	requested, err := DecodeChanges(request)
	if err != nil {
		return nil, err
	}
	if len(requested) != 1 {
		return nil, fmt.Errorf("the request has %d changes, expected 1", len(requested))
	}
	next, err := c.Apply(append(changes, requested[0]))
	if err != nil {
		return nil, err
	}
	if keepsSoleVoter {
		current, _ := c.Apply(changes) // These are a prefix of the valid changes.
		if err := current.CheckKeepsSoleVoter(requested[0]); err != nil {
			return nil, err
		}
	}
	if voterCount := len(next.ListIndexes(Voter)); voterCount > certificate.MaxSigners {
		return nil, fmt.Errorf("the cluster would have %d voters, expected at most %d", voterCount, certificate.MaxSigners)
	}
	// A set of one signer checks the key and its proof of possession.
	if _, err := certificate.NewSignerSet(0, 1, []certificate.Signer{requested[0].Member.getSigner()}); err != nil {
		return nil, err
	}
	return EncodeChanges(append(changes, requested[0]))
}
