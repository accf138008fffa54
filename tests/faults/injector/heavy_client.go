package injector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/tests/faults/history"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

const (
	// heavyAccount owns the heavy client's documents. No recorded feed shows them.
	heavyAccount = "heavy"
	// The posts of referrerTopic quote those of targetTopic.
	referrerTopic, targetTopic = "heavy-referrers", "heavy-targets"
	// maxPostBytes is the longest text of a post, and largePostsPerWrite the most such posts in a write.
	maxPostBytes       = 16 << 10
	largePostsPerWrite = 60
	// heavyWriteConcurrency is the number of the heavy client's writes in flight.
	heavyWriteConcurrency = 16
	heavyWriteTimeout     = 2 * time.Minute
	heavyRetryDelay       = 100 * time.Millisecond
)

// heavyClient is an ordinary account whose calls are legal but expensive. The history omits them, because
// they may be refused. It deletes its posts after each fault, so the audit finds any that remain.
type heavyClient struct {
	writer
	admin    writer
	recorder *history.Recorder
	// schema is the cluster's, outside a schema change.
	schema *schema.Schema
	// lastID makes the ids of documents unique in the run.
	lastID int
	// schemaChangeTimeout is Options.SchemaChangeTimeout.
	schemaChangeTimeout time.Duration
}

// writer signs with one key, and outlasts the faults of a run.
type writer struct {
	*proofjoin.Client
	key *proofjoin.Key
}

func newHeavyClient(ctx context.Context, cluster *manifest.Manifest, adminKey *proofjoin.Key, recorder *history.Recorder, seed uint32) (*heavyClient, error) {
	bundled, err := catalog.ParsePublic([]byte(getSchemaJSON(seed)))
	if err != nil {
		return nil, err
	}
	client, err := proofjoin.NewClient(cluster.Marshal(), proofjoin.Options{})
	if err != nil {
		return nil, err
	}
	created := &heavyClient{writer: writer{client, proofjoin.GenerateKey(heavyAccount)}, admin: writer{client, adminKey}, recorder: recorder, schema: bundled}
	if err := created.createAccount(ctx, created.key); err != nil {
		client.Close()
		return nil, err
	}
	return created, nil
}

func (r *round) getHeavyClient() (_ *heavyClient, err error) {
	if r.heavyClient == nil {
		if r.heavyClient, err = newHeavyClient(r.ctx, r.manifest, r.adminKey, r.recorder, r.Seed); err == nil {
			r.heavyClient.schemaChangeTimeout = r.SchemaChangeTimeout
		}
	}
	return r.heavyClient, err
}

func (h *heavyClient) createAccount(ctx context.Context, key *proofjoin.Key) error {
	_, err := h.admin.tryWrite(ctx, proofjoin.CreateAccount(proofjoin.Account{Owner: key.Account, Keys: []proofjoin.PublicKey{key.PublicKey()}}))
	return err
}

func (h *heavyClient) newIDs(count int) []string {
	ids := make([]string, count)
	for index := range ids {
		h.lastID++
		ids[index] = fmt.Sprintf("%s-%07d", heavyAccount, h.lastID)
	}
	return ids
}

// newPosts returns the puts of posts with ids and textBytes of text each, which quote targets in turn.
func newPosts(ids, targets []string, topic string, textBytes int) []proofjoin.Operation {
	operations := make([]proofjoin.Operation, len(ids))
	for index, id := range ids {
		// Each text is unique, because a proof holds equal parts once.
		text := strings.Repeat(id, textBytes/len(id)+1)[:textBytes]
		operations[index] = proofjoin.Put("posts", proofjoin.Fields{
			"id": id, "owner": heavyAccount, "topic": topic, "text": text, "quote": targets[index%len(targets)],
		})
	}
	return operations
}

func newDeletes(collection string, ids []string) []proofjoin.Operation {
	operations := make([]proofjoin.Operation, len(ids))
	for index, id := range ids {
		operations[index] = proofjoin.Delete(collection, proofjoin.Fields{"id": id})
	}
	return operations
}

// tryWrite returns once the write has applied or has a rejection other than its expiry.
func (w writer) tryWrite(ctx context.Context, operations ...proofjoin.Operation) (receipt proofjoin.Receipt, err error) {
	ctx, cancel := context.WithTimeout(ctx, heavyWriteTimeout)
	defer cancel()
	var pending *proofjoin.PendingWrite
	for {
		if err = nil; pending == nil {
			pending, err = w.NewSession().Submit(ctx, w.key, operations...)
		}
		if err == nil {
			receipt, err = pending.Wait(ctx)
		}
		rejection, isRejected := errors.AsType[*proofjoin.RejectedError](err)
		if isRejected && rejection.Reason == "expired" {
			pending = nil
		} else if err == nil || isRejected || errors.Is(err, proofjoin.ErrOutdatedRevision) || !traffic.Sleep(ctx, heavyRetryDelay) {
			return receipt, err
		}
	}
}

// applyAll applies operations, in concurrent writes of batchSize. It halves a write that is rejected, because the
// work of one write is limited. A single operation must apply.
func (h *heavyClient) applyAll(ctx context.Context, operations []proofjoin.Operation, batchSize int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(heavyWriteConcurrency)
	for batch := range slices.Chunk(operations, batchSize) {
		group.Go(func() error {
			_, err := h.tryWrite(ctx, batch...)
			if _, isRejected := errors.AsType[*proofjoin.RejectedError](err); isRejected && len(batch) > 1 {
				return h.applyAll(ctx, batch, (len(batch)+1)/2)
			}
			return err
		})
	}
	return group.Wait()
}
