package main

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	topicCount       = 2000
	quoteProbability = 0.25
)

type like struct {
	userID uint32
	postID uint64
}

// dataset is the deterministic input and the reference model for answers.
// Post IDs are dense, time-ordered and start at 1.
type dataset struct {
	source       *rand.ChaCha8
	random       *rand.Rand
	topicZipf    zipfDistribution
	profiles     [][]byte   // by user ID
	posts        [][]byte   // by post ID: author ID (4), quoted post ID or 0 (8), body
	postTopics   []uint16   // by post ID
	likeCounts   []uint64   // by post ID
	postsByTopic [][]uint64 // oldest first
	likes        map[like]bool
}

// zipfDistribution holds cumulative weights, because rand.Zipf requires an exponent above 1.
type zipfDistribution []float64

func newZipfDistribution(rankCount int, exponent float64) zipfDistribution {
	cumulative, sum := make(zipfDistribution, rankCount), 0.0
	for rank := range cumulative {
		sum += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = sum
	}
	return cumulative
}

func (z zipfDistribution) sampleRank(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return rank
}

func generateDataset(scale float64) *dataset {
	userCount, postCount, likeCount := int(150_000*scale), int(2_000_000*scale), int(3_000_000*scale)
	source := rand.NewChaCha8([32]byte{1})
	d := &dataset{
		source:       source,
		random:       rand.New(source),
		topicZipf:    newZipfDistribution(topicCount, 1.0),
		posts:        make([][]byte, postCount+1),
		postTopics:   make([]uint16, postCount+1),
		likeCounts:   make([]uint64, postCount+1),
		postsByTopic: make([][]uint64, topicCount),
		likes:        make(map[like]bool, likeCount),
	}
	for range userCount {
		d.profiles = append(d.profiles, d.generateBytes(120+d.random.IntN(61)))
	}
	authorZipf, userIDByRank := newZipfDistribution(userCount, 0.8), d.random.Perm(userCount)
	for postID := uint64(1); postID <= uint64(postCount); postID++ {
		quotedID := uint64(0)
		if postID > 1 && d.random.Float64() < quoteProbability {
			quotedID = d.samplePostID(postID - 1)
		}
		post := d.generateBytes(postHeaderSize + 150 + d.random.IntN(101))
		binary.BigEndian.PutUint32(post, uint32(userIDByRank[authorZipf.sampleRank(d.random)]))
		binary.BigEndian.PutUint64(post[4:], quotedID)
		topic := uint16(d.topicZipf.sampleRank(d.random))
		d.posts[postID], d.postTopics[postID] = post, topic
		d.postsByTopic[topic] = append(d.postsByTopic[topic], postID)
	}
	for _, newLike := range d.generateLikes(likeCount) {
		d.likeCounts[newLike.postID]++
	}
	return d
}

// generateBytes returns printable ASCII, because proofjoin's strings are UTF-8.
func (d *dataset) generateBytes(length int) []byte {
	buffer := make([]byte, length)
	_, _ = d.source.Read(buffer) // ChaCha8.Read never fails.
	for index := range buffer {
		buffer[index] = '0' + buffer[index]%64
	}
	return buffer
}

// samplePostID returns an ID in [1, newestID]: 80% have an exponential age with a
// mean of 1% of all posts, and 20% are uniform.
func (d *dataset) samplePostID(newestID uint64) uint64 {
	if d.random.Float64() < 0.8 {
		return newestID - uint64(d.random.ExpFloat64()*float64(len(d.posts))/100)%newestID
	}
	return 1 + d.random.Uint64N(newestID)
}

// generateLikes adds likeCount distinct new likes by uniform users to d.likes and returns them.
func (d *dataset) generateLikes(likeCount int) []like {
	likes := make([]like, 0, likeCount)
	for len(likes) < likeCount {
		candidate := like{uint32(d.random.IntN(len(d.profiles))), d.samplePostID(uint64(len(d.posts) - 1))}
		if !d.likes[candidate] {
			d.likes[candidate] = true
			likes = append(likes, candidate)
		}
	}
	return likes
}

func (d *dataset) generateRequests(requestCount int) []request {
	requests := make([]request, requestCount)
	for i := range requests {
		requests[i] = request{uint16(d.topicZipf.sampleRank(d.random)), uint32(d.random.IntN(len(d.profiles)))}
	}
	return requests
}

// buildEntries returns the contents of index in key order.
func (d *dataset) buildEntries(index indexID) []entry {
	var entries []entry
	switch index {
	case profileIndex:
		for userID, profile := range d.profiles {
			entries = append(entries, entry{encodeUserKey(uint32(userID)), profile})
		}
	case likeIndex:
		for storedLike := range d.likes {
			entries = append(entries, entry{encodeLikeKey(storedLike, d.postTopics[storedLike.postID]), likeValue})
		}
	default:
		for postID := uint64(1); postID < uint64(len(d.posts)); postID++ {
			value := d.posts[postID]
			switch index {
			case countByIDIndex:
				value = binary.AppendUvarint(nil, d.likeCounts[postID])
			case countInPageIndex:
				value = append(binary.AppendUvarint(nil, d.likeCounts[postID]), value...)
			}
			entries = append(entries, entry{d.encodeKey(index, postID), value})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	return entries
}

// encodeKey returns the key of postID in an index that has one entry per post.
func (d *dataset) encodeKey(index indexID, postID uint64) []byte {
	if index == pageIndex || index == countInPageIndex {
		return encodeTopicKey(d.postTopics[postID], postID)
	}
	return encodePostKey(postID)
}

// buildExpectedFeed computes the answer from the model, independently of assembleFeed.
func (d *dataset) buildExpectedFeed(r request) feed {
	var expected feed
	topicPosts := d.postsByTopic[r.topic]
	var quotedIDs []uint64
	var authorIDs []uint32
	for i := len(topicPosts) - 1; i >= max(0, len(topicPosts)-pageSize); i-- {
		postID := topicPosts[i]
		expected.postIDs = append(expected.postIDs, postID)
		expected.posts = append(expected.posts, d.posts[postID])
		expected.likeCounts = append(expected.likeCounts, binary.AppendUvarint(nil, d.likeCounts[postID]))
		expected.viewerLikes = append(expected.viewerLikes, d.likes[like{r.viewerID, postID}])
		authorIDs = append(authorIDs, decodeAuthorID(d.posts[postID]))
		if quotedID := decodeQuotedID(d.posts[postID]); quotedID != 0 {
			quotedIDs = append(quotedIDs, quotedID)
			authorIDs = append(authorIDs, decodeAuthorID(d.posts[quotedID]))
		}
	}
	slices.Sort(quotedIDs)
	for _, quotedID := range slices.Compact(quotedIDs) {
		expected.quotedPosts = append(expected.quotedPosts, d.posts[quotedID])
	}
	slices.Sort(authorIDs)
	for _, authorID := range slices.Compact(authorIDs) {
		expected.profiles = append(expected.profiles, d.profiles[authorID])
	}
	return expected
}
