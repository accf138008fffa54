package reference

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

const testRecords = `
{"collection":"profiles","id":"ann","owner":"ann","name":"Ann","bio":"first"}
{"collection":"posts","id":"a","owner":"ann","topic":"go","created_at":"1970-01-01T00:00:00.00001Z","text":"A"}
{"collection":"posts","id":"c","owner":"bob","topic":"go","created_at":"1970-01-01T00:00:00.00002Z","text":"C","quote":"a"}
{"collection":"posts","id":"b","owner":"bob","topic":"go","created_at":"1970-01-01T00:00:00.00002Z","text":"B","quote":"absent"}
{"collection":"likes","owner":"bob","post":"a","created_at":"1970-01-01T00:00:00.00003Z"}
{"collection":"likes","owner":"bob","post":"absent","created_at":"1970-01-01T00:00:00.00004Z"}
{"collection":"moderation","post":"c","label":3}
`

func newTestModel(t *testing.T) *Model {
	t.Helper()
	model := NewModel(nil)
	if err := model.ImportRecords(1, strings.NewReader(testRecords)); err != nil {
		t.Fatal(err)
	}
	return model
}

func TestReadFeedJoinsEveryDocument(t *testing.T) {
	a := &JoinedPost{Post: Post{"a", "ann", "go", "A", "", 10}, LikeCount: 1, ViewerLiked: true, Author: &Profile{"Ann", "first"}}
	expected := Page{Entries: []Entry{
		{Position{20, "c"}, &JoinedPost{Post: Post{"c", "bob", "go", "C", "a", 20}, ModerationLabel: new(int64(3))}, a},
		{Position{20, "b"}, &JoinedPost{Post: Post{"b", "bob", "go", "B", "absent", 20}}, nil},
		{Position{10, "a"}, a, nil},
	}}
	actual := newTestModel(t).ReadFeed(1, Query{Timeline: Timeline{TopicTimeline, "go"}, Viewer: "bob", Limit: 10})
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Error(difference)
	}
}

func TestReadFeedListsEntriesAtEachHeight(t *testing.T) {
	model := newTestModel(t)
	model.DeletePost(2, "b")
	model.AddLike(2, Like{"bob", "a"}, 50) // keeps time 30
	model.DeleteLike(3, Like{"bob", "a"})
	model.AddLike(3, Like{"bob", "a"}, 60)
	model.PutPost(4, Post{ID: "c", Owner: "bob", Topic: "rust", CreatedAt: 5})
	topic, liked := Timeline{TopicTimeline, "go"}, Timeline{LikedPosts, "bob"}
	for _, test := range []struct {
		height   uint64
		query    Query
		expected []string
	}{
		{0, Query{Timeline: topic, Limit: 9}, nil},
		{1, Query{Timeline: topic, Limit: 2}, []string{"c", "b"}},
		{1, Query{Timeline: topic, Limit: 9, Before: &Position{20, "c"}}, []string{"b", "a"}},
		{2, Query{Timeline: topic, Limit: 2}, []string{"c", "a"}},
		{2, Query{Timeline: topic, Limit: 9, Before: &Position{20, "b"}}, []string{"a"}},
		{4, Query{Timeline: topic, Limit: 9}, []string{"a"}},
		{4, Query{Timeline: Timeline{AuthorTimeline, "bob"}, Limit: 9}, []string{"c"}},
		{2, Query{Timeline: liked, Limit: 9}, []string{"absent", "a"}},
		{3, Query{Timeline: liked, Limit: 9}, []string{"a", "absent"}},
	} {
		var actual []string
		for _, entry := range model.ReadFeed(test.height, test.query).Entries {
			actual = append(actual, entry.Position.PostID)
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%+v at height %d lists %v, expected %v", test.query, test.height, actual, test.expected)
		}
	}
}

func TestDigestNamesEachDifference(t *testing.T) {
	query := Query{Timeline: Timeline{AuthorTimeline, "bob"}, Viewer: "cat", Limit: 1}
	for expected, applyWrite := range map[string]func(*Model){
		"":                         func(m *Model) { m.DeleteLike(2, Like{"cat", "a"}) },
		"like counts":              func(m *Model) { m.AddLike(2, Like{"dan", "a"}, 50) },
		"like counts,viewer likes": func(m *Model) { m.AddLike(2, Like{"cat", "c"}, 50) },
		"profiles":                 func(m *Model) { m.DeleteProfile(2, "ann") },
		"moderation":               func(m *Model) { m.DeleteModeration(2, "c") },
		"posts":                    func(m *Model) { m.PutPost(2, Post{"a", "ann", "go", "edited", "", 10}) },
	} {
		model := newTestModel(t)
		applyWrite(model)
		before, after := ComputeDigest(model.ReadFeed(1, query).Entries), ComputeDigest(model.ReadFeed(2, query).Entries)
		if actual := strings.Join(before.ListDifferences(after), ","); actual != expected {
			t.Errorf("differences are %q, expected %q", actual, expected)
		}
	}
}

func TestUncertaintyIsLimitedToAffectedPages(t *testing.T) {
	model := newTestModel(t)
	model.MarkUncertain(5, "a")
	quoting := Query{Timeline: Timeline{AuthorTimeline, "bob"}, Limit: 1}
	unrelated := Query{Timeline: quoting.Timeline, Limit: 1, Before: &Position{20, "c"}}
	actual := []bool{model.ReadFeed(4, quoting).Uncertain, model.ReadFeed(5, quoting).Uncertain, model.ReadFeed(5, unrelated).Uncertain}
	if expected := []bool{false, true, false}; !slices.Equal(actual, expected) {
		t.Errorf("uncertainty is %v, expected %v", actual, expected)
	}
}
