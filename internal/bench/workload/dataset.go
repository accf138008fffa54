package workload

import (
	"fmt"
	"math"
)

// HistoryEnd is the end of every dataset's history, 2026-01-01T00:00:00Z, in Unix microseconds.
const HistoryEnd int64 = 1_767_225_600_000_000

const (
	minUsers  = 1_000
	minPosts  = 10_000
	minTopics = 10
	// maxScaledCount lets an index fit in an int32.
	maxScaledCount = math.MaxInt32

	// reservedViralPosts is the number of newest dataset posts that take turns being viral and are never deleted.
	reservedViralPosts = 1_000
	moderationLabels   = 16
	profileNameBytes   = 12
	microsecondsPerDay = 86_400e6
	medianLikeDelay    = 4_800e6 // microseconds

	// maxRedraws bounds rejection sampling. It is reached only under a distribution that is so concentrated that
	// almost every draw is rejected.
	maxRedraws = 1_000
)

// Dataset is the set of documents that a workload file defines at one scale. Users, topics and posts are identified
// by their index. Times are Unix microseconds. It is immutable, of constant size and safe for concurrent use.
type Dataset struct {
	Spec  *Spec
	Scale float64
	// The scaled counts.
	UserCount, PostCount, TopicCount int
	// FollowerCount is the number of users who have follows, which are those of the lowest ranks.
	FollowerCount int

	likeCount, moderationCount        float64
	historyMicroseconds               float64
	firstPostNumber, postNumberStride PostNumber
	// Each permutation maps a rank to an index.
	users, topics, posts                                          permutation
	authorRanks, topicRanks, postRanks, likerRanks, followedRanks rankDistribution
}

// Post is a dataset post without its text.
type Post struct {
	Author, Topic int
	// Quote is zero if the post quotes none.
	Quote PostNumber
}

// NewDataset returns the dataset of spec at the given scale, where 1 is the size in the file.
func NewDataset(spec *Spec, scale float64) (*Dataset, error) {
	counts := &spec.Dataset
	largestCount := float64(max(counts.UserCount, counts.PostCount, counts.TopicCount))
	if valid := scale > 0 && largestCount*scale <= maxScaledCount; !valid {
		return nil, fmt.Errorf("scale is %v, expected > 0 and <= %.4g for workload %q", scale, maxScaledCount/largestCount, spec.Name)
	}
	scaleCount := func(count int64) float64 { return math.Round(float64(count) * scale) }
	d := &Dataset{
		Spec:                spec,
		Scale:               scale,
		UserCount:           max(minUsers, int(scaleCount(counts.UserCount))),
		PostCount:           max(minPosts, int(scaleCount(counts.PostCount))),
		TopicCount:          max(minTopics, int(scaleCount(counts.TopicCount))),
		likeCount:           scaleCount(counts.LikeCount),
		moderationCount:     scaleCount(counts.ModerationCount),
		historyMicroseconds: counts.HistoryDays * microsecondsPerDay,
	}
	const endNumber = PostNumber(HistoryEnd/1000) << postSuffixBits
	startNumber := PostNumber(max(1, d.PostTime(0)/1000)) << postSuffixBits
	d.postNumberStride = max(1, (endNumber-startNumber)/PostNumber(d.PostCount))
	d.firstPostNumber = endNumber - d.postNumberStride*PostNumber(d.PostCount)
	d.users = newPermutation(d.newStream(userRanking, 0), d.UserCount)
	d.topics = newPermutation(d.newStream(topicRanking, 0), d.TopicCount)
	d.posts = newPermutation(d.newStream(postRanking, 0), d.PostCount)
	d.authorRanks = newRankDistribution(counts.AuthorSkew, d.UserCount)
	d.topicRanks = newRankDistribution(counts.TopicSkew, d.TopicCount)
	d.postRanks = newRankDistribution(counts.LikedPostSkew, d.PostCount)
	d.likerRanks = newRankDistribution(counts.LikerSkew, d.UserCount)
	if counts.HasFollows() {
		d.FollowerCount = max(1, int(scaleCount(counts.Follows.FollowerCount)))
		d.followedRanks = newRankDistribution(counts.Follows.FollowedSkew, d.UserCount)
	}
	return d, nil
}

func (d *Dataset) newStream(purpose purpose, index uint64) stream {
	return newStream(d.Spec.Seed, purpose, index)
}

// UserAtRank returns the index of the user with the given rank. Rank 0 is the most active and most read.
func (d *Dataset) UserAtRank(rank int) int { return d.users.apply(rank) }

// TopicAtRank returns the index of the topic with the given rank. Rank 0 has the most posts.
func (d *Dataset) TopicAtRank(rank int) int { return d.topics.apply(rank) }

// Post returns the author, topic and quote of a post.
func (d *Dataset) Post(post int) Post {
	random := d.newStream(postFields, uint64(post))
	fields := Post{
		Author: d.users.apply(d.authorRanks.drawRank(&random)),
		Topic:  d.topics.apply(d.topicRanks.drawRank(&random)),
	}
	if post > 0 && random.drawBernoulli(d.Spec.Dataset.QuoteProbability) {
		fields.Quote = d.PostNumber(d.drawPost(&random, d.Spec.Dataset.QuoteTarget, post))
	}
	return fields
}

// drawPost draws the position of one of the first count posts. Positions from PostCount on are live posts.
func (d *Dataset) drawPost(random *stream, selector PostSelector, count int) int {
	if random.drawBernoulli(selector.RecentProbability) {
		distance := math.Mod(math.Floor(random.drawLogNormal(selector.MedianDistance, recencySigma)), float64(count))
		return count - 1 - int(distance)
	}
	return d.posts.apply(d.postRanks.drawRank(random)) % count
}

// PostTime returns the creation time of a post. It does not decrease with the index.
func (d *Dataset) PostTime(post int) int64 {
	return HistoryEnd - int64(d.historyMicroseconds*(1-float64(post)/float64(d.PostCount)))
}

// PostText returns the text of a post.
func (d *Dataset) PostText(post int) string {
	random := d.newStream(postText, uint64(post))
	return random.drawText(d.Spec.Dataset.PostTextBytes, d.Spec.Dataset.RealisticText)
}

// Profile returns the profile of a user. The two fields together are the profile body of the workload file.
func (d *Dataset) Profile(user int) (name, bio string) {
	return d.drawProfile(d.newStream(profileText, uint64(user)))
}

func (d *Dataset) drawProfile(random stream) (name, bio string) {
	body := random.drawText(d.Spec.Dataset.ProfileTextBytes, d.Spec.Dataset.RealisticText)
	nameBytes := min(len(body), profileNameBytes)
	return body[:nameBytes], body[nameBytes:]
}

// Moderation returns the label of a post's moderation record, if it has one.
func (d *Dataset) Moderation(post int) (label int, found bool) {
	random := d.newStream(postModeration, uint64(post))
	if !random.drawBernoulli(d.moderationCount / float64(d.PostCount)) {
		return 0, false
	}
	return random.drawIndex(moderationLabels), true
}

// LikeCount returns the number of likes of a post.
func (d *Dataset) LikeCount(post int) int {
	random := d.newStream(postLikes, uint64(post))
	return d.drawLikeCount(&random, post)
}

func (d *Dataset) drawLikeCount(random *stream, post int) int {
	// A mean of 100 times the cap already reaches the cap, and bounds the time of the draw.
	limit := d.UserCount / 10
	mean := min(d.likeCount*d.postRanks.probability(d.posts.invert(post)), 100*float64(limit))
	return min(random.drawPoisson(mean), limit)
}

// LikeTime returns the time of a user's like of a post, given that the like exists.
func (d *Dataset) LikeTime(user, post int) int64 {
	random := d.newStream(likeTime, uint64(user)<<32|uint64(post))
	postTime := d.PostTime(post)
	return postTime + int64(random.drawLogNormal(medianLikeDelay, recencySigma))%max(1, HistoryEnd-postTime)
}

// UserListGenerator lists the users who like a post, or whom a user follows. It holds one bit for each user and serves one goroutine.
type UserListGenerator struct {
	dataset *Dataset
	// drawnRanks is a bit set that is empty between calls.
	drawnRanks []uint64
	users      []int
}

// NewUserListGenerator returns a generator of the dataset's likes and follows.
func (d *Dataset) NewUserListGenerator() *UserListGenerator {
	return &UserListGenerator{dataset: d, drawnRanks: make([]uint64, d.UserCount/64+1)}
}

// ListLikers returns the distinct users who like a post. The slice is valid until the next call.
func (g *UserListGenerator) ListLikers(post int) []int {
	d := g.dataset
	random := d.newStream(postLikes, uint64(post))
	return g.drawDistinctUsers(&random, &d.likerRanks, d.drawLikeCount(&random, post))
}

// drawDistinctUsers draws count users, which is at most the dataset's, without replacement.
func (g *UserListGenerator) drawDistinctUsers(random *stream, ranks *rankDistribution, count int) []int {
	isDrawn := func(rank int) bool { return g.drawnRanks[rank/64]&(1<<(rank%64)) != 0 }
	g.users = g.users[:0]
	redraws, lowestFreeRank := 0, 0
	for len(g.users) < count {
		rank := ranks.drawRank(random)
		if isDrawn(rank) {
			if redraws++; redraws < maxRedraws {
				continue
			}
			// The lowest free rank is the most probable outcome of further redraws.
			for isDrawn(lowestFreeRank) {
				lowestFreeRank++
			}
			rank = lowestFreeRank
		} else {
			redraws = 0
		}
		g.drawnRanks[rank/64] |= 1 << (rank % 64)
		g.users = append(g.users, rank)
	}
	for index, rank := range g.users {
		g.drawnRanks[rank/64] = 0
		g.users[index] = g.dataset.users.apply(rank)
	}
	return g.users
}

// EstimateDocumentCount returns the approximate number of documents in the dataset's shards, accounts included.
// It ignores the cap on the likes of a post, so it is too high for a small scale.
func (d *Dataset) EstimateDocumentCount() int64 {
	return int64(2*d.UserCount+d.PostCount) + int64(d.likeCount+d.moderationCount+d.estimateFollowCount())
}
