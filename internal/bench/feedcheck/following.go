package feedcheck

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// ReadFeed returns the verified answer to a query of any kind.
func ReadFeed(ctx context.Context, session *proofjoin.Session, modelQuery reference.Query, bypassJoinIndex bool) (*social.Feed, error) {
	feedQuery := NewFeedQuery(modelQuery)
	feedQuery.BypassJoinIndex = bypassJoinIndex
	if modelQuery.Kind != reference.FollowingTimeline {
		return social.ReadFeed(ctx, session, feedQuery)
	}
	unbound, err := getFollowingQueries[bypassJoinIndex]()
	if err != nil {
		return nil, err
	}
	bound := unbound.Bind("subject", modelQuery.Subject).Bind("viewer", modelQuery.Viewer)
	result, err := session.Query(ctx, bound.WithLimit(feedQuery.Limit).WithCursor(feedQuery.Cursor))
	if err != nil {
		return nil, err
	}
	return feedQuery.NewCheckedFeed(result)
}

// getFollowingQueries returns the result of newFollowingQuery, by the value of bypassJoinIndex.
var getFollowingQueries = map[bool]func() (proofjoin.Query, error){
	false: sync.OnceValues(func() (proofjoin.Query, error) { return newFollowingQuery(false) }),
	true:  sync.OnceValues(func() (proofjoin.Query, error) { return newFollowingQuery(true) }),
}

// newFollowingQuery returns the author timeline's query for all users whom "subject" follows. The follows are a
// sibling, so the proof covers them too.
func newFollowingQuery(bypassJoinIndex bool) (proofjoin.Query, error) {
	var template query.Template
	if err := json.Unmarshal(socialschema.GetFeedTemplate(socialschema.AuthorTimeline, bypassJoinIndex), &template); err != nil {
		return proofjoin.Query{}, err
	}
	template.Siblings = []query.Node{{
		Name: "follows", Collection: "follows", Where: []query.Condition{{Field: "owner", Parameter: "subject"}}, Limit: workload.MaxFollowCount,
	}}
	template.Where = []query.Condition{{Field: "owner", Op: query.In, Sibling: "follows", Select: "target"}}
	templateJSON, err := json.Marshal(template)
	if err != nil {
		return proofjoin.Query{}, err
	}
	return proofjoin.ParseQuery(templateJSON)
}
