package workload

import (
	"math"
	"regexp"
	"strings"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// MaxFollowCount is the largest number of follows of one user, which is the largest limit of a query's sibling.
const MaxFollowCount = query.MaxListLength

const (
	collectionsKey = `"collections": [`
	// ownerIndexFields first occurs in the index by_owner of posts.
	ownerIndexFields  = `"fields": ["owner", "created_at"]`
	followsCollection = `
    {
      "name": "follows",
      "fields": [
        {"name": "owner", "type": "string", "min_bytes": 1, "max_bytes": 128, "references": "profiles"},
        {"name": "target", "type": "string", "min_bytes": 1, "max_bytes": 128, "references": "profiles"}
      ],
      "primary_key": ["owner", "target"],
      "write": {"owner_field": "owner"}
    },`
)

var maxOperationsPattern = regexp.MustCompile(`"max_operations": \d+`)

// FollowSpec describes who follows whom. Its zero value means that the dataset has no follows.
//
// Only FollowerCount users have follows, because those of all users would be hundreds of times the other documents,
// and a timeline's proof depends on one user's list only.
type FollowSpec struct {
	FollowerCount int64 `json:"follower_count"`
	FollowCount   Size  `json:"follow_count"`
	FollowedSkew  Skew  `json:"followed_skew"`
}

// HasFollows reports whether the dataset has the collection follows.
func (s *DatasetSpec) HasFollows() bool { return s.Follows != FollowSpec{} }

// GetUnlimitedSchemaJSON returns the bundled social schema with quotas that count as usual but reject nothing. One
// user of a benchmark can write for thousands of people.
func GetUnlimitedSchemaJSON() string {
	return maxOperationsPattern.ReplaceAllLiteralString(socialschema.JSON, `"max_operations": 1000000000`)
}

// GetSchemaJSON returns GetUnlimitedSchemaJSON, with the collection follows and the activity sets of posts if the dataset has follows.
func (d *Dataset) GetSchemaJSON() []byte {
	text := GetUnlimitedSchemaJSON()
	if !d.Spec.Dataset.HasFollows() {
		return []byte(text)
	}
	text = strings.Replace(text, collectionsKey, collectionsKey+followsCollection, 1)
	return []byte(strings.Replace(text, ownerIndexFields, ownerIndexFields+`, "activity_sets": true`, 1))
}

// ListFollowedUsers returns the distinct users whom a user follows. The slice is valid until the next call of g.
func (g *UserListGenerator) ListFollowedUsers(user int) []int {
	d := g.dataset
	if d.users.invert(user) >= d.FollowerCount {
		return nil
	}
	random := d.newStream(userFollows, uint64(user))
	count := min(random.drawSize(d.Spec.Dataset.Follows.FollowCount), d.UserCount/2)
	return g.drawDistinctUsers(&random, &d.followedRanks, count)
}

// estimateFollowCount returns the approximate number of follows, from the mean of the log-normal distribution.
func (d *Dataset) estimateFollowCount() float64 {
	size := d.Spec.Dataset.Follows.FollowCount
	return float64(d.FollowerCount) * min(size.Median*math.Exp(size.Sigma*size.Sigma/2), size.Max, float64(d.UserCount/2))
}
