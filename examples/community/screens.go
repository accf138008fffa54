package main

import pj "github.com/proofjoin/proofjoin"

const (
	pageSize       = 20
	maxFollowCount = 5000
)

// screen is one verified request. Each has the parameter "viewer".
type screen struct {
	name  string
	query pj.Query
}

func selectNewest(posts pj.Builder, limit int) pj.Builder {
	return posts.OrderBy("created_at").Descending().Limit(limit)
}

// selectOwn selects the viewer's documents of a collection.
func selectOwn(collection string) pj.Builder {
	return pj.From(collection).Where("owner", pj.Equal, pj.Parameter("viewer"))
}

func selectModeration() pj.Builder {
	return pj.From("moderation").Where("post", pj.Equal, pj.Parent("id"))
}

func selectQuoted() pj.Builder {
	return pj.From("posts").Where("id", pj.Equal, pj.Parent("quote"))
}

// joinDetails adds what every post shows. The counts and the moderation record are embedded in the
// post's index entry, and the author is usually pinned there, so most of this adds no proof paths.
func joinDetails(posts pj.Builder) pj.Builder {
	return posts.
		Join("author", pj.From("users").Where("id", pj.Equal, pj.Parent("owner"))).
		Join("like_count", pj.From("likes").Where("post", pj.Equal, pj.Parent("id")).Count()).
		Join("reply_count", pj.From("posts").Where("reply_to", pj.Equal, pj.Parent("id")).Count()).
		Join("quote_count", pj.From("posts").Where("quote", pj.Equal, pj.Parent("id")).Count()).
		Join("viewer_like", selectOwn("likes").Where("post", pj.Equal, pj.Parent("id"))).
		Join("moderation", selectModeration())
}

// joinAll adds the details of each post, and the post that it quotes with its details.
func joinAll(posts pj.Builder) pj.Builder {
	return joinDetails(posts).Join("quoted", joinDetails(selectQuoted()))
}

// excludeHidden leaves out moderated posts, those of authors whom the viewer blocks, and those that quote such an author.
func excludeHidden(posts pj.Builder) pj.Builder {
	block := selectOwn("blocks").Where("target", pj.Equal, pj.Parent("owner"))
	return posts.Exclude(selectModeration()).Exclude(block).Exclude(selectQuoted().Join("block", block))
}

// buildHome merges the posts of everyone whom the viewer follows.
func buildHome() pj.Query {
	posts := pj.From("posts").Where("owner", pj.In, pj.SiblingField{Name: "follows", Field: "target"})
	return joinAll(excludeHidden(selectNewest(posts, pageSize))).Sibling("follows", selectOwn("follows").Limit(maxFollowCount)).Build()
}

// buildTopic has the newest posts of "topic", its three most liked posts, its size, and the newest
// posts that use it as a hashtag.
func buildTopic() pj.Query {
	posts := pj.From("posts").Where("topic", pj.Equal, pj.Parameter("topic"))
	tagged := pj.From("posts").Where("hashtags", pj.Equal, pj.Parameter("topic"))
	return joinAll(excludeHidden(selectNewest(posts, pageSize))).
		Sibling("post_count", posts.Count()).
		Sibling("most_liked", joinAll(excludeHidden(posts.OrderBy("like_count").Descending().Limit(3)))).
		Sibling("tagged", joinAll(excludeHidden(selectNewest(tagged, 3)))).
		Build()
}

// buildProfile finds a user by "handle", with counts, the sum of tips received, and the user's posts.
func buildProfile() pj.Query {
	user := pj.From("users").Where("handle", pj.Equal, pj.Parameter("handle")).One().
		Join("follower_count", pj.From("follows").Where("target", pj.Equal, pj.Parent("id")).Count()).
		Join("following_count", pj.From("follows").Where("owner", pj.Equal, pj.Parent("id")).Count()).
		Join("tips", pj.From("tips").Where("recipient", pj.Equal, pj.Parent("id")).Sum("cents")).
		Join("viewer_follow", selectOwn("follows").Where("target", pj.Equal, pj.Parent("id")))
	posts := pj.From("posts").Where("owner", pj.In, pj.SiblingField{Name: "user", Field: "id"})
	return joinAll(selectNewest(posts, pageSize)).Sibling("user", user).Build()
}

// buildThread has "post", its views, its replies from the oldest on, and the three newest replies to each.
func buildThread() pj.Query {
	nested := selectNewest(pj.From("posts").Where("reply_to", pj.Equal, pj.Parent("id")), 3)
	replies := pj.From("posts").Where("reply_to", pj.Equal, pj.Parameter("post")).OrderBy("created_at").Limit(pageSize)
	return joinAll(excludeHidden(replies)).Join("replies", joinAll(excludeHidden(nested))).
		Sibling("post", joinAll(pj.From("posts").Where("id", pj.Equal, pj.Parameter("post")))).
		Sibling("views", pj.From("views").Where("post", pj.Equal, pj.Parameter("post"))).
		Build()
}

// buildLikes has the viewer's likes, each with its post.
func buildLikes() pj.Query {
	return selectNewest(selectOwn("likes"), pageSize).Join("liked", joinAll(pj.From("posts").Where("id", pj.Equal, pj.Parent("post")))).Build()
}

// buildPermalink has the posts of the list "ids", in that order. Another service may rank them, and cannot
// slip in a hidden one.
func buildPermalink() pj.Query {
	return joinAll(excludeHidden(pj.From("posts").Where("id", pj.In, pj.Parameter("ids")))).Build()
}

// listScreens binds each screen to the sample data.
func listScreens(viewer string) []screen {
	screens := []screen{
		{"home", buildHome()},
		{"topic", buildTopic().Bind("topic", "sailing")},
		{"profile", buildProfile().Bind("handle", "bruno")},
		{"thread", buildThread().Bind("post", "p01")},
		{"likes", buildLikes()},
		{"permalink", buildPermalink().Bind("ids", []string{"p05", "p99", "p02", "p06", "p03"})},
	}
	for index := range screens {
		screens[index].query = screens[index].query.Bind("viewer", viewer)
	}
	return screens
}
