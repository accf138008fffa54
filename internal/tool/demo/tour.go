package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/social"
)

const (
	shownPostCount = 3
	// shownLineLength keeps the generated text of a post, and the hashes of an error, on one line.
	shownLineLength = 110
)

// RunTour writes a post, prints a verified feed that shows it, and then has the proxy tamper with
// that feed. It fails if the client accepts a tampered answer.
func (d *Demo) RunTour(ctx context.Context, output io.Writer) error {
	user := d.Dataset.UserAtRank(0)
	feedQuery := social.FeedQuery{Topic: workload.TopicID(d.Dataset.TopicAtRank(0)), Viewer: workload.UserID(user)}
	client, err := proofjoin.Open(d.Cluster.ManifestPath(), proofjoin.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	session := client.NewSession()
	if err := d.writePost(ctx, output, session, user, feedQuery.Topic); err != nil {
		return err
	}
	feed, err := social.ReadFeed(ctx, session, feedQuery)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "\nThe feed of topic %s, with quotes, authors, like counts and moderation, in one request:\n\n", feedQuery.Topic)
	for index := range min(shownPostCount, feed.Len()) {
		printClipped(output, "  ", terminal.FormatPost(feed.GetEntry(index).Post()))
	}
	fmt.Fprintf(output, "  ...\n\n%d posts %s", feed.Len(), terminal.FormatInfo(feed.Info))
	return d.showAttacks(ctx, output, feedQuery)
}

func (d *Demo) writePost(ctx context.Context, output io.Writer, session *proofjoin.Session, user int, topic string) error {
	admin, err := proofjoin.LoadKey(d.Cluster.AdminKeyPath())
	if err != nil {
		return err
	}
	key := &proofjoin.Key{Account: workload.UserID(user), PrivateKey: workload.DeriveUserKey(admin.PrivateKey, user)}
	draft := social.Draft{ID: "hello", Owner: key.Account, Topic: topic, Text: "Every post on this page is proven, and so is that none is missing."}
	receipt, err := session.Write(ctx, key, social.PutPost(draft), social.Like(key.Account, draft.ID))
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "User %s signed a post and a like; the verified receipt is at height %d\n", key.Account, receipt.Height)
	return nil
}

func (d *Demo) showAttacks(ctx context.Context, output io.Writer, feedQuery social.FeedQuery) error {
	// With its default options, a client would hide each refusal by asking another replica.
	client, err := proofjoin.Open(d.Cluster.ManifestPath(), proofjoin.Options{Endpoints: []string{d.ProxyURL}, MaxAttempts: 1})
	if err != nil {
		return err
	}
	defer client.Close()
	defer d.Proxy.SetAttack(nil)
	fmt.Fprint(output, "\nNow a replica lies about the same feed:\n\n")
	for _, lie := range []struct {
		description string
		attack      tamper.Attack
	}{
		{"an omitted post", tamper.Omit("posts")},
		{"an injected post", tamper.Inject("posts")},
		{"a swapped post", tamper.Swap("posts")},
	} {
		d.Proxy.SetAttack(lie.attack)
		_, err := social.ReadFeed(ctx, client.NewSession(), feedQuery)
		if err == nil {
			return fmt.Errorf("the client accepted a feed with %s", lie.description)
		}
		if !errors.Is(err, proofjoin.ErrInvalidProof) {
			return fmt.Errorf("read a feed with %s: %w", lie.description, err)
		}
		fmt.Fprintf(output, "  %s is refused\n", lie.description)
		printClipped(output, "      ", strings.TrimPrefix(err.Error(), d.ProxyURL+": "))
	}
	return nil
}

func printClipped(output io.Writer, indent, text string) {
	for line := range strings.Lines(text) {
		characters := []rune(strings.TrimSuffix(line, "\n"))
		if len(characters) > shownLineLength {
			characters = append(characters[:shownLineLength], []rune("...")...)
		}
		fmt.Fprintln(output, indent+string(characters))
	}
}
