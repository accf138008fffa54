package history

import (
	"fmt"
	"hash/fnv"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

// Documents maps a document's key to a hash of its content. Both come from [DescribeDocument].
// Creation times are left out; the comparison of feeds covers them.
type Documents map[string]string

// DescribeDocument returns the key and value in Documents of the document with these fields.
func DescribeDocument(collection string, fields map[string]any) (key, value string) {
	hash := fnv.New64a()
	for _, name := range []string{"owner", "post", "topic", "text", "quote", "name", "bio", "label"} {
		if field := fields[name]; field != nil && field != "" {
			fmt.Fprintf(hash, "%s=%q", name, fmt.Sprint(field))
		}
	}
	switch collection {
	case "profiles":
		key = fmt.Sprint(fields["owner"])
	case "posts":
		key = fmt.Sprint(fields["id"])
	case "likes":
		key = fmt.Sprint(fields["owner"], "/", fields["post"])
	default:
		key = fmt.Sprint(fields["post"])
	}
	return collection + "/" + key, fmt.Sprintf("%x", hash.Sum64())
}

// effect is the document that a write changes, with its value at genesis and after the write. The
// value of an absent document is "".
type effect struct{ key, initial, written string }

func computeEffect(dataset *workload.Dataset, base reference.Base, write workload.Write) effect {
	type fields = map[string]any
	owner, postID := workload.UserID(write.User), write.Post.ID()
	var collection string
	var initial, written fields
	var isInitiallyPresent bool
	switch write.Kind {
	case workload.Like, workload.Unlike:
		_, isInitiallyPresent = base.FindLike(reference.Like{Owner: owner, Post: postID})
		collection, initial = "likes", fields{"owner": owner, "post": postID}
		written = initial
	case workload.CreatePost, workload.DeletePost:
		var post reference.Post
		post, isInitiallyPresent = base.FindPost(postID)
		collection, initial = "posts", fields{"id": postID, "owner": post.Owner, "topic": post.Topic, "text": post.Text, "quote": post.Quote}
		written = fields{"id": postID, "owner": owner, "topic": workload.TopicID(write.Topic), "text": dataset.WriteText(write), "quote": write.Quote.ID()}
	case workload.UpdateProfile:
		var profile reference.Profile
		profile, isInitiallyPresent = base.FindProfile(owner)
		name, bio := dataset.WriteProfile(write)
		collection, initial = "profiles", fields{"owner": owner, "name": profile.Name, "bio": profile.Bio}
		written = fields{"owner": owner, "name": name, "bio": bio}
	default:
		var label int64
		label, isInitiallyPresent = base.FindModeration(postID)
		collection, initial, written = "moderation", fields{"post": postID, "label": label}, fields{"post": postID, "label": write.Label}
	}
	var result effect
	if result.key, result.written = DescribeDocument(collection, written); write.Kind == workload.Unlike || write.Kind == workload.DeletePost {
		result.written = ""
	}
	if isInitiallyPresent {
		_, result.initial = DescribeDocument(collection, initial)
	}
	return result
}
