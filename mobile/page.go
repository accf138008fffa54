package mobile

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/social"
)

// pageSource is the arguments of a query or of a feed.
type pageSource interface {
	buildQuery() (proofjoin.Query, error)
	// decodeResult returns a copy of the rows, under keys of the page's JSON object.
	decodeResult(*proofjoin.Result) (map[string]any, error)
	getCachedMaxAgeMs() *int64
}

type queryArguments struct {
	Template       string         `json:"template"`
	Parameters     map[string]any `json:"parameters"`
	Limit          int            `json:"limit"`
	Offset         *uint64        `json:"offset"`
	Cursor         string         `json:"cursor"`
	CachedMaxAgeMs *int64         `json:"cached_max_age_ms"`
}

func (a *queryArguments) buildQuery() (proofjoin.Query, error) {
	query, err := proofjoin.ParseQuery([]byte(a.Template))
	// The order of the parameters is part of a cached page's key.
	for _, name := range slices.Sorted(maps.Keys(a.Parameters)) {
		query = query.Bind(name, a.Parameters[name])
	}
	if a.Offset != nil {
		query = query.WithOffset(*a.Offset)
	}
	return query.WithLimit(a.Limit).WithCursor(a.Cursor), err
}

func (*queryArguments) decodeResult(result *proofjoin.Result) (map[string]any, error) {
	decoded := result.Decode()
	wrapJSONFields(decoded)
	return decoded, nil
}

func (a *queryArguments) getCachedMaxAgeMs() *int64 { return a.CachedMaxAgeMs }

// jsonFieldKey is the only key of the object that stands for a json field. Its value is the stored text, which a platform's parser could round.
const jsonFieldKey = "$json"

// wrapJSONFields changes the containers of value in place.
func wrapJSONFields(value any) any {
	switch value := value.(type) {
	case json.RawMessage:
		return map[string]string{jsonFieldKey: string(value)}
	case map[string]any:
		for key, member := range value {
			value[key] = wrapJSONFields(member)
		}
	case []any:
		for index, element := range value {
			value[index] = wrapJSONFields(element)
		}
	}
	return value
}

type feedArguments struct {
	Topic          string `json:"topic"`
	Author         string `json:"author"`
	Liked          bool   `json:"liked"`
	Viewer         string `json:"viewer"`
	Limit          int    `json:"limit"`
	Cursor         string `json:"cursor"`
	CachedMaxAgeMs *int64 `json:"cached_max_age_ms"`
}

func (a *feedArguments) getFeedQuery() social.FeedQuery {
	return social.FeedQuery{Topic: a.Topic, Author: a.Author, Liked: a.Liked, Viewer: a.Viewer, Limit: a.Limit, Cursor: a.Cursor}
}

func (a *feedArguments) buildQuery() (proofjoin.Query, error) { return a.getFeedQuery().Build() }

func (a *feedArguments) decodeResult(result *proofjoin.Result) (map[string]any, error) {
	feed, err := a.getFeedQuery().NewCheckedFeed(result)
	if err != nil {
		return nil, err
	}
	return map[string]any{"posts": feed.Posts()}, nil
}

func (a *feedArguments) getCachedMaxAgeMs() *int64 { return a.CachedMaxAgeMs }

// maxCachedAgeMs is a century, beyond which a bound would overflow a time.Duration.
const maxCachedAgeMs = 100 * 365 * 24 * 3_600_000

func (c *call) readPages(source pageSource, isWatch bool) error {
	query, err := source.buildQuery()
	if err != nil {
		return err
	}
	yieldPage := func(result *proofjoin.Result, err error) error {
		if err != nil {
			return err
		}
		defer result.Release()
		page, err := source.decodeResult(result)
		if err == nil {
			page["info"] = describeResult(result)
		}
		return c.yieldResult(page, err)
	}
	switch maxAgeMs := source.getCachedMaxAgeMs(); {
	case maxAgeMs != nil && isWatch:
		return fmt.Errorf("%w: a watch has cached_max_age_ms, expected it only in a single read", proofjoin.ErrInvalidRequest)
	case maxAgeMs != nil:
		return yieldPage(c.session.Cached(time.Duration(min(max(*maxAgeMs, 0), maxCachedAgeMs))*time.Millisecond).Query(c.ctx, query))
	case !isWatch:
		return yieldPage(c.session.Query(c.ctx, query))
	}
	for result, err := range c.session.Watch(c.ctx, query) {
		if err := yieldPage(result, err); err != nil {
			return err
		}
	}
	return nil
}

func describeResult(result *proofjoin.Result) map[string]any {
	var nextCursor *string
	if cursor := result.NextCursor(); cursor != "" {
		nextCursor = &cursor
	}
	return map[string]any{
		"height": result.Height, "root_time": result.RootTime, "certificate": result.Certificate(), "cached": result.IsCached, "response_bytes": result.ResponseBytes,
		"has_more": result.HasMore(), "truncated": result.Page().IsTruncated(), "next_cursor": nextCursor, "previous_cursor": result.PreviousCursor(),
	}
}
