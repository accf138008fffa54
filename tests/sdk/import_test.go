package sdk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
)

// resultLifetime is the time after which the cluster has no result of a write.
const resultLifetime = proofjoin.DefaultWriteLifetime + write.ResultRetention + time.Second

// importLines runs the import of the file "input" with a client of its own.
func (c *fakeCluster) importLines(ctx context.Context, lines []string, onSuccess func(transfer.Report) error) error {
	client := c.openClient(proofjoin.Options{Timeout: transfer.DefaultRequestTimeout})
	defer client.Close()
	id, err := transfer.GetImportID("input")
	requireSuccess(c.t, err)
	_, err = transfer.Import{Session: client.NewSession(), Key: c.admin, ID: id, Input: strings.NewReader(strings.Join(lines, "")), OnSuccess: onSuccess}.Run(ctx)
	return err
}

func formatProfileLine(owner, name string) string {
	return fmt.Sprintf(`{"collection":"profiles","id":%q,"owner":%[1]q,"name":%q,"bio":""}`+"\n", owner, name)
}

// killImportAtWrite kills an import of lines when it sends the request with this number, from 1, and returns its writes.
// The first request stores the run id.
func (c *fakeCluster) killImportAtWrite(lines []string, requestNumber int32) (writes [][]byte) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var requestCount atomic.Int32
	c.intercept(func(request exchange) ([]byte, error) {
		if request.hasWrites() && requestCount.Add(1) == requestNumber {
			writes = decode[api.WriteRequest](c.t, request.body).Writes
			cancel()
		}
		if ctx.Err() != nil {
			return nil, io.ErrUnexpectedEOF
		}
		return c.serve(request)
	})
	defer c.intercept(nil)
	err := c.importLines(ctx, lines, nil)
	requireClass(c.t, err, context.Canceled)
	return writes
}

func (c *fakeCluster) requireProfileNames(expected string) {
	c.t.Helper()
	time.Sleep(2 * blockInterval)
	result, err := c.openSession(proofjoin.Options{}).Query(c.t.Context(), proofjoin.From("profiles").Build())
	requireSuccess(c.t, err)
	var names []string
	for row := range result.Page().All() {
		names = append(names, row.GetString("name"))
	}
	if actual := strings.Join(names, " "); actual != expected {
		c.t.Errorf("names are %q, expected %q", actual, expected)
	}
}

func TestImportResumesAfterTheResultRetention(t *testing.T) {
	editA, editB := putProfile("a", "edited"), putProfile("b", "edited")
	for name, test := range map[string]struct {
		isApplied bool
		// Each of edits is one write.
		edits    [][]proofjoin.Operation
		expected string
	}{
		"applied":                       {true, [][]proofjoin.Operation{{editA}}, "edited imported"},
		"applied, with edits of all":    {true, [][]proofjoin.Operation{{editA}, {editB}}, "edited edited"},
		"lost":                          {false, nil, "imported imported"},
		"lost, with edits of its keys":  {false, [][]proofjoin.Operation{{editA, editB}}, "imported imported"},
		"lost, with puts in two blocks": {false, [][]proofjoin.Operation{{putProfile("a", "imported")}, {editB}}, "imported imported"},
		"lost, with a similar write":    {false, [][]proofjoin.Operation{{putProfile("a", "imported"), editB}}, "imported imported"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				lines := []string{formatProfileLine("a", "imported"), formatProfileLine("b", "imported")}
				if batch := cluster.killImportAtWrite(lines, 2); test.isApplied {
					cluster.propose(batch)
				}
				for _, edit := range test.edits {
					cluster.apply(edit...)
				}
				time.Sleep(resultLifetime)
				err := cluster.importLines(t.Context(), lines, nil)
				requireSuccess(t, err)
				cluster.requireProfileNames(test.expected)
			})
		})
	}
}

func TestLateWritesOfAKilledImportChangeNothingAfterItsSuccessor(t *testing.T) {
	for requestNumber := int32(1); requestNumber <= 2; requestNumber++ {
		t.Run(fmt.Sprint("request ", requestNumber), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				delayed := cluster.killImportAtWrite([]string{formatProfileLine("a", "misspelled")}, requestNumber)
				err := cluster.importLines(t.Context(), []string{formatProfileLine("a", "corrected")}, nil)
				requireSuccess(t, err)
				cluster.propose(delayed)
				cluster.requireProfileNames("corrected")
				err = cluster.importLines(t.Context(), []string{formatProfileLine("a", "next")}, nil)
				requireSuccess(t, err)
				cluster.requireProfileNames("next")
			})
		})
	}
}

func TestNewRunOfAnImportFencesTheBatchOfAnEarlierOne(t *testing.T) {
	simulate(t, func(_ *testing.T, cluster *fakeCluster) {
		delayed := cluster.killImportAtWrite([]string{formatProfileLine("a", "misspelled")}, 2)
		// The first request of this run finds the position, and the second stores its run id.
		current := cluster.killImportAtWrite([]string{formatProfileLine("a", "corrected")}, 3)
		cluster.propose(slices.Concat(delayed, current))
		cluster.requireProfileNames("corrected")
	})
}

func TestImportGivesUpOnAClusterThatWritesNoBatch(t *testing.T) {
	for _, servedCount := range []int32{0, 1} {
		t.Run(fmt.Sprint(servedCount, " served"), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				var requestCount atomic.Int32
				cluster.interceptPath(api.WritePath, func(request exchange) ([]byte, error) {
					if requestCount.Add(1) > servedCount {
						return nil, sleep(request.ctx, time.Hour)
					}
					return cluster.serve(request)
				})
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				err := cluster.importLines(ctx, []string{formatProfileLine("a", "imported")}, nil)
				requireClass(t, err, proofjoin.ErrUnknownOutcome)
				requireSuccess(t, ctx.Err())
			})
		})
	}
}

// faultyNetwork loses, delays, repeats and reorders the writes of an import, and records each one.
type faultyNetwork struct {
	cluster *fakeCluster
	// isKilled makes every request fail, so that a canceled import sends no more than a killed one.
	isKilled atomic.Bool
	delayed  sync.WaitGroup
	// mutex guards the remaining fields.
	mutex  sync.Mutex
	random *rand.Rand
	writes map[write.ResultKey]*write.Signed
}

func (n *faultyNetwork) drawNumber(limit int) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.random.IntN(limit)
}

func (n *faultyNetwork) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(n.drawNumber(int(limit)))
}

func (n *faultyNetwork) recordWrite(signed *write.Signed) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.writes[signed.GetResultKey()] = signed
}

func (n *faultyNetwork) serve(request exchange) ([]byte, error) {
	c := n.cluster
	if n.isKilled.Load() || n.drawNumber(10) == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	if !request.hasWrites() {
		return c.serve(request)
	}
	decoded := decode[api.WriteRequest](c.t, request.body)
	for _, data := range decoded.Writes {
		signed, err := write.Parse(data)
		if err != nil {
			return nil, err
		}
		n.recordWrite(signed)
		// Each write travels alone, and can arrive after its sender has ended.
		var delay time.Duration
		switch n.drawNumber(12) {
		case 0:
			continue
		case 1:
			delay = n.drawDuration(proofjoin.DefaultWriteLifetime)
		case 2, 3:
			delay = n.drawDuration(3 * blockInterval)
		default:
			c.propose([][]byte{data})
			continue
		}
		n.delayed.Go(func() {
			time.Sleep(delay)
			c.propose([][]byte{data})
		})
	}
	if request.path == api.SubmitPath {
		return []byte{api.Version}, nil
	}
	if err := sleep(request.ctx, blockInterval+time.Millisecond); err != nil || n.isKilled.Load() || n.drawNumber(6) == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	return proveResults(c.getBlock(0), decoded.KnownHeight, getResultKeys(c.t, decoded.Writes)...)
}

// listAppliedWrites returns the recorded writes that were applied, in the order of their execution.
func (n *faultyNetwork) listAppliedWrites() (applied []*write.Signed) {
	results := map[*write.Signed]write.Result{}
	for key, signed := range n.writes {
		block := n.cluster.getBlock(0)
		for block.header.Timestamp > signed.Expiry+time.Second.Microseconds() {
			block = n.cluster.getBlock(block.header.Height - 1)
		}
		var prover store.Prover
		prover.Reset(block.snapshot)
		found, err := write.ReadResults(&prover, []write.ResultKey{key}, block.header.Timestamp)
		requireSuccess(n.cluster.t, err)
		if results[signed] = found[0]; found[0].Status == write.Applied {
			applied = append(applied, signed)
		}
	}
	slices.SortFunc(applied, func(a, b *write.Signed) int {
		return cmp.Or(cmp.Compare(results[a].Height, results[b].Height), cmp.Compare(results[a].Position, results[b].Position))
	})
	return applied
}

const randomPostCount = 100

// drawPostLine returns a line whose topic is unique and identifies it.
func (n *faultyNetwork) drawPostLine() string {
	return fmt.Sprintf(`{"collection":"posts","topic":"%x","id":"p%d","owner":"a","created_at":"1999-01-01T00:00:00Z","text":%q}`+"\n",
		n.drawNumber(1<<62), n.drawNumber(randomPostCount), strings.Repeat("x", n.drawNumber(16_000)))
}

// editPost replaces a random post, past the faults.
func (n *faultyNetwork) editPost() {
	c := n.cluster
	posts, err := c.getBlock(0).schema.FindCollection("posts")
	requireSuccess(c.t, err)
	document, err := posts.Encode(proofjoin.Fields{"id": fmt.Sprint("p", n.drawNumber(randomPostCount)), "owner": "a", "topic": fmt.Sprint("edit", n.drawNumber(1<<30)), "text": ""})
	requireSuccess(c.t, err)
	layout, err := write.NewLayout(posts, nil, document)
	requireSuccess(c.t, err)
	signed, err := write.Sign(&write.Write{Account: c.admin.Account, Expiry: time.Now().Add(time.Second).UnixMicro(), Operations: []write.Operation{
		{Kind: write.Put, Collection: "posts", Key: document.Key, Body: document.Body, Layout: layout},
	}}, c.manifest.ClusterID[:], c.admin.PrivateKey)
	requireSuccess(c.t, err)
	n.recordWrite(signed)
	c.propose([][]byte{signed.Bytes})
}

// runUntilKilled imports lines, and edits posts, until a kill at a random time. It reports whether the import printed its report first.
func (n *faultyNetwork) runUntilKilled(lines []string) (isFinished bool, err error) {
	ctx, cancel := context.WithCancel(n.cluster.t.Context())
	defer cancel()
	n.isKilled.Store(false)
	defer n.isKilled.Store(true)
	done := make(chan error, 1)
	go func() {
		err := n.cluster.importLines(ctx, lines, func(transfer.Report) error {
			isFinished = ctx.Err() == nil
			return ctx.Err()
		})
		done <- err
	}()
	for kill := time.After(n.drawDuration(4 * time.Second)); ; {
		select {
		case err := <-done:
			return isFinished, err
		case <-kill:
			n.isKilled.Store(true)
			cancel()
		case <-time.After(blockInterval):
			n.editPost()
		}
	}
}

// importUntilFinished returns the version of the input with which the import has succeeded.
func (n *faultyNetwork) importUntilFinished(lines []string) []string {
	versions := [][]string{lines}
	for range 200 {
		lines = versions[len(versions)-1]
		isFinished, err := n.runUntilKilled(lines)
		switch {
		case isFinished:
			return lines
		case strings.Contains(err.Error(), "pass --restart") && len(versions) > 1:
			// The correction concerns a written line, so the user reverts it.
			versions = versions[:len(versions)-1]
		case !errors.Is(err, context.Canceled):
			n.cluster.t.Fatalf("the import failed with %v, expected a kill", err)
		case n.drawNumber(2) == 0:
			index := n.drawNumber(len(lines))
			removedCount := n.drawNumber(2)
			added := slices.Repeat([]string{n.drawPostLine()}, n.drawNumber(2))
			versions = append(versions, slices.Concat(lines[:index], added, lines[index+removedCount:]))
		case n.drawNumber(8) == 0:
			time.Sleep(resultLifetime)
		}
	}
	n.cluster.t.Fatal("the import did not finish in 200 runs")
	return nil
}

// A line that is applied exactly once, in the order of the input, is neither lost nor overwrites an edit that followed it.
func TestImportAppliesEachLineOnceUnderRandomFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				network := &faultyNetwork{cluster: cluster, random: rand.New(rand.NewPCG(seed, 0)), writes: map[write.ResultKey]*write.Signed{}}
				cluster.intercept(network.serve)
				lines := make([]string, 400)
				for index := range lines {
					lines[index] = network.drawPostLine()
				}
				var expectedTopics, importedTopics []string
				for _, line := range network.importUntilFinished(lines) {
					expectedTopics = append(expectedTopics, strings.Split(line, `"`)[7])
				}
				network.delayed.Wait()
				time.Sleep(2 * blockInterval)
				posts, err := cluster.getBlock(0).schema.FindCollection("posts")
				requireSuccess(t, err)
				lastTopics := map[string]string{}
				for _, signed := range network.listAppliedWrites() {
					for _, operation := range signed.Operations {
						if !operation.Kind.IsDocumentOperation() {
							continue
						}
						fields, err := posts.Decode(operation.Key, operation.Body)
						requireSuccess(t, err)
						if lastTopics[fields["id"].(string)] = fields["topic"].(string); operation.Kind == write.Import {
							importedTopics = append(importedTopics, fields["topic"].(string))
						}
					}
				}
				if !slices.Equal(importedTopics, expectedTopics) {
					t.Fatalf("the cluster applied %d lines, expected the %d of the input in their order", len(importedTopics), len(expectedTopics))
				}
				cluster.intercept(nil)
				result, err := cluster.openSession(proofjoin.Options{}).Query(t.Context(), proofjoin.From("posts").Build().WithLimit(randomPostCount))
				requireSuccess(t, err)
				for row := range result.Page().All() {
					if id := row.GetString("id"); row.GetString("topic") == lastTopics[id] {
						delete(lastTopics, id)
					}
				}
				if len(lastTopics) > 0 {
					t.Errorf("these posts lack the topic of their last line or edit: %v", lastTopics)
				}
			})
		})
	}
}

// The input has about 1 MB, and the uplink falls after the first receipt.
func TestImportSendsSmallerBatchesAfterASteepFallOfItsUplink(t *testing.T) {
	for _, bitsPerSecond := range []int{500_000, 150_000} {
		t.Run(fmt.Sprint(bitsPerSecond), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				const lineCount = 3000
				var input strings.Builder
				for index := range lineCount {
					fmt.Fprintf(&input, `{"collection":"posts","id":"p%d","owner":"ada","topic":"go","created_at":"1999-01-01T00:00:00Z","text":%q}`+"\n", index, strings.Repeat("x", 270))
				}
				hasFallen := false
				report, err := transfer.Import{
					Session: cluster.openSession(proofjoin.Options{Timeout: transfer.DefaultRequestTimeout}), Key: cluster.admin, Input: strings.NewReader(input.String()),
					OnProgress: func(int) {
						if !hasFallen {
							hasFallen = true
							cluster.limitUplink(bitsPerSecond / 8)
						}
					},
				}.Run(t.Context())
				if err != nil || report.DocumentCount != lineCount {
					t.Errorf("the import wrote %d documents with error %v, expected %d", report.DocumentCount, err, lineCount)
				}
			})
		})
	}
}
