package operations

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// writeWithRetries repeats a write of operations while the cluster refuses it or has no result yet.
func (f *fixture) writeWithRetries(key *proofjoin.Key, operations []proofjoin.Operation) error {
	for {
		_, err := f.client.NewSession().Write(f.t.Context(), key, operations...)
		if !errors.Is(err, proofjoin.ErrOverloaded) && !errors.Is(err, proofjoin.ErrUnknownOutcome) {
			return err
		}
	}
}

// writeAll has each of keys write the operations that build returns for its share of count numbers, in writes of batchSize.
func (f *fixture) writeAll(keys []*proofjoin.Key, count, batchSize int, build func(owner string, number int) proofjoin.Operation) {
	var group errgroup.Group
	group.SetLimit(16)
	for start := 0; start < count; start += batchSize {
		key := keys[start/batchSize%len(keys)]
		group.Go(func() error {
			var operations []proofjoin.Operation
			for number := start; number < min(start+batchSize, count); number++ {
				operations = append(operations, build(key.Account, number))
			}
			return f.writeWithRetries(key, operations)
		})
	}
	requireNoError(f.t, group.Wait())
}

// measureBeside reports the slowest write of another client during run, and the peak resident memory of replica 0.
func (f *fixture) measureBeside(b *testing.B, run func()) {
	client, key := clustertest.OpenClient(b, f.Cluster, proofjoin.Options{})
	ctx, cancel := context.WithCancel(b.Context())
	var slowest time.Duration
	var writer sync.WaitGroup
	writer.Go(func() {
		for number := 0; ctx.Err() == nil; number++ {
			start := time.Now()
			if _, err := client.NewSession().Write(b.Context(), key, social.Like(key.Account, fmt.Sprint(number))); err != nil {
				b.Errorf("the other client's write: %v", err)
			}
			slowest = max(slowest, time.Since(start))
		}
	})
	for b.Loop() {
		run()
	}
	cancel()
	writer.Wait()
	process, err := procfs.NewProc(f.Replicas[0].PID())
	requireNoError(b, err)
	status, err := process.NewStatus()
	requireNoError(b, err)
	b.ReportMetric(slowest.Seconds(), "slowest-write-s")
	b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
}

func startSmallReplica(b *testing.B) *fixture {
	return startFixture(b, cluster.InitOptions{Replicas: 1, SchemaJSON: []byte(workload.GetUnlimitedSchemaJSON()), Settings: config.Settings{Memory: 1 << 30}})
}

// BenchmarkBlocksAtTheWorkLimit has 16 accounts write and delete empty posts, each of which moves a post of 16 KiB across a pin limit.
func BenchmarkBlocksAtTheWorkLimit(b *testing.B) {
	const postCount, targetCount, batchSize = 16_000, 4000, 250
	f := startSmallReplica(b)
	keys := f.createAccounts(16)
	newQuote := func(id, owner string, number, textBytes int) proofjoin.Operation {
		return social.PutPost(social.Draft{ID: id, Owner: owner, Topic: "t", Text: strings.Repeat("x", textBytes), Quote: fmt.Sprint("target", number%targetCount)})
	}
	f.writeAll(keys, postCount, 50, func(owner string, number int) proofjoin.Operation {
		return newQuote(fmt.Sprint("large", number), owner, number, 16<<10)
	})
	f.measureBeside(b, func() {
		prefix := proofjoin.NewID()
		f.writeAll(keys, postCount, batchSize, func(owner string, number int) proofjoin.Operation {
			return newQuote(fmt.Sprint(prefix, number), owner, number, 0)
		})
		f.writeAll(keys, postCount, batchSize, func(_ string, number int) proofjoin.Operation { return social.DeletePost(fmt.Sprint(prefix, number)) })
	})
}

// BenchmarkAccountDeletion deletes an account with 20,000 posts and 100,000 likes. It supports only -benchtime 1x.
func BenchmarkAccountDeletion(b *testing.B) {
	const postCount, likeCount = 20_000, 100_000
	f := startSmallReplica(b)
	keys := f.createAccounts(1)
	f.writeAll(keys, postCount, 1000, func(owner string, number int) proofjoin.Operation {
		return social.PutPost(social.Draft{ID: fmt.Sprint(number), Owner: owner, Topic: "t", Text: strings.Repeat("x", 300)})
	})
	f.writeAll(keys, likeCount, 1000, func(owner string, number int) proofjoin.Operation { return social.Like(owner, fmt.Sprint(number)) })
	f.measureBeside(b, func() {
		_, err := f.session.DeleteAccount(b.Context(), keys[0], keys[0].Account)
		requireNoError(b, err)
	})
}
