package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// A revision names the declared schema of one cluster between two changes, as "CLUSTER.HEIGHT". A schema can recur, but a
// height cannot, because a restore resumes above every signed height. So a file that names the current revision was
// edited from the current schema, and reverts nothing that its author has not seen.
//
// Genesis and the rules before version 4 record no height, and a cluster can have several such schemas, before its upgrade
// or after a restore. Their revision is "CLUSTER.0.HASH".

// revisionIDBytes is the length of the prefixes of the cluster id and of the declared schema's hash in a revision.
const revisionIDBytes = 8

var revisionPattern = regexp.MustCompile(`^([0-9a-f]{16})\.(?:([1-9][0-9]{0,15})|0\.[0-9a-f]{16})$`)

var (
	// ErrOutdatedRevision means that a file was edited from another revision than the current one.
	ErrOutdatedRevision = errors.New("outdated schema revision")
	// ErrMissingRevision means that a file changes the schema and names no revision.
	ErrMissingRevision = errors.New("missing schema revision")
)

// GetRevision returns the revision of c, which is the catalog of the cluster with clusterID.
func (c *Catalog) GetRevision(clusterID certificate.ClusterID) string {
	if c.RevisionHeight == 0 {
		return fmt.Sprintf("%x.0.%x", clusterID[:revisionIDBytes], c.Declared.Hash[:revisionIDBytes])
	}
	return fmt.Sprintf("%x.%d", clusterID[:revisionIDBytes], c.RevisionHeight)
}

// ParseRevisionHeight returns the height in revision, which must be one of the cluster with clusterID.
func ParseRevisionHeight(revision string, clusterID certificate.ClusterID) (uint64, error) {
	match := revisionPattern.FindStringSubmatch(revision)
	if prefix := fmt.Sprintf("%x", clusterID[:revisionIDBytes]); match == nil || match[1] != prefix {
		return 0, fmt.Errorf("revision is %.80q, expected one of this cluster, which starts with %q", revision, prefix+".")
	}
	return strconv.ParseUint("0"+match[2], 10, 64)
}

// FormatFile returns the canonical text of s with revision as its first key.
func FormatFile(s *schema.Schema, revision string) []byte {
	quoted, _ := json.Marshal(revision) // A string cannot fail.
	return fmt.Appendf(nil, `{"revision":%s,%s`, quoted, s.JSON[1:])
}

// Revise is Change in the block at height, on condition that proposed names the current revision. Without that
// revision, it accepts only the declared schema, and returns c. So a file can be sent again.
func (c *Catalog) Revise(proposed *schema.Schema, clusterID certificate.ClusterID, height uint64) (*Catalog, error) {
	revision := c.GetRevision(clusterID)
	isCurrent := proposed.Revision == revision
	next, err := c.Change(proposed)
	switch {
	case err == nil && isCurrent && !next.IsEqual(c):
		if err := checkNewFieldNamesDiffer(c, next); err != nil {
			return nil, err
		}
		next.RevisionHeight = height
		return next, next.compileSchemas()
	case err == nil && next.Declared.Hash == c.Declared.Hash:
		return c, nil
	case !isCurrent && proposed.Revision != "":
		// This precedes err, which may only follow from the changes that the file lacks.
		return nil, fmt.Errorf(`%w: the file was edited from revision %q, expected the current one, %q; repeat the edit on the current schema`,
			ErrOutdatedRevision, proposed.Revision, revision)
	case err != nil:
		return nil, err
	default:
		return nil, fmt.Errorf(`%w: the file changes the schema and has no "revision", expected the one that it was edited from; the current one is %q`,
			ErrMissingRevision, revision)
	}
}
