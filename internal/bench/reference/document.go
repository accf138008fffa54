package reference

import (
	"fmt"
	"hash/crc32"
)

// DocumentKey identifies a document. Owner is set for profiles and likes, and Post for all but profiles.
type DocumentKey struct{ Collection, Owner, Post string }

// The collections.
const (
	Profiles   = "profiles"
	Posts      = "posts"
	Likes      = "likes"
	Moderation = "moderation"
)

// DocumentDigest is a short hash of a document's content. It is 0 only for an absent document.
type DocumentDigest uint32

// ComputeDocumentDigest hashes a Profile, a Post, a like's creation time or a moderation label.
func ComputeDocumentDigest[V Profile | Post | int64](content V, exists bool) DocumentDigest {
	if !exists {
		return 0
	}
	return DocumentDigest(crc32.ChecksumIEEE(fmt.Appendf(nil, "%#v", content)) | 1)
}

// ReadDocument returns the digest of a document in the state after the block at height. isUncertain is
// as [Page.Uncertain].
func (m *Model) ReadDocument(height uint64, key DocumentKey) (digest DocumentDigest, isUncertain bool) {
	switch key.Collection {
	case Profiles:
		digest = ComputeDocumentDigest(m.profiles.find(height, key.Owner))
	case Posts:
		digest = ComputeDocumentDigest(m.posts.find(height, key.Post))
	case Likes:
		digest = ComputeDocumentDigest(m.likes.find(height, Like{key.Owner, key.Post}))
	case Moderation:
		digest = ComputeDocumentDigest(m.moderation.find(height, key.Post))
	}
	// A write to the document names every ID of its key.
	isMarked := func(id string) bool { return id == "" || m.isUncertain(height, id) }
	return digest, isMarked(key.Owner) && isMarked(key.Post)
}

func (m *Model) isUncertain(height uint64, id string) bool {
	fromHeight, found := m.uncertainFrom[id]
	return found && fromHeight <= height
}
