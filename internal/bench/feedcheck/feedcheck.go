// Package feedcheck converts between the SDK's social types and those of the reference model and the workload
// generator, so that a test or benchmark can send what the model describes and compare the answer with it.
package feedcheck

import (
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/social"
)

// NewFeedQuery returns the SDK's form of query. The subject of a liked-posts query must be its viewer.
// The result names no timeline for a following timeline, which only [ReadFeed] reads.
func NewFeedQuery(query reference.Query) social.FeedQuery {
	feedQuery := social.FeedQuery{Viewer: query.Viewer, Limit: query.Limit}
	switch query.Kind {
	case reference.TopicTimeline:
		feedQuery.Topic = query.Subject
	case reference.AuthorTimeline:
		feedQuery.Author = query.Subject
	case reference.LikedPosts:
		feedQuery.Liked = true
	}
	if query.Before != nil {
		feedQuery.Cursor = social.NewCursor(time.UnixMicro(query.Before.Time), query.Before.PostID)
	}
	return feedQuery
}

// ConvertFeed copies a verified feed into the model's form.
func ConvertFeed(feed *social.Feed) []reference.Entry {
	var entries []reference.Entry
	for index := range feed.Len() {
		view := feed.GetEntry(index)
		post := view.Post()
		entry := reference.Entry{Position: reference.Position{Time: view.Time().UnixMicro(), PostID: post.ID}, Quoted: convertPost(post.Quoted)}
		if !post.Deleted {
			entry.Post = convertPost(&post.JoinedPost)
		}
		entries = append(entries, entry)
	}
	return entries
}

func convertPost(post *social.JoinedPost) *reference.JoinedPost {
	if post == nil {
		return nil
	}
	converted := &reference.JoinedPost{
		Post: reference.Post{
			ID: post.ID, Owner: post.Owner, Topic: post.Topic, Text: post.Text, Quote: post.Quote, CreatedAt: post.CreatedAt.UnixMicro(),
		},
		LikeCount:   int64(post.LikeCount),
		ViewerLiked: post.ViewerLiked,
	}
	if post.Author != nil {
		converted.Author = &reference.Profile{Name: post.Author.Name, Bio: post.Author.Bio}
	}
	if post.Moderation != nil {
		converted.ModerationLabel = &post.Moderation.Label
	}
	return converted
}

// NewOperation returns the SDK's form of a generated write. [workload.Dataset.ApplyWrite] is its effect on the model.
func NewOperation(dataset *workload.Dataset, write workload.Write) proofjoin.Operation {
	owner, post := workload.UserID(write.User), write.Post.ID()
	switch write.Kind {
	case workload.Like:
		return social.Like(owner, post)
	case workload.Unlike:
		return social.Unlike(owner, post)
	case workload.CreatePost:
		return social.PutPost(social.Draft{
			ID: post, Owner: owner, Topic: workload.TopicID(write.Topic), Text: dataset.WriteText(write), Quote: write.Quote.ID(),
		})
	case workload.DeletePost:
		return social.DeletePost(post)
	case workload.UpdateProfile:
		name, bio := dataset.WriteProfile(write)
		return social.PutProfile(owner, name, bio)
	case workload.Moderate:
		return social.Moderate(social.Moderation{Post: post, Label: int64(write.Label)})
	}
	panic(fmt.Sprintf("write kind is %d, expected at most %d", write.Kind, workload.Moderate))
}
