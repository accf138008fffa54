package proofjoin_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/social"
)

// A user posts, and then reads a feed that is proven to include the post.
func Example() {
	ctx := context.Background()
	client, err := proofjoin.Open("cluster/cluster.json", proofjoin.Options{})
	if err != nil {
		log.Fatal(err)
	}
	key, err := proofjoin.LoadKey("alice.key")
	if err != nil {
		log.Fatal(err)
	}
	session := client.NewSession()
	if _, err := session.Write(ctx, key, social.PutPost(social.Draft{ID: "p1", Owner: "alice", Topic: "go", Text: "hello"})); err != nil {
		log.Fatal(err)
	}
	feed, err := social.ReadFeed(ctx, session, social.FeedQuery{Topic: "go", Viewer: "alice"})
	if err != nil {
		log.Fatal(err)
	}
	for _, post := range feed.Posts() {
		fmt.Println(post.Owner, post.Text, post.LikeCount)
	}
	fmt.Println("height", feed.Height, "proof bytes", feed.ProofBytes)
}

// A query with two joins is built once, and read page by page.
func ExampleFrom() {
	client, err := proofjoin.Open("cluster/cluster.json", proofjoin.Options{})
	if err != nil {
		log.Fatal(err)
	}
	timeline := proofjoin.From("posts").
		Where("topic", proofjoin.Equal, proofjoin.Parameter("topic")).
		OrderBy("created_at").Descending().Limit(20).
		Join("author", proofjoin.From("profiles").Where("owner", proofjoin.Equal, proofjoin.Parent("owner"))).
		Join("likes", proofjoin.From("likes").Where("post", proofjoin.Equal, proofjoin.Parent("id")).Count()).
		Build()

	session := client.NewSession()
	for cursor := ""; ; {
		result, err := session.Query(context.Background(), timeline.Bind("topic", "go").WithCursor(cursor))
		if err != nil {
			log.Fatal(err)
		}
		for post := range result.Page().All() {
			fmt.Println(post.GetJoin("author").At(0).GetString("name"), post.GetString("text"), post.GetJoin("likes").Count())
		}
		if cursor = result.NextCursor(); cursor == "" {
			break
		}
	}
}

// A write that times out still has exactly one outcome.
func ExampleSession_Resolve() {
	ctx := context.Background()
	client, err := proofjoin.Open("cluster/cluster.json", proofjoin.Options{})
	if err != nil {
		log.Fatal(err)
	}
	key, err := proofjoin.LoadKey("alice.key")
	if err != nil {
		log.Fatal(err)
	}
	session := client.NewSession()
	receipt, err := session.Write(ctx, key, proofjoin.Put("likes", proofjoin.Fields{"owner": "alice", "post": "p1"}).IfAbsent())
	if unknown, ok := errors.AsType[*proofjoin.UnknownOutcomeError](err); ok {
		receipt, err = session.Resolve(ctx, unknown.ID)
	}
	if rejected, ok := errors.AsType[*proofjoin.RejectedError](err); ok {
		fmt.Println("never applied:", rejected.Reason)
	} else if err == nil {
		fmt.Println("applied at height", receipt.Height)
	}
}

func ExampleDecodeRows() {
	type Post struct {
		ID, Owner, Topic, Text string
		CreatedAt              time.Time
		Quote                  *string
		Author                 *social.Profile `proofjoin:",join"`
		LikeCount              int             `proofjoin:"likes,join"`
	}
	var (
		ctx     context.Context
		session *proofjoin.Session
		key     *proofjoin.Key
		result  *proofjoin.Result
	)
	posts, err := proofjoin.DecodeRows[Post](result.Page())
	if err != nil {
		log.Fatal(err)
	}
	posts[0].Text = "edited"
	if _, err := session.Write(ctx, key, proofjoin.Update("posts", posts[0])); err != nil {
		log.Fatal(err)
	}
}
