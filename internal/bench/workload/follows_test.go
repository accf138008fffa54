package workload

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func TestFollowsHaveTheMedianAndPreferActiveAuthors(t *testing.T) {
	d := loadBundledDataset(t, "home-timeline", 0.2)
	generator := d.NewUserListGenerator()
	var counts []int
	var total, activeCount float64
	for rank := range d.FollowerCount {
		followed := slices.Sorted(slices.Values(generator.ListFollowedUsers(d.UserAtRank(rank))))
		if len(slices.Compact(slices.Clone(followed))) != len(followed) {
			t.Fatalf("the user of rank %d follows a user twice", rank)
		}
		counts = append(counts, len(followed))
		for _, user := range followed {
			total++
			if d.users.invert(user) < d.UserCount/100 {
				activeCount++
			}
		}
	}
	slices.Sort(counts)
	requireNear(t, "median follow count", float64(counts[len(counts)/2]), 500, 40)
	requireNear(t, "share of follows of the most active 1%", activeCount/total, 0.33, 0.04)
	requireNear(t, "estimated follows", d.estimateFollowCount(), total, 0.1*total)
	if followed := generator.ListFollowedUsers(d.UserAtRank(d.FollowerCount)); followed != nil {
		t.Errorf("the user after the last follower has %d follows, expected none", len(followed))
	}
}

func TestShardsHoldTheFollowsOfTheModel(t *testing.T) {
	d := loadBundledDataset(t, "home-timeline", 0.002)
	if _, err := d.Genesis(schematest.Parse(t, socialschema.JSON), newAdminKey(1)); err == nil || !strings.Contains(err.Error(), "follows") {
		t.Errorf("error for the social schema is %v, expected it to name the collection follows", err)
	}
	target, index := schematest.Parse(t, string(d.GetSchemaJSON())), d.NewIndex()
	stored := map[string][]string{}
	for key, body := range collectDocuments(t, d, target, 3) {
		if key.collection != "follows" {
			continue
		}
		record, err := target.Decode(schema.Document{Collection: key.collection, Key: []byte(key.key), Body: body})
		if err != nil {
			t.Fatal(err)
		}
		owner := record.Fields["owner"].(string)
		stored[owner] = append(stored[owner], record.Fields["target"].(string))
	}
	if len(stored) != d.FollowerCount {
		t.Errorf("%d users have follows, expected %d", len(stored), d.FollowerCount)
	}
	for owner, targets := range stored {
		if !slices.Equal(slices.Sorted(slices.Values(targets)), slices.Sorted(slices.Values(index.ListFollows(owner)))) {
			t.Errorf("the stored follows of %s differ from the model's", owner)
		}
	}
}

// The expected pages come from filtering all posts, which shares nothing with the model's merge.
func TestFollowingTimelinePagesThroughThePostsOfFollowedUsers(t *testing.T) {
	d := loadBundledDataset(t, "home-timeline", 0.002)
	index, request := d.NewIndex(), d.NewReads(Process{Count: 1}).DrawSession(0)
	query := request.Query()
	model, follows := reference.NewModel(index), index.ListFollows(query.Subject)
	var expected []string
	for post := d.PostCount - 1; post >= 0; post-- {
		if slices.Contains(follows, UserID(d.Post(post).Author)) {
			expected = append(expected, d.PostNumber(post).ID())
		}
	}
	model.DeletePost(2, expected[0])
	model.PutPost(2, reference.Post{ID: "followed", Owner: follows[0], CreatedAt: HistoryEnd})
	model.PutPost(2, reference.Post{ID: "unfollowed", Owner: "other", CreatedAt: HistoryEnd})
	expected[0] = "followed"
	var actual []string
	for page := model.ReadFeed(2, query); len(page.Entries) > 0; page = model.ReadFeed(2, query) {
		for _, entry := range page.Entries {
			actual, query.Before = append(actual, entry.Position.PostID), &entry.Position
		}
	}
	if difference := cmp.Diff(expected, actual); difference != "" || len(actual) < 3*query.Limit {
		t.Errorf("the timeline has %d posts, expected several pages and no difference: %s", len(actual), difference)
	}
	model.MarkUncertain(3, follows[1])
	if model.ReadFeed(2, query).Uncertain || !model.ReadFeed(3, query).Uncertain {
		t.Error("expected a write of a followed user with an unknown outcome to make the page uncertain from its height on")
	}
}

func TestSessionPauseDefaultsToOneSecond(t *testing.T) {
	for name, expected := range map[string]time.Duration{"social": time.Second, "home-timeline": time.Minute} {
		if actual := loadBundledDataset(t, name, 0.01).Spec.Reads.GetSessionPause(); actual != expected {
			t.Errorf("the pause of %q is %v, expected %v", name, actual, expected)
		}
	}
}
