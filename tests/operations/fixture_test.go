// Package operations tests what an operator does, on clusters of real processes.
package operations

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// TestMain runs more tests at once than there are cores, because they mostly wait for blocks.
func TestMain(m *testing.M) {
	const parallelTestCount = "8"
	if err := flag.Set("test.parallel", parallelTestCount); err != nil {
		panic(err)
	}
	m.Run()
}

// fixture is a running cluster with a client, and the record of the writes that it acknowledged.
type fixture struct {
	*cluster.Cluster
	t       testing.TB
	client  *proofjoin.Client
	key     *proofjoin.Key
	session *proofjoin.Session

	mutex        sync.Mutex
	nextNumber   int
	acknowledged []string
}

func startFixture(t testing.TB, options cluster.InitOptions) *fixture {
	t.Helper()
	return newFixture(t, clustertest.Start(t, options), proofjoin.Options{})
}

func newFixture(t testing.TB, running *cluster.Cluster, options proofjoin.Options) *fixture {
	t.Helper()
	client, key := clustertest.OpenClient(t, running, options)
	return &fixture{Cluster: running, t: t, client: client, key: key, session: client.NewSession()}
}

// writeProfiles writes count new profiles in one write, and reads the first back.
func (f *fixture) writeProfiles(session *proofjoin.Session, count int) error {
	f.mutex.Lock()
	first := f.nextNumber
	f.nextNumber += count
	f.mutex.Unlock()
	var owners []string
	var operations []proofjoin.Operation
	for number := first; number < first+count; number++ {
		owners = append(owners, fmt.Sprintf("user%07d", number))
		operations = append(operations, social.PutProfile(owners[len(owners)-1], "name", strings.Repeat(fmt.Sprint(number*7919), 10)))
	}
	if _, err := session.Write(f.t.Context(), f.key, operations...); err != nil {
		return fmt.Errorf("write %s: %w", owners[0], err)
	}
	f.mutex.Lock()
	f.acknowledged = append(f.acknowledged, owners...)
	f.mutex.Unlock()
	result, err := session.Query(f.t.Context(), proofjoin.From("profiles").Where("owner", proofjoin.Equal, owners[0]).Build())
	if err != nil {
		return fmt.Errorf("read %s: %w", owners[0], err)
	}
	defer result.Release()
	if !result.Page().At(0).Exists() {
		return fmt.Errorf("acknowledged profile %s is absent at height %d", owners[0], result.Height)
	}
	return nil
}

func (f *fixture) mustWriteProfiles(count int) {
	f.t.Helper()
	requireNoError(f.t, f.writeProfiles(f.session, count))
}

// startLoad writes and reads from several sessions until the returned function is called. Any
// failed call fails the test.
func (f *fixture) startLoad() (stop func()) {
	const sessionCount, profilesPerWrite = 6, 5
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for range sessionCount {
		group.Go(func() {
			for session := f.client.NewSession(); ctx.Err() == nil; {
				if err := f.writeProfiles(session, profilesPerWrite); err != nil && f.t.Context().Err() == nil {
					f.t.Errorf("call under load: %v", err)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

// listOwners returns the owners of all profiles, in ascending order.
func listOwners(ctx context.Context, querier proofjoin.Querier) ([]string, error) {
	var owners []string
	for cursor := ""; ; {
		result, err := querier.Query(ctx, proofjoin.From("profiles").Limit(1000).Build().WithCursor(cursor))
		if err != nil {
			return nil, err
		}
		for row := range result.Page().All() {
			owners = append(owners, row.GetString("owner"))
		}
		if cursor = result.NextCursor(); cursor == "" {
			return owners, nil
		}
	}
}

// requireAcknowledged checks that each of the replicas, alone, proves exactly the acknowledged writes.
// No load may be running.
func (f *fixture) requireAcknowledged(indexes ...int) {
	f.t.Helper()
	f.mustWriteProfiles(1) // It raises the session above every earlier write.
	saved, err := f.session.Save()
	requireNoError(f.t, err)
	slices.Sort(f.acknowledged)
	for _, index := range indexes {
		client, _ := clustertest.OpenClient(f.t, f.Cluster, proofjoin.Options{Endpoints: []string{f.getEndpoint(index)}})
		session, err := client.RestoreSession(saved)
		requireNoError(f.t, err)
		owners, err := listOwners(f.t.Context(), session)
		requireNoError(f.t, err)
		if !slices.Equal(owners, f.acknowledged) {
			f.t.Fatalf("replica %d proves %d profiles, expected the %d acknowledged ones", index, len(owners), len(f.acknowledged))
		}
	}
}

func (f *fixture) getEndpoint(index int) string {
	return "http://" + loadConfig(f.t, f.Replicas[index]).ClientListen
}

func (f *fixture) loadManifest() *manifest.Manifest {
	loaded, err := manifest.Load(f.ManifestPath())
	requireNoError(f.t, err)
	return loaded
}

// waitForStatus returns the first status of a replica that satisfies condition.
func (f *fixture) waitForStatus(index int, description string, condition func(api.Status) bool) (status api.Status) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprintf("replica %d %s", index, description), func() (err error) {
		if status, err = f.Replicas[index].FetchStatus(f.t.Context()); err == nil && !condition(status) {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	})
	return status
}

// waitUntilVoting waits until a replica serves and is a voter of Raft.
func (f *fixture) waitUntilVoting(index int) {
	f.t.Helper()
	f.waitForStatus(index, "votes", func(status api.Status) bool {
		return status.State == api.Serving && (status.Role == "follower" || status.Role == "leader")
	})
}

func loadConfig(t testing.TB, process *cluster.Process) *config.Replica {
	t.Helper()
	loaded, err := config.Load(process.Directory)
	requireNoError(t, err)
	return loaded
}

// runCommand runs proofjoin and returns its combined output.
func runCommand(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.ReadyTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, clustertest.GetExecutable(t), arguments...).CombinedOutput()
	return string(output), err
}

func mustRunCommand(t testing.TB, arguments ...string) string {
	t.Helper()
	output, err := runCommand(t, arguments...)
	// check only warns of a future date or a tombstone. Released logs leave documents of deleted accounts.
	if err != nil || cluster.HasWarnings(strings.ReplaceAll(output, cluster.DeletedOwnerText, "")) {
		t.Fatalf("proofjoin %v: %v\n%s", arguments, err, output)
	}
	return output
}

// requireCommandError checks that a command exits with status 1 and prints expectedText.
func requireCommandError(t testing.TB, expectedText string, arguments ...string) {
	t.Helper()
	output, err := runCommand(t, arguments...)
	if err == nil || err.Error() != "exit status 1" || !strings.Contains(output, expectedText) {
		t.Fatalf("proofjoin %v ended with %v and printed %q, expected exit status 1 and %q", arguments, err, output, expectedText)
	}
}

// httpResult is a response whose body has been read.
type httpResult struct {
	statusCode int
	header     http.Header
	body       []byte
}

// sendRequest sends a request with the headers given as names and values.
func sendRequest(t testing.TB, method, url string, body io.Reader, headers ...string) httpResult {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	requireNoError(t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return httpResult{response.StatusCode, response.Header, content}
}

// corruptFiles inverts a byte in every 512 of each file that matches pattern, from minOffset on.
func corruptFiles(t testing.TB, pattern string, minOffset int) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		for offset := minOffset; offset < len(content); offset += 512 {
			content[offset] ^= 0xff
		}
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
}

func requireContains(t testing.TB, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Fatalf("text does not contain %q:\n%s", part, text)
		}
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
