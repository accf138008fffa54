package social

import "github.com/proofjoin/proofjoin"

// PutProfile creates or replaces the profile of owner.
func PutProfile(owner, name, bio string) proofjoin.Operation {
	return proofjoin.Put("profiles", proofjoin.Fields{"id": owner, "owner": owner, "name": name, "bio": bio})
}

// Draft is the content of a post. ID usually comes from proofjoin.NewID. Quote, the id of a quoted
// post, may be empty.
type Draft struct {
	ID, Owner, Topic, Text, Quote string
}

// PutPost creates or replaces a post. The cluster sets its creation time.
func PutPost(draft Draft) proofjoin.Operation {
	fields := proofjoin.Fields{"id": draft.ID, "owner": draft.Owner, "topic": draft.Topic, "text": draft.Text}
	if draft.Quote != "" {
		fields["quote"] = draft.Quote
	}
	return proofjoin.Put("posts", fields)
}

// DeletePost deletes a post. Its id can never be used again.
func DeletePost(postID string) proofjoin.Operation {
	return proofjoin.Delete("posts", proofjoin.Fields{"id": postID})
}

// Like records that owner likes a post.
func Like(owner, postID string) proofjoin.Operation {
	return proofjoin.Put("likes", proofjoin.Fields{"owner": owner, "post": postID})
}

// Unlike removes the like of a post by owner, if there is one.
func Unlike(owner, postID string) proofjoin.Operation {
	return proofjoin.Delete("likes", proofjoin.Fields{"owner": owner, "post": postID})
}

// Moderate creates or replaces the moderation record of a post. It needs the role "moderator".
func Moderate(record Moderation) proofjoin.Operation {
	fields := proofjoin.Fields{"post": record.Post, "label": record.Label}
	if record.Reason != "" {
		fields["reason"] = record.Reason
	}
	return proofjoin.Put("moderation", fields)
}
