package workload

import (
	"math"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
)

func newTestDataset(t testing.TB, spec *Spec, scale float64) *Dataset {
	t.Helper()
	dataset, err := NewDataset(spec, scale)
	if err != nil {
		t.Fatal(err)
	}
	return dataset
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Errorf("%s is %.4f, expected %.4f ± %.4f", name, actual, expected, tolerance)
	}
}

// The expected values were computed from the formulas, independently of the generator.
func TestLargeAppMatchesExpectedValues(t *testing.T) {
	spec, err := Load("../../../workloads/large-app.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []struct{ scale, topAuthors, noLike, atMostOneLike, likesLoaded, topTopic float64 }{
		{1, 0.805, 0.354, 0.635, 1.00, 0.0172},
		{0.01, 0.805, 0.353, 0.635, 0.99, 0.0891},
		{0.001, 0.803, 0.347, 0.628, 0.86, 0.1304},
	} {
		d := newTestDataset(t, spec, expected.scale)
		const sampleCount = 300_000
		var topAuthors, noLike, atMostOneLike, postBytes, profileBytes float64
		for post := range sampleCount {
			if d.users.invert(d.Post(post).Author) < d.UserCount/10 {
				topAuthors++
			}
			likeCount := d.LikeCount(post)
			if likeCount == 0 {
				noLike++
			}
			if likeCount <= 1 {
				atMostOneLike++
			}
			name, bio := d.Profile(post % d.UserCount)
			profileBytes += float64(len(name) + len(bio))
			postBytes += float64(len(d.PostText(post)))
		}
		// Popular posts dominate the total, so the sample is stratified by rank.
		likesLoaded := 0
		for rank := 0; rank < d.PostCount; {
			stride := 1 + rank/10_000
			likesLoaded += stride * d.LikeCount(d.posts.apply(rank))
			rank += stride
		}
		t.Logf("scale %v", expected.scale)
		requireNear(t, "share of posts by the first 10% of users", topAuthors/sampleCount, expected.topAuthors, 0.004)
		requireNear(t, "share of posts with no like", noLike/sampleCount, expected.noLike, 0.004)
		requireNear(t, "share of posts with at most one like", atMostOneLike/sampleCount, expected.atMostOneLike, 0.004)
		requireNear(t, "likes loaded / L", float64(likesLoaded)/d.likeCount, expected.likesLoaded, 0.01)
		requireNear(t, "probability of topic rank 0", d.NewReads(Process{Count: 1}).topicRanks.probability(0), expected.topTopic, 0.0001)
		requireNear(t, "mean post bytes", postBytes/sampleCount, 152, 1.5)
		requireNear(t, "mean profile bytes", profileBytes/sampleCount, 204, 3)
	}
}

func TestRankDistributionFollowsFormula(t *testing.T) {
	const count, drawCount = 50, 200_000
	for _, skew := range []Skew{{0, 0}, {0.6, 0}, {1, 0}, {1, 0.1}, {1.2, 0.02}, {3, 0}} {
		c, power := 1+skew.OffsetRatio*count, 1-skew.Exponent
		computeCDF := func(rank float64) float64 {
			if power == 0 {
				return math.Log((c+rank)/c) / math.Log((c+count)/c)
			}
			return (math.Pow(c+rank, power) - math.Pow(c, power)) / (math.Pow(c+count, power) - math.Pow(c, power))
		}
		distribution, random := newRankDistribution(skew, count), stream{1}
		var frequencies [count]float64
		for range drawCount {
			frequencies[distribution.drawRank(&random)] += 1.0 / drawCount
		}
		for rank, frequency := range frequencies {
			expected := computeCDF(float64(rank+1)) - computeCDF(float64(rank))
			requireNear(t, "probability", distribution.probability(rank), expected, 1e-12)
			requireNear(t, "frequency", frequency, expected, 5*math.Sqrt(expected/drawCount)+1e-5)
		}
	}
}

func TestPoissonHasExpectedMeanAndVariance(t *testing.T) {
	const drawCount = 100_000
	for _, mean := range []float64{0.05, 1, 2.7, 40, 12_345.6} {
		random := stream{2}
		var sum, squaredErrors float64
		for range drawCount {
			value := float64(random.drawPoisson(mean))
			sum += value
			squaredErrors += (value - mean) * (value - mean)
		}
		requireNear(t, "mean", sum/drawCount, mean, 5*math.Sqrt(mean/drawCount))
		requireNear(t, "variance", squaredErrors/drawCount, mean, 0.06*mean)
	}
}

func TestPermutationIsBijective(t *testing.T) {
	for _, count := range []int{1, 2, 3, 10, 255, 256, 257, 5000} {
		p := newPermutation(stream{uint64(count)}, count)
		for position := range count {
			if image := p.apply(position); image < 0 || image >= count || p.invert(image) != position {
				t.Fatalf("count %d: position %d maps to %d, which inverts to %d", count, position, image, p.invert(image))
			}
		}
	}
}

func TestPostsAreOrderedAndQuoteEarlierPosts(t *testing.T) {
	for _, historyDays := range []float64{1e-9, 180, maxHistoryDays} {
		spec := Default()
		spec.Dataset.HistoryDays = historyDays
		d := newTestDataset(t, spec, 0.01)
		for post := range d.PostCount {
			id := d.PostNumber(post).ID()
			if index, found := d.FindPost(ParsePostID(id)); !found || index != post {
				t.Fatalf("post %d has ID %q, which resolves to %d, %v", post, id, index, found)
			}
			if post > 0 && (id <= d.PostNumber(post-1).ID() || d.PostTime(post) < d.PostTime(post-1)) {
				t.Fatalf("history_days %v: post %d sorts before its predecessor", historyDays, post)
			}
			if quote := d.Post(post).Quote; quote >= d.PostNumber(post) {
				t.Fatalf("post %s quotes post %s, expected an earlier one", id, quote.ID())
			}
		}
	}
}

func TestLikersAreDistinctUnderAnySkew(t *testing.T) {
	for _, exponent := range []float64{0, 1.1, 60} {
		spec := Default()
		spec.Dataset.LikerSkew = Skew{Exponent: exponent}
		d := newTestDataset(t, spec, 0.01)
		generator := d.NewUserListGenerator()
		for rank := range 200 {
			post := d.posts.apply(rank)
			likers := slices.Compact(slices.Sorted(slices.Values(generator.ListLikers(post))))
			if len(likers) != d.LikeCount(post) || len(likers) > d.UserCount/10 {
				t.Fatalf("post %d has %d distinct likers, expected %d and at most %d", post, len(likers), d.LikeCount(post), d.UserCount/10)
			}
			for _, user := range likers {
				if likeTime := d.LikeTime(user, post); likeTime < d.PostTime(post) || likeTime >= HistoryEnd {
					t.Fatalf("like time is %d, expected %d to %d", likeTime, d.PostTime(post), HistoryEnd)
				}
			}
		}
	}
}

func TestIndexEqualsCopiedDataset(t *testing.T) {
	d := newTestDataset(t, Default(), 0.01)
	indexed, copied, generator := reference.NewModel(d.NewIndex()), reference.NewModel(nil), d.NewUserListGenerator()
	for user := range d.UserCount {
		name, bio := d.Profile(user)
		copied.PutProfile(0, UserID(user), reference.Profile{Name: name, Bio: bio})
	}
	for post := range d.PostCount {
		id, fields := d.PostNumber(post).ID(), d.Post(post)
		copied.PutPost(0, reference.Post{ID: id, Owner: UserID(fields.Author), Topic: TopicID(fields.Topic),
			Text: d.PostText(post), Quote: fields.Quote.ID(), CreatedAt: d.PostTime(post)})
		for _, user := range generator.ListLikers(post) {
			copied.PutLike(0, reference.Like{Owner: UserID(user), Post: id}, d.LikeTime(user, post))
		}
		if label, found := d.Moderation(post); found {
			copied.PutModeration(0, id, int64(label))
		}
	}
	process := Process{Count: 1}
	reads, writes := d.NewReads(process), d.NewWrites(process, 2000)
	for index := range 20_000 {
		write, height := writes.DrawWrite(testStart, 0), uint64(1+index/500)
		d.ApplyWrite(indexed, height, HistoryEnd+int64(height), write)
		d.ApplyWrite(copied, height, HistoryEnd+int64(height), write)
		writes.RecordAcknowledgement(write)
	}
	for index := range 600 {
		query, height := reads.DrawSession(0).Query(), uint64(index%42)
		actual, expected := indexed.ReadFeed(height, query), copied.ReadFeed(height, query)
		if differences := reference.ComputeDigest(actual.Entries).ListDifferences(reference.ComputeDigest(expected.Entries)); differences != nil {
			t.Fatalf("%+v at height %d differs in %v", query, height, differences)
		}
	}
}

func TestScaleIsValidatedAndHasMinimumCounts(t *testing.T) {
	for _, scale := range []float64{0, -1, math.NaN(), math.Inf(1), 1e6} {
		if _, err := NewDataset(Default(), scale); err == nil {
			t.Errorf("scale %v was accepted", scale)
		}
	}
	if d := newTestDataset(t, Default(), 1e-9); d.UserCount != 1000 || d.PostCount != 10_000 || d.TopicCount != 10 {
		t.Errorf("counts are %d users, %d posts and %d topics, expected 1000, 10000 and 10", d.UserCount, d.PostCount, d.TopicCount)
	}
}
