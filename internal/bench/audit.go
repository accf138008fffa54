package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/reference"
)

const (
	maxAuditsInFlight = 64
	// auditTimeout is how long one document is requested before the whole audit fails.
	auditTimeout    = time.Minute
	auditRetryDelay = 100 * time.Millisecond
)

// auditWrites reads back the documents of applied writes, once every outcome is known. [Merge] compares
// them with the model, which shows any write that has a receipt and was lost later.
func (g *generator) auditWrites(ctx context.Context) {
	recorded := &g.recorder.history
	order := rand.Perm(len(recorded.Writes))
	if !g.AuditsAllWrites {
		order = order[:min(len(order), g.countOwnSamples())]
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxAuditsInFlight)
	for _, index := range order {
		if record := &recorded.Writes[index]; !record.Unknown && ctx.Err() == nil {
			group.Go(func() error { return g.auditWrite(ctx, record) })
		}
	}
	if err := group.Wait(); err != nil {
		recorded.AuditError = err.Error()
	}
}

func (g *generator) auditWrite(ctx context.Context, record *writeRecord) error {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	key, minHeight := record.Write.GetDocumentKey(), max(record.Height, g.newestHeight.Load())
	for {
		height, digest, err := readDocument(ctx, g.reader.client.NewSession(), key)
		if err == nil && height >= minHeight {
			record.AuditHeight, record.AuditDigest = height, digest
			return nil
		}
		if err == nil {
			err = fmt.Errorf("height is %d, expected at least %d", height, minHeight)
		}
		if !sleepUntil(ctx, time.Now().Add(auditRetryDelay)) {
			return fmt.Errorf("read back %+v: %w", key, err)
		}
	}
}

func readDocument(ctx context.Context, session *proofjoin.Session, key reference.DocumentKey) (height uint64, digest reference.DocumentDigest, err error) {
	builder := proofjoin.From(key.Collection)
	if key.Owner != "" {
		builder = builder.Where("owner", proofjoin.Equal, key.Owner)
	}
	if key.Collection == reference.Posts {
		builder = builder.Where("id", proofjoin.Equal, key.Post)
	} else if key.Post != "" {
		builder = builder.Where("post", proofjoin.Equal, key.Post)
	}
	result, err := session.Query(ctx, builder.Build())
	if err != nil {
		return 0, 0, err
	}
	defer result.Release()
	for row := range result.Page().All() {
		if row.Exists() {
			digest = computeRowDigest(key.Collection, row)
		}
	}
	return result.Height, digest, nil
}

func computeRowDigest(collection string, row proofjoin.Row) reference.DocumentDigest {
	switch collection {
	case reference.Profiles:
		return reference.ComputeDocumentDigest(reference.Profile{Name: row.GetString("name"), Bio: row.GetString("bio")}, true)
	case reference.Posts:
		return reference.ComputeDocumentDigest(reference.Post{
			ID: row.GetString("id"), Owner: row.GetString("owner"), Topic: row.GetString("topic"), Text: row.GetString("text"),
			Quote: row.GetString("quote"), CreatedAt: row.GetTime("created_at").UnixMicro(),
		}, true)
	case reference.Likes:
		return reference.ComputeDocumentDigest(row.GetTime("created_at").UnixMicro(), true)
	default:
		return reference.ComputeDocumentDigest(row.GetInt("label"), true)
	}
}

// compareAudits compares the documents that were read back with the model at their heights.
func (c *Checks) compareAudits(model *reference.Model, reports []*Report) {
	for _, report := range reports {
		if report.History.AuditError != "" {
			c.describeViolation("generator %d: %q", report.ProcessIndex, report.History.AuditError)
		}
		for _, record := range report.History.Writes {
			if record.AuditHeight == 0 {
				continue
			}
			key := record.Write.GetDocumentKey()
			expected, isUncertain := model.ReadDocument(record.AuditHeight, key)
			if record.AuditDigest != expected && isUncertain {
				continue
			}
			c.WritesAudited++
			if record.AuditDigest != expected {
				c.LostWrites++
				c.describeViolation("generator %d: %+v, written at height %d, has digest %08x at height %d, expected %08x",
					report.ProcessIndex, key, record.Height, record.AuditDigest, record.AuditHeight, expected)
			}
		}
	}
}
