package main

import (
	"slices"
	"testing"
	"time"

	pj "github.com/proofjoin/proofjoin"
)

func TestAuthorCannotChooseTheTrendingDay(t *testing.T) {
	t.Parallel()
	cluster := startWithSampleData(t)
	trending, err := pj.ParseQuery(readFile(t, "trending.json"))
	if err != nil {
		t.Fatal(err)
	}
	readIDs := func(day time.Time) (ids []string) {
		result, err := cluster.Session.Query(t.Context(), trending.Bind("day", day))
		if err != nil {
			t.Fatal(err)
		}
		for post := range result.Page().All() {
			ids = append(ids, post.GetString("id"))
		}
		return ids
	}
	result, err := cluster.Session.Query(t.Context(), pj.From("posts").Where("id", pj.Equal, "p01").Build())
	if err != nil {
		t.Fatal(err)
	}
	today := result.Page().At(0).GetTime("created_at").Truncate(24 * time.Hour)
	nextWeek := today.AddDate(0, 0, 7)
	if _, err := cluster.Session.Write(t.Context(), cluster.CreateAccount("u2"), pj.Update("posts", pj.Fields{"id": "p01", "day": nextWeek})); err != nil {
		t.Fatal(err)
	}
	if ids, expected := readIDs(today), []string{"p01", "p07", "p02"}; !slices.Equal(ids, expected) || readIDs(nextWeek) != nil {
		t.Errorf("today has the posts %v and next week %v, expected %v and none", ids, readIDs(nextWeek), expected)
	}
}
