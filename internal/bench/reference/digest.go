package reference

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"strconv"
)

// The parts of a Digest.
const (
	entriesPart = iota
	postsPart
	likeCountsPart
	viewerLikesPart
	profilesPart
	moderationPart
	partCount
)

// Digest is a short hash of a page, with one part for each kind of content, so that a mismatch names its cause.
type Digest [partCount]uint64

// ComputeDigest hashes the entries of a page.
func ComputeDigest(entries []Entry) Digest {
	var parts [partCount][]byte
	var hashes [partCount]hash.Hash
	for index := range hashes {
		hashes[index] = sha256.New()
	}
	for _, entry := range entries {
		parts[entriesPart] = binary.AppendVarint(appendStrings(parts[entriesPart], entry.Position.PostID), entry.Position.Time)
		for _, post := range []*JoinedPost{entry.Post, entry.Quoted} {
			parts[postsPart] = strconv.AppendBool(parts[postsPart], post != nil)
			if post == nil {
				continue
			}
			parts[postsPart] = appendStrings(parts[postsPart], post.ID, post.Owner, post.Topic, post.Text, post.Quote)
			parts[postsPart] = binary.AppendVarint(parts[postsPart], post.CreatedAt)
			parts[likeCountsPart] = binary.AppendVarint(parts[likeCountsPart], post.LikeCount)
			parts[viewerLikesPart] = strconv.AppendBool(parts[viewerLikesPart], post.ViewerLiked)
			parts[profilesPart] = strconv.AppendBool(parts[profilesPart], post.Author != nil)
			if post.Author != nil {
				parts[profilesPart] = appendStrings(parts[profilesPart], post.Author.Name, post.Author.Bio)
			}
			parts[moderationPart] = strconv.AppendBool(parts[moderationPart], post.ModerationLabel != nil)
			if post.ModerationLabel != nil {
				parts[moderationPart] = binary.AppendVarint(parts[moderationPart], *post.ModerationLabel)
			}
		}
		// Hashing entry by entry keeps the buffers small. The load generator computes digests while it measures.
		for index, part := range parts {
			hashes[index].Write(part)
			parts[index] = part[:0]
		}
	}
	var digest Digest
	for index := range hashes {
		digest[index] = binary.BigEndian.Uint64(hashes[index].Sum(nil))
	}
	return digest
}

func appendStrings(data []byte, values ...string) []byte {
	for _, value := range values {
		data = append(binary.AppendUvarint(data, uint64(len(value))), value...)
	}
	return data
}

// ListDifferences names the kinds of content in which two pages differ.
func (d Digest) ListDifferences(other Digest) []string {
	var names []string
	for index, name := range [partCount]string{"entries", "posts", "like counts", "viewer likes", "profiles", "moderation"} {
		if d[index] != other[index] {
			names = append(names, name)
		}
	}
	return names
}
