package injector

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/tests/faults/history"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

// The deleted account has deletedPostCount posts and as many likes, whose deletion takes about 20 blocks.
const deletedPostCount, deletedPostBytes = 3000, 2000

// accountDeletion is an account that the heavy client creates, fills and deletes.
type accountDeletion struct {
	*heavyClient
	history.AccountDeletion
	account writer
	// quotingID names a post of the heavy account, which the deleted account likes, and which quotes one of its posts.
	quotingID string
}

// startAccountDeletion returns as soon as the write that deletes a new account has applied. finish waits until that is
// done, and records it.
func (h *heavyClient) startAccountDeletion(ctx context.Context) (finish func() error, err error) {
	quotingID := h.newIDs(1)[0]
	name := strings.Replace(quotingID, heavyAccount, "deleted", 1)
	d := &accountDeletion{heavyClient: h, quotingID: quotingID, account: writer{h.Client, proofjoin.GenerateKey(name)}}
	d.Account, d.Start = name, h.recorder.Now()
	filledHeight, err := d.fillAccount(ctx)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	ctx, cancel := context.WithTimeout(ctx, heavyWriteTimeout)
	group.Go(func() error { return d.writeUntilDeleted(ctx) })
	group.Go(func() error { return d.readUntilDone(ctx, filledHeight) })
	traffic.Sleep(ctx, 3*heavyRetryDelay)
	receipt, err := h.admin.tryWrite(ctx, proofjoin.DeleteAccount(name))
	if err != nil {
		cancel()
	}
	return func() error {
		defer cancel()
		if err := group.Wait(); err != nil {
			return fmt.Errorf("delete account %s: %w", name, err)
		}
		d.Height, d.End = receipt.Height, h.recorder.Now()
		h.recorder.Record(history.Event{AccountDeletion: &d.AccountDeletion})
		if err := h.createAccount(ctx, proofjoin.GenerateKey(name)); !errors.Is(err, proofjoin.ErrWriteRejected) {
			return errors.Join(fmt.Errorf("the deleted account %s was created again or got no result, expected a rejection", name), err)
		}
		return h.applyAll(ctx, newDeletes("posts", []string{quotingID}), 1)
	}, err
}

func (d *accountDeletion) getPostID(number int) string {
	return fmt.Sprintf("%s-%d", d.Account, number)
}

func (d *accountDeletion) newPost(number int) proofjoin.Operation {
	text := strings.Repeat("x", deletedPostBytes)
	return social.PutPost(social.Draft{ID: d.getPostID(number), Owner: d.Account, Topic: d.Account, Text: text, Quote: d.getPostID(number / 2)})
}

// fillAccount returns a height that has all documents.
func (d *accountDeletion) fillAccount(ctx context.Context) (height uint64, err error) {
	operations := []proofjoin.Operation{social.PutProfile(d.Account, "name", "bio"), social.Like(d.Account, d.quotingID)}
	for number := range deletedPostCount {
		operations = append(operations, d.newPost(number), social.Like(d.Account, d.getPostID(number)))
	}
	d.DocumentCount = len(operations)
	if err := d.createAccount(ctx, d.account.key); err != nil {
		return 0, err
	}
	for batch := range slices.Chunk(operations, 400) {
		if _, err := d.account.tryWrite(ctx, batch...); err != nil {
			return 0, err
		}
	}
	receipt, err := d.tryWrite(ctx, newPosts([]string{d.quotingID}, []string{d.getPostID(deletedPostCount - 1)}, referrerTopic, 0)...)
	return receipt.Height, err
}

// writeUntilDeleted adds posts until one is rejected.
func (d *accountDeletion) writeUntilDeleted(ctx context.Context) error {
	for number := deletedPostCount; ; number++ {
		receipt, err := d.account.tryWrite(ctx, d.newPost(number))
		if rejection, ok := errors.AsType[*proofjoin.RejectedError](err); ok && rejection.Reason == "account_deleted" {
			return nil
		} else if err != nil {
			return err
		}
		d.DocumentCount, d.LastWriteHeight = d.DocumentCount+1, receipt.Height
	}
}

// newAccountQuery returns the account, with one sibling for each tree that holds its documents, and the post that refers to them.
func (d *accountDeletion) newAccountQuery() proofjoin.Query {
	from := func(collection, field string, value any) proofjoin.Builder {
		return proofjoin.From(collection).Where(field, proofjoin.Equal, value).Limit(1)
	}
	quoted := from("posts", "id", proofjoin.Parent("quote")).Join("author", from("profiles", "owner", proofjoin.Parent("owner")))
	likeCount := proofjoin.From("likes").Where("post", proofjoin.Equal, proofjoin.Parent("id")).Count()
	return from(schema.AccountsName, "owner", d.Account).
		Sibling("profile", from("profiles", "owner", d.Account)).
		Sibling("posts_by_owner", from("posts", "owner", d.Account).OrderBy("created_at")).
		Sibling("posts_by_topic", from("posts", "topic", d.Account).OrderBy("created_at")).
		Sibling("likes", from("likes", "owner", d.Account)).
		Sibling("quoting", from("posts", "id", d.quotingID).Join("quoted", quoted).Join("like_count", likeCount)).Build()
}

// readUntilDone records the answers from firstHeight on. It ignores failed reads, which other faults cause.
func (d *accountDeletion) readUntilDone(ctx context.Context, firstHeight uint64) error {
	query := d.newAccountQuery()
	for traffic.Sleep(ctx, statusPollInterval) {
		result, err := d.NewSession().Query(ctx, query)
		if err != nil || result.Height < firstHeight {
			continue
		}
		read := history.AccountRead{Height: result.Height, State: result.Page().At(0).GetString("deletion")}
		quoting := result.Sibling("quoting").At(0)
		isPresent := map[string]bool{"pinned_quote": hasRow(quoting.GetJoin("quoted")), "like_count": quoting.GetJoin("like_count").Count() > 0}
		for _, name := range []string{"profile", "posts_by_owner", "posts_by_topic", "likes"} {
			isPresent[name] = hasRow(result.Sibling(name))
		}
		for _, name := range slices.Sorted(maps.Keys(isPresent)) {
			if isPresent[name] {
				read.Present = append(read.Present, name)
			} else {
				read.Absent = append(read.Absent, name)
			}
		}
		if d.Reads = append(d.Reads, read); read.State == history.DeletionDone {
			return nil
		}
	}
	return ctx.Err()
}

func hasRow(rows proofjoin.Rows) bool { return rows.Len() > 0 && rows.At(0).Exists() }
