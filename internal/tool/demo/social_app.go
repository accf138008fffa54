package demo

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/social"
)

const (
	welcomeTopic        = "welcome"
	generatedTopicCount = 2
	likeInterval        = 700 * time.Millisecond
)

// socialApp is the server side of the page: its first posts, its other users and its sign-up service.
type socialApp struct {
	session    *proofjoin.Session
	admin      *proofjoin.Key
	dataset    *workload.Dataset
	postIDs    []string
	guestCount atomic.Int64
}

func (a *socialApp) listTopics() []string {
	topics := []string{welcomeTopic}
	for rank := range generatedTopicCount {
		topics = append(topics, workload.TopicID(a.dataset.TopicAtRank(rank)))
	}
	return topics
}

// seedPosts writes the posts of the welcome topic, oldest first, as one batch.
func (a *socialApp) seedPosts(ctx context.Context) error {
	var operations []proofjoin.Operation
	for index, post := range []struct {
		owner, name, text string
		// quoted is the number of the quoted post, from 1, or 0.
		quoted int
	}{
		{"mei", "Mei Tanaka", "The other topics hold generated posts of random characters. Scroll them: each page is one request and one proof.", 0},
		{"noa", "נועה לוי", "גם טקסט מימין לשמאל מאומת, בית אחר בית.", 0},
		{"tomas", "Tomás Reyes", "<script>alert(1)</script> and <b>markup</b> stay text.", 0},
		{"ada", "Ada Okafor", "A replica cannot leave a post out. The proof covers the gaps between posts too.", 0},
		{"layla", "ليلى حداد", "كل منشور في هذه الصفحة تم التحقق منه داخل متصفحك.", 0},
		{"tomas", "Tomás Reyes", "Try it: make replica 0 lie with the switch above.", 4},
		{"mei", "Mei Tanaka", "Your browser has checked every post, author and like count here against a root that a quorum signed.", 0},
	} {
		draft := social.Draft{ID: fmt.Sprint("welcome", index+1), Owner: post.owner, Topic: welcomeTopic, Text: post.text}
		if post.quoted > 0 {
			draft.Quote = a.postIDs[post.quoted-1]
		}
		a.postIDs = append(a.postIDs, draft.ID)
		operations = append(operations, social.PutProfile(post.owner, post.name, ""), social.PutPost(draft))
	}
	_, err := a.session.Write(ctx, a.admin, operations...)
	return err
}

// simulateLikes has random users like the welcome posts until ctx is canceled, so that counts change.
func (a *socialApp) simulateLikes(ctx context.Context, output io.Writer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(likeInterval):
		}
		user := rand.IntN(a.dataset.UserCount)
		key := &proofjoin.Key{Account: workload.UserID(user), PrivateKey: workload.DeriveUserKey(a.admin.PrivateKey, user)}
		if _, err := a.session.Write(ctx, key, social.Like(key.Account, a.postIDs[rand.IntN(len(a.postIDs))])); err != nil && ctx.Err() == nil {
			fmt.Fprintln(output, "A simulated like failed:", err)
		}
	}
}
