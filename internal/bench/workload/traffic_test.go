package workload

import (
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
)

var testStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func TestArrivalsHaveTheProcessShareOfTheRate(t *testing.T) {
	arrivals, _ := newTestDataset(t, Default(), 0.01).NewArrivals(Process{Index: 3, Count: 4})
	var elapsed time.Duration
	for range 100_000 {
		elapsed += arrivals.DrawInterval(8000)
	}
	requireNear(t, "arrivals per second", 100_000/elapsed.Seconds(), 2000, 30)
}

func TestSessionsFollowTheMix(t *testing.T) {
	d := newTestDataset(t, Default(), 0.1)
	reads := d.NewReads(Process{Count: 1})
	const sessionCount = 200_000
	var kindShares [3]float64
	var viralShare, historyShare, nextPageShare, refreshShare float64
	for range sessionCount {
		request := reads.DrawSession(0)
		if post, isViral := d.FindPost(request.Before.Post - 1); isViral {
			viralShare += 1.0 / sessionCount
			if post < d.PostCount-2 || request.Subject != d.Post(post).Author || request.Kind != reference.AuthorTimeline {
				t.Fatalf("viral session %+v starts at post %d of %d", request, post, d.PostCount)
			}
			continue
		}
		kindShares[request.Kind] += 1.0 / sessionCount
		if request.Before != (Position{}) {
			historyShare += 1.0 / sessionCount
		}
		last := Position{1, 1}
		if next, continues := reads.DrawNextRequest(request, request.PageSize, last); continues && next.Before == last {
			nextPageShare += 1.0 / sessionCount
		}
		if next, continues := reads.DrawNextRequest(request, request.PageSize-1, last); continues {
			refreshShare += 1.0 / sessionCount
			if next.Before != (Position{}) {
				t.Fatalf("request after a short page is %+v, expected no cursor", next)
			}
		}
	}
	requireNear(t, "viral share", viralShare, 0.03, 0.002)
	requireNear(t, "history share", historyShare, 0.97*0.03, 0.002)
	requireNear(t, "next page share", nextPageShare, 0.97*0.3, 0.005)
	requireNear(t, "refresh share", refreshShare, 0.97*0.1, 0.004)
	for kind, expected := range []float64{0.65, 0.28, 0.07} {
		requireNear(t, reference.PageKind(kind).String(), kindShares[kind], 0.97*expected, 0.005)
	}
}

func TestRanksAndViralPostsRotate(t *testing.T) {
	spec := Default()
	spec.Viral.PostCount = 1
	d := newTestDataset(t, spec, 0.01)
	for _, test := range []struct{ rank, count, seconds, expected int }{
		{5, 5000, 119, 5}, {5, 5000, 120, 102}, {999, 5000, 240, 193}, {1000, 5000, 240, 1000}, {5, 10, 120, 2},
	} {
		if actual := d.rotateRank(test.rank, test.count, time.Duration(test.seconds)*time.Second); actual != test.expected {
			t.Errorf("%+v: rank is %d", test, actual)
		}
	}
	// The lifetime is 30 * 1,000 users / 12,000 likes per minute = 2.5 s.
	for elapsed, expected := range map[time.Duration]int{2400 * time.Millisecond: 9999, 2600 * time.Millisecond: 9998, 2501 * time.Second: 9999} {
		if actual := d.drawViralPost(&stream{}, elapsed); actual != expected {
			t.Errorf("viral post at %v is %d, expected %d", elapsed, actual, expected)
		}
	}
}

func TestWritesFollowTheMixAndReferToKnownDocuments(t *testing.T) {
	d := newTestDataset(t, Default(), 0.1)
	const writeCount = 200_000
	// The 400 viral likes per second are 10% of the writes.
	writes := d.NewWrites(Process{Index: 1, Count: 3}, 4000)
	pagePost := d.PostNumber(17) + 1
	writes.RecordPage(7, []PostNumber{pagePost})
	var kindShares [Moderate + 1]float64
	var pageShare float64
	authors, likeCounts, newestPost := map[PostNumber]int{}, map[userPost]int{}, d.PostNumber(d.PostCount-1)
	for index := range writeCount {
		write := writes.DrawWrite(testStart, time.Duration(index)*time.Microsecond)
		kindShares[write.Kind] += 1.0 / writeCount
		like := userPost{write.User, write.Post}
		switch write.Kind {
		case Like:
			likeCounts[like]++
			if like == (userPost{7, pagePost}) {
				pageShare += 1.0 / writeCount
			}
		case Unlike:
			if likeCounts[like]--; likeCounts[like] < 0 {
				t.Fatalf("%+v removes a like that was not acknowledged", write)
			}
		case CreatePost:
			if write.Post <= newestPost || write.Post%MaxProcesses != 1 {
				t.Fatalf("new post is %d, expected a number of process 1 above %d", write.Post, newestPost)
			}
			authors[write.Post], newestPost = write.User, write.Post
		case DeletePost:
			author, found := authors[write.Post]
			if post, inDataset := d.FindPost(write.Post); inDataset {
				author, found = d.Post(post).Author, post < d.PostCount-reservedViralPosts
			}
			if !found || author != write.User {
				t.Fatalf("%+v deletes a post that is reserved, unknown or another user's", write)
			}
		}
		writes.RecordAcknowledgement(write)
	}
	requireNear(t, "share of likes from pages", pageShare, 0.9*0.78*0.6, 0.005)
	for kind, expected := range []float64{0.1 + 0.9*0.78, 0.9 * 0.02, 0.9 * 0.17, 0.9 * 0.01, 0.9 * 0.015, 0.9 * 0.005} {
		requireNear(t, "share of a write kind", kindShares[kind], expected, 0.0007+0.02*expected)
	}
}

func TestProcessesLikeAViralPostWithDisjointUsers(t *testing.T) {
	spec := Default()
	spec.Viral.PostCount = 1
	d := newTestDataset(t, spec, 0.01)
	likers := map[int]bool{}
	for index := range 4 {
		writes := d.NewWrites(Process{Index: index, Count: 4}, 1000)
		for range d.UserCount / 4 {
			likers[writes.drawViralLike(0).User] = true
		}
	}
	if len(likers) != d.UserCount {
		t.Errorf("%d viral likes came from %d distinct users", d.UserCount, len(likers))
	}
}
