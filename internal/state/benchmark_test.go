package state_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/heap"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

var (
	workloadFile       = flag.String("workload", "", "workload file; the default is the bundled one")
	benchmarkScale     = flag.Float64("scale", 0.01, "scale of the workload")
	benchmarkSchema    = flag.String("schema", "", "file with a variant of the social schema")
	benchmarkData      = flag.String("data", "", "directory in which to keep the loaded dataset between runs")
	benchmarkCache     = flag.Int64("cache", 16<<30, "bytes of page cache; pages are preloaded until it is full")
	measuredBlockCount = flag.Int("blocks", 50, "number of measured blocks")
	shouldOverlap      = flag.Bool("overlap", true, "execute a block during the commit of the one before it, as a replica does")
	blockWriteCount    = flag.Int("block-writes", 4000, "number of writes in a block")
)

// warmUpBlockCount lets the heap reach its steady size, because page faults of new memory would dominate.
const warmUpBlockCount = 25

func getProcessCPUTime(b testing.TB) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// openDataset returns a fixture on the documents that listShards returns, which name identifies. It
// writes no checkpoint, so the directory can be reused.
func openDataset(b *testing.B, name string, listShards func(*schema.Schema) ([]bulkload.Shard, error)) *fixture {
	schemaText, err := []byte(workload.GetUnlimitedSchemaJSON()), error(nil)
	if *benchmarkSchema != "" {
		if schemaText, err = os.ReadFile(*benchmarkSchema); err != nil {
			b.Fatal(err)
		}
	}
	return openSchemaDataset(b, string(schemaText), name, listShards)
}

func openSchemaDataset(b *testing.B, schemaText, name string, listShards func(*schema.Schema) ([]bulkload.Shard, error)) *fixture {
	s := schematest.Parse(b, schemaText)
	directory := filepath.Join(cmp.Or(*benchmarkData, b.TempDir()), fmt.Sprintf("%x-%s", s.Hash[:4], name))
	if _, err := os.Stat(directory); err != nil {
		shards, err := listShards(s)
		if err != nil {
			b.Fatal(err)
		}
		admin := write.NewAdminAccount(derivePublicKeys(write.AdminAccount)[0]).Encode(s)
		shards = append(shards, func(yield func(schema.Document, error) bool) { yield(admin, nil) })
		if _, err := bulkload.Load(b.Context(), directory, s, shards, bulkload.Options{}); err != nil {
			b.Fatal(err)
		}
	}
	go heap.LimitHeadroom(b.Context(), 512<<20)
	store, err := store.Open(directory, store.Options{CacheBytes: *benchmarkCache})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { store.Close() })
	if err := store.Preload(b.Context()); err != nil {
		b.Fatal(err)
	}
	f := &fixture{TB: b, store: store, timestamp: workload.HistoryEnd}
	f.restartMachine(state.Options{})
	return f
}

func (f *fixture) newWorkloadOperation(dataset *workload.Dataset, drawn workload.Write) write.Operation {
	owner, post := workload.UserID(drawn.User), drawn.Post.ID()
	switch drawn.Kind {
	case workload.Like:
		return f.newLike(owner, post)
	case workload.Unlike:
		return newKeyOperation(write.Delete, "likes", owner, post)
	case workload.CreatePost:
		content := fields{"id": post, "owner": owner, "topic": workload.TopicID(drawn.Topic), "text": dataset.WriteText(drawn)}
		if drawn.Quote != 0 {
			content["quote"] = drawn.Quote.ID()
		}
		return f.newPut("posts", content)
	case workload.DeletePost:
		return newKeyOperation(write.Delete, "posts", post)
	case workload.UpdateProfile:
		name, bio := dataset.WriteProfile(drawn)
		return f.newPut("profiles", fields{"id": owner, "owner": owner, "name": name, "bio": bio})
	}
	return f.newPut("moderation", fields{"post": post, "label": drawn.Label})
}

// generateBlocks returns blockCount blocks of the workload's writes, which it signs on all cores.
func (f *fixture) generateBlocks(dataset *workload.Dataset, blockCount, writeCount int) []state.Block {
	writes := dataset.NewWrites(workload.Process{Count: 1}, float64(writeCount)/blockInterval.Seconds())
	adminKey, blocks := deriveKey(write.AdminAccount), make([]state.Block, blockCount)
	done := make(chan error, blockCount)
	for blockIndex := range blocks {
		drawn, unsigned := make([]workload.Write, writeCount), make([]*write.Write, writeCount)
		for index := range drawn {
			elapsed := time.Duration(blockIndex)*blockInterval + time.Duration(index)*blockInterval/time.Duration(len(drawn))
			drawn[index] = writes.DrawWrite(time.UnixMicro(f.timestamp), elapsed)
			unsigned[index] = f.newWrite(workload.UserID(drawn[index].User), f.newWorkloadOperation(dataset, drawn[index]))
			unsigned[index].Expiry += elapsed.Microseconds()
		}
		for _, acknowledged := range drawn {
			writes.RecordAcknowledgement(acknowledged)
		}
		go func() {
			for index := range drawn {
				key := workload.DeriveUserKey(adminKey, drawn[index].User)
				if drawn[index].Kind == workload.Moderate {
					key, unsigned[index].Account = adminKey, write.AdminAccount
				}
				signed, err := write.Sign(unsigned[index], []byte(testClusterID), key)
				if err != nil {
					done <- err
					return
				}
				blocks[blockIndex].Writes = append(blocks[blockIndex].Writes, signed.Bytes)
			}
			done <- nil
		}()
	}
	for range blocks {
		if err := <-done; err != nil {
			f.Fatal(err)
		}
	}
	for index := range blocks {
		blocks[index].Allowances = state.AssignAllowances(f.loadCatalog().Active, blocks[index].Writes)
	}
	return blocks
}

func loadWorkload(b *testing.B) *workload.Spec {
	if *workloadFile == "" {
		return workload.Default()
	}
	spec, err := workload.Load(*workloadFile)
	if err != nil {
		b.Fatal(err)
	}
	return spec
}

// BenchmarkExecute parses and executes blocks of a workload, without signature verification
// and checkpoints. One iteration is a run of -blocks blocks.
func BenchmarkExecute(b *testing.B) {
	for _, name := range []string{"mix", "likes"} {
		b.Run(name, func(b *testing.B) {
			spec := loadWorkload(b)
			if name == "likes" {
				spec.Writes.Mix = workload.WriteMix{Like: 1}
			}
			dataset, err := workload.NewDataset(spec, *benchmarkScale)
			if err != nil {
				b.Fatal(err)
			}
			f := openDataset(b, fmt.Sprint(spec.Name, "-", dataset.Scale), func(s *schema.Schema) ([]bulkload.Shard, error) {
				return dataset.Genesis(s, deriveKey(write.AdminAccount))
			})
			measureBlocks(b, f, dataset)
		})
	}
}

func measureBlocks(b *testing.B, f *fixture, dataset *workload.Dataset) {
	var cpuTime time.Duration
	var total executionTotals
	var loadCount int64
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		blocks := f.generateBlocks(dataset, warmUpBlockCount+*measuredBlockCount, *blockWriteCount)
		f.executeUnverified(blocks[:warmUpBlockCount], &executionTotals{})
		b.StartTimer()
		startCPUTime, startLoadCount := getProcessCPUTime(b), f.store.GetStatistics().PageLoadCount
		pprof.Do(b.Context(), pprof.Labels("phase", "measured"), func(context.Context) {
			f.executeUnverified(blocks[warmUpBlockCount:], &total)
		})
		cpuTime += getProcessCPUTime(b) - startCPUTime
		loadCount += f.store.GetStatistics().PageLoadCount - startLoadCount
	}
	writeCount := float64(b.N * *measuredBlockCount * *blockWriteCount)
	b.ReportMetric(float64(cpuTime.Microseconds())/writeCount, "cpu-µs/write")
	if !*shouldOverlap {
		b.ReportMetric(float64(total.commitTime.Microseconds())/writeCount, "commit-µs/write")
	}
	b.ReportMetric(float64(total.workBytes)/writeCount, "work-B/write")
	b.ReportMetric(float64(total.work)/writeCount, "units/write")
	b.ReportMetric(float64(total.allowance)/writeCount, "allowance/write")
	b.ReportMetric(float64(total.deferredCount), "deferred")
	b.ReportMetric(float64(loadCount)/writeCount, "loads/write")
	b.ReportMetric(writeCount/b.Elapsed().Seconds(), "writes/s")
}

type executionTotals struct {
	workBytes, deferredCount int
	work, allowance          work.Units
	// commitTime is the CPU time that the process took during commits.
	commitTime time.Duration
}

// executeUnverified executes blocks, and adds to total. It drops deferred writes.
func (f *fixture) executeUnverified(blocks []state.Block, total *executionTotals) {
	var commit errgroup.Group
	waitForCommit := func() {
		if err := commit.Wait(); err != nil {
			f.Fatal(err)
		}
	}
	commitGroup := func(group *state.PreparedGroup) error {
		startCPUTime := getProcessCPUTime(f)
		snapshot, effects, err := f.machine.Commit(group)
		total.commitTime += getProcessCPUTime(f) - startCPUTime
		if effects == nil {
			return err
		}
		f.store.ExpireBefore(snapshot)
		total.workBytes += effects.WorkBytes
		total.work += effects.Work
		total.deferredCount += len(effects.Deferred)
		for _, outcome := range effects.Outcomes {
			if outcome.Result.Status != write.Applied && total.deferredCount == 0 {
				return fmt.Errorf("status is %v, expected applied: %w", outcome.Result.Status, outcome.Reason)
			}
		}
		return nil
	}
	for _, block := range blocks {
		writes := make([]*write.Signed, len(block.Writes))
		for index, data := range block.Writes {
			writes[index], _ = write.Parse(data)
		}
		f.height, f.timestamp = f.height+1, f.timestamp+blockInterval.Microseconds()
		input := state.Input{Height: f.height, Timestamp: f.timestamp, Rules: cmp.Or(f.rules, state.CurrentRulesVersion), Writes: writes, Allowances: block.Allowances}
		total.allowance += block.GetAllowance()
		if err := f.machine.Prepare(input, func(group *state.PreparedGroup) error {
			waitForCommit()
			commit.Go(func() error { return commitGroup(group) })
			if !*shouldOverlap {
				waitForCommit()
			}
			return nil
		}); err != nil {
			f.Fatal(err)
		}
	}
	waitForCommit()
}

// BenchmarkWrittenBytes counts the bytes of the log and of three checkpoints, each after -blocks blocks. Rules
// version 1 has no change stream. It runs once, on a dataset of its own.
func BenchmarkWrittenBytes(b *testing.B) {
	const checkpointCount = 3
	if *benchmarkData != "" {
		b.Skip("the checkpoints would change the dataset in -data")
	}
	for _, rules := range []state.RulesVersion{state.RulesVersion1, state.RulesVersion2} {
		b.Run(fmt.Sprint("rules-", rules), func(b *testing.B) {
			dataset, err := workload.NewDataset(loadWorkload(b), *benchmarkScale)
			if err != nil {
				b.Fatal(err)
			}
			f := openDataset(b, "", func(s *schema.Schema) ([]bulkload.Shard, error) {
				return dataset.Genesis(s, deriveKey(write.AdminAccount))
			})
			f.rules = rules
			blocks, logBytes := f.generateBlocks(dataset, checkpointCount**measuredBlockCount, *blockWriteCount), 0
			for interval := range slices.Chunk(blocks, *measuredBlockCount) {
				for _, block := range interval {
					logBytes += len(block.Append(nil))
				}
				f.executeUnverified(interval, &executionTotals{})
				if err := f.store.Checkpoint(f.store.Latest(), nil); err != nil {
					b.Fatal(err)
				}
			}
			writeCount := float64(len(blocks) * *blockWriteCount)
			b.ReportMetric(float64(logBytes)/writeCount, "log-B/write")
			b.ReportMetric(float64(f.store.GetStatistics().WrittenBytes)/writeCount, "store-B/write")
		})
	}
}

// BenchmarkHotTarget executes blocks of one write on a profile and a post that every post refers to.
func BenchmarkHotTarget(b *testing.B) {
	for _, postCount := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint("referrers=", postCount), func(b *testing.B) {
			f := openDataset(b, fmt.Sprint("hot-", postCount), func(s *schema.Schema) ([]bulkload.Shard, error) {
				return []bulkload.Shard{func(yield func(schema.Document, error) bool) {
					for number := range postCount {
						post := fields{"id": fmt.Sprint(number), "owner": "ann", "topic": "t", "text": "", "quote": "0", "created_at": time.Unix(int64(number), 0)}
						if !yield(s.Encode(schema.Record{Collection: "posts", Fields: post})) {
							return
						}
					}
				}}, nil
			})
			measureWrite := func(name string, newOperation func(text string) write.Operation) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						f.expectStatus(write.Applied, write.AdminAccount, newOperation(fmt.Sprint(f.height)))
					}
				})
			}
			measureWrite("edit-profile", func(text string) write.Operation {
				return f.newPut("profiles", fields{"id": "ann", "owner": "ann", "name": text, "bio": ""})
			})
			measureWrite("like", func(text string) write.Operation { return f.newLike(text, "0") })
			// A post can be deleted only once.
			start := time.Now()
			f.expectStatus(write.Applied, write.AdminAccount, newKeyOperation(write.Delete, "posts", "0"))
			b.Logf("deleting the quoted post took %v", time.Since(start))
		})
	}
}

// BenchmarkVerifyWrites checks each block of a workload without a key cache and with one of 128 MiB.
func BenchmarkVerifyWrites(b *testing.B) {
	dataset, err := workload.NewDataset(loadWorkload(b), *benchmarkScale)
	if err != nil {
		b.Fatal(err)
	}
	f := newFixture(b, schematest.Parse(b, socialschema.JSON), state.Options{})
	f.timestamp = workload.HistoryEnd
	blocks := f.generateBlocks(dataset, warmUpBlockCount+*measuredBlockCount, *blockWriteCount)
	var cpuTimes [2]time.Duration
	for b.Loop() {
		verifiers := []*write.Verifier{write.NewVerifier([]byte(testClusterID), 0), write.NewVerifier([]byte(testClusterID), 128<<20)}
		for blockIndex, block := range blocks {
			for index, verifier := range verifiers {
				startCPUTime := getProcessCPUTime(b)
				if slices.Contains(state.VerifyWrites(block.Writes, verifier), nil) {
					b.Fatal("a valid write was rejected")
				}
				if blockIndex >= warmUpBlockCount {
					cpuTimes[index] += getProcessCPUTime(b) - startCPUTime
				}
			}
		}
	}
	for index, unit := range []string{"uncached-µs/write", "cached-µs/write"} {
		b.ReportMetric(float64(cpuTimes[index].Microseconds())/float64(b.N**measuredBlockCount**blockWriteCount), unit)
	}
}
