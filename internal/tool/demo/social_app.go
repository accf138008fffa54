package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
	"github.com/proofjoin/proofjoin/social"
)

const likeInterval = 700 * time.Millisecond

// socialApp is the server side of the page: its first posts, its other users and its sign-up service.
type socialApp struct {
	session    *proofjoin.Session
	admin      *proofjoin.Key
	dataset    *workload.Dataset
	guestCount atomic.Int64
}

// importSampleData imports the sample records, because only an import can date a post in the past.
func (a *socialApp) importSampleData(ctx context.Context) error {
	var lines bytes.Buffer
	for _, record := range listSampleRecords(time.Now(), a.dataset.UserCount) {
		if err := json.NewEncoder(&lines).Encode(record); err != nil {
			return err
		}
	}
	_, err := transfer.Import{Session: a.session, Key: a.admin, Input: &lines}.Run(ctx)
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
		postID := formatPostID(welcomeTopic, rand.IntN(len(welcomePosts)))
		if _, err := a.session.Write(ctx, key, social.Like(key.Account, postID)); err != nil && ctx.Err() == nil {
			fmt.Fprintln(output, "A simulated like failed:", err)
		}
	}
}
