package social

import "github.com/proofjoin/proofjoin"

// PutProfile creates or replaces the profile of owner. Like each operation of this package, it keeps
// the fields that a cluster's schema has added to the bundled one.
func PutProfile(owner, name, bio string) proofjoin.Operation {
	return proofjoin.Upsert("profiles", proofjoin.Fields{"id": owner, "owner": owner, "name": name, "bio": bio})
}

// Draft is the content of a post. ID usually comes from proofjoin.NewID. Quote, the id of a quoted
// post, may be empty.
type Draft struct {
	ID, Owner, Topic, Text, Quote string
}

// PutPost creates or replaces a post. The cluster sets its creation time.
func PutPost(draft Draft) proofjoin.Operation {
	return proofjoin.Upsert("posts", proofjoin.Fields{
		"id": draft.ID, "owner": draft.Owner, "topic": draft.Topic, "text": draft.Text, "quote": convertEmptyToNil(draft.Quote),
	})
}

// DeletePost deletes a post. Its id can never be used again.
func DeletePost(postID string) proofjoin.Operation {
	return proofjoin.Delete("posts", proofjoin.Fields{"id": postID})
}

// Like records that owner likes a post.
func Like(owner, postID string) proofjoin.Operation {
	return proofjoin.Upsert("likes", proofjoin.Fields{"owner": owner, "post": postID})
}

// Unlike removes the like of a post by owner, if there is one.
func Unlike(owner, postID string) proofjoin.Operation {
	return proofjoin.Delete("likes", proofjoin.Fields{"owner": owner, "post": postID})
}

// Moderate creates or replaces the moderation record of a post. It needs the role "moderator".
func Moderate(record Moderation) proofjoin.Operation {
	return proofjoin.Upsert("moderation", proofjoin.Fields{"post": record.Post, "label": record.Label, "reason": convertEmptyToNil(record.Reason)})
}

func convertEmptyToNil(text string) any {
	if text == "" {
		return nil
	}
	return text
}
