// Package sdk tests the Go SDK through its exported API, mostly against a fake cluster in simulated time.
package sdk

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/delta"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

const blockInterval = 200 * time.Millisecond

// fakeCluster runs the real state machine, prover and certificates without consensus or sockets,
// in simulated time. It is the client's http.RoundTripper.
type fakeCluster struct {
	t        *testing.T
	admin    *proofjoin.Key
	manifest *manifest.Manifest
	isHalted atomic.Bool
	// timestampOffset is the error of the leader's clock, in nanoseconds.
	timestampOffset atomic.Int64
	// mutex guards the remaining fields.
	mutex       sync.Mutex
	machine     *state.Machine
	stores      []*store.Store
	voters      *certificatetest.Voters
	nextVoters  *certificatetest.Voters
	transitions [][]byte
	blocks      []*fakeBlock
	writes      [][]byte
	nonceRoots  [][32]byte
	// interceptors holds the misbehavior of each host, and requestCounts the requests by path.
	interceptors  map[string]interceptor
	requestCounts map[string]int
}

type fakeBlock struct {
	header   certificate.Header
	snapshot *store.Snapshot
	schema   *schema.Schema
	nonces   *api.NonceSet
	certify  func() []byte
}

// exchange is one request. Its honest answer is fakeCluster.serve.
type exchange struct {
	ctx  context.Context
	path string
	body []byte
}

func (e exchange) hasWrites() bool { return e.path == api.WritePath || e.path == api.SubmitPath }

type interceptor func(exchange) ([]byte, error)

// simulate runs test against a new cluster of four replicas.
func simulate(t *testing.T, test func(*testing.T, *fakeCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, startFakeCluster(t)) })
}

func startFakeCluster(t *testing.T) *fakeCluster {
	c := &fakeCluster{
		t: t, admin: proofjoin.GenerateKey(write.AdminAccount), voters: certificatetest.NewVoters(t, 0, 4),
		interceptors: map[string]interceptor{}, requestCounts: map[string]int{},
	}
	c.manifest = manifest.New(certificate.ClusterID{7}, c.voters.Set, []string{"http://r0", "http://r1", "http://r2", "http://r3"})
	c.restoreGenesis()
	c.produceBlock()
	var producer sync.WaitGroup
	producer.Go(func() {
		for sleep(t.Context(), blockInterval) == nil {
			if !c.isHalted.Load() {
				c.produceBlock()
			}
		}
	})
	t.Cleanup(func() {
		producer.Wait()
		for _, store := range c.stores {
			requireSuccess(t, store.Close())
		}
	})
	return c
}

// restoreGenesis makes the next block execute on the genesis state, as the restore of a backup of it does.
func (c *fakeCluster) restoreGenesis() {
	t := c.t
	c.mutex.Lock()
	defer c.mutex.Unlock()
	store, err := store.Open("store", store.Options{FS: vfs.NewMem(), CacheBytes: 16 << 20})
	requireSuccess(t, err)
	social, err := schema.Parse([]byte(socialschema.JSON))
	requireSuccess(t, err)
	stored, err := catalog.New(social)
	requireSuccess(t, err)
	genesis, account := store.NewBatch(), write.NewAdminAccount(c.admin.PublicKey()).Encode(social)
	genesis.Tree(schema.Tree, trie.Plain).Put([]byte(schema.TreeKey), stored.Encode())
	genesis.Tree(social.Accounts.Primary().Tree, social.Accounts.Primary().Kind).Put(account.Key, trie.NewValue(account.Body))
	_, err = genesis.Commit()
	requireSuccess(t, err)
	c.machine, err = state.NewMachine(store, state.Options{ClusterID: c.manifest.ClusterID})
	requireSuccess(t, err)
	c.stores = append(c.stores, store)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireClass(t *testing.T, err, class error) {
	t.Helper()
	if !errors.Is(err, class) {
		t.Fatalf("error is %v, expected class %q", err, class)
	}
}

func (c *fakeCluster) produceBlock() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	voters, next := c.voters, c.nextVoters
	if next == nil {
		next = voters
	}
	block := &fakeBlock{nonces: api.NewNonceSet(c.nonceRoots), header: certificate.Header{
		ClusterID: c.manifest.ClusterID, Epoch: voters.Set.Epoch(), Height: uint64(len(c.blocks) + 1),
		Timestamp: time.Now().Add(time.Duration(c.timestampOffset.Load())).UnixMicro(), NextSignerSetHash: next.Set.Hash(),
	}}
	if len(c.blocks) > 0 {
		block.header.Timestamp = max(block.header.Timestamp, c.blocks[len(c.blocks)-1].header.Timestamp+1)
		block.header.PreviousHash = c.blocks[len(c.blocks)-1].header.Hash()
	}
	snapshot, _, err := c.machine.Execute(block.header.Height, block.header.Timestamp, state.VerifyWrites(c.writes, write.NewVerifier(c.manifest.ClusterID[:], 0)))
	if err != nil {
		c.t.Error(err)
		return
	}
	block.snapshot, block.schema = snapshot, c.machine.GetSchema()
	block.header.StateRoot, block.header.NonceRoot = snapshot.Root(), block.nonces.Root()
	block.certify = sync.OnceValue(func() []byte { return voters.Certify(block.header).Append(nil) })
	if next != voters {
		c.transitions = append(c.transitions, certificate.NewTransition(voters.Certify(block.header), next.Set).Append(nil))
	}
	c.blocks, c.writes, c.nonceRoots, c.voters, c.nextVoters = append(c.blocks, block), nil, nil, next, nil
}

// changeVoters ends the epoch with one block, and starts the next with another.
func (c *fakeCluster) changeVoters(voterCount int) {
	c.mutex.Lock()
	c.nextVoters = certificatetest.NewVoters(c.t, c.voters.Set.Epoch()+1, voterCount)
	c.mutex.Unlock()
	c.produceBlock()
	c.produceBlock()
}

// getVoters returns the signers of the next block.
func (c *fakeCluster) getVoters() *certificatetest.Voters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.voters
}

// getBlock returns the block at height, or the newest if height is 0, or nil.
func (c *fakeCluster) getBlock(height uint64) *fakeBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if height == 0 {
		height = uint64(len(c.blocks))
	}
	if height > uint64(len(c.blocks)) {
		return nil
	}
	return c.blocks[height-1]
}

// intercept replaces the behavior of hosts, or of all of them. A nil function makes them honest.
func (c *fakeCluster) intercept(function interceptor, hosts ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(hosts) == 0 {
		hosts = []string{"r0", "r1", "r2", "r3"}
	}
	for _, host := range hosts {
		c.interceptors[host] = function
	}
}

// interceptPath is intercept for the requests to one path of all hosts.
func (c *fakeCluster) interceptPath(path string, function interceptor) {
	c.intercept(func(request exchange) ([]byte, error) {
		if request.path == path {
			return function(request)
		}
		return c.serve(request)
	})
}

// interceptWrites is interceptPath for both paths that carry writes.
func (c *fakeCluster) interceptWrites(function interceptor) {
	c.intercept(func(request exchange) ([]byte, error) {
		if request.hasWrites() {
			return function(request)
		}
		return c.serve(request)
	})
}

func (c *fakeCluster) countRequests(path string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requestCounts[path]
}

func (c *fakeCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	// As in net/http, a canceled request is not sent.
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	serve := c.interceptors[request.URL.Host]
	c.requestCounts[request.URL.Path]++
	c.mutex.Unlock()
	if serve == nil {
		serve = c.serve
	}
	body, err = serve(exchange{request.Context(), request.URL.Path, body})
	recorder := httptest.NewRecorder()
	var refusal *api.Refusal
	if errors.As(err, &refusal) {
		recorder.WriteHeader(refusal.Code.HTTPStatus())
		body = refusal.Append(nil)
	} else if err != nil {
		return nil, err
	}
	_, err = recorder.Write(body)
	return recorder.Result(), err
}

func (c *fakeCluster) serve(request exchange) ([]byte, error) {
	switch request.path {
	case api.QueryPath:
		return c.serveQuery(decode[api.QueryRequest](c.t, request.body))
	case api.WritePath:
		return c.serveWrites(request.ctx, decode[api.WriteRequest](c.t, request.body))
	case api.SubmitPath:
		c.propose(decode[api.WriteRequest](c.t, request.body).Writes)
		return []byte{api.Version}, nil
	case api.ResultsPath:
		return c.serveResults(request.ctx, decode[api.ResultsRequest](c.t, request.body))
	case api.PositionsPath:
		return provePositions(c.getBlock(0), decode[api.PositionsRequest](c.t, request.body))
	case api.NoncePath:
		return c.serveNonce(request.ctx, decode[api.NonceRequest](c.t, request.body).Nonce)
	case api.EndpointsPath:
		return nil, api.Refusef(api.BadRequest, "unknown path")
	default:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return (&api.EpochsResponse{Transitions: api.LimitTransitions(c.transitions[decode[api.EpochsRequest](c.t, request.body).Epoch:])}).Append(nil), nil
	}
}

func decode[T any, P interface {
	*T
	Decode([]byte) error
}](t *testing.T, body []byte) P {
	message := P(new(T))
	if err := message.Decode(body); err != nil {
		t.Error(err)
	}
	return message
}

func (c *fakeCluster) serveQuery(request *api.QueryRequest) ([]byte, error) {
	block := c.getBlock(request.Root.Height)
	if block == nil || block.header.Height < request.Root.MinHeight || block.header.Timestamp < request.Root.MinTimestamp {
		return nil, api.Refusef(api.Lagging, "no such root")
	}
	return proveQuery(block, request)
}

// serveAt returns the interceptor of a replica that answers every query at height, whatever it asks.
func (c *fakeCluster) serveAt(height uint64) interceptor {
	return func(request exchange) ([]byte, error) {
		if request.path != api.QueryPath {
			return c.serve(request)
		}
		return proveQuery(c.getBlock(height), decode[api.QueryRequest](c.t, request.body))
	}
}

func proveQuery(block *fakeBlock, request *api.QueryRequest) ([]byte, error) {
	return prove(block, request.Root.KnownHeight, &request.Held, func(prover trie.Reader) error {
		var schemaParts trie.PartMask
		if request.SchemaHash != block.schema.Hash {
			schemaParts = trie.AllParts
		}
		if err := prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, schemaParts); err != nil || len(request.Template) == 0 {
			return err
		}
		plan, err := query.NewPlan(block.schema, request.Template)
		if err == nil {
			var executor query.Executor
			var tierReader store.Prover
			if tierReader.Reset(block.snapshot); request.Root.AcceptsCompact {
				executor.TierReader, prover.(*store.Prover).PacksBodies = &tierReader, true
			}
			err = executor.Prove(plan, request.Arguments, request.Cursor, prover)
		}
		if err != nil {
			return api.Refusef(api.BadRequest, "the replica's own message")
		}
		return nil
	})
}

func prove(block *fakeBlock, knownHeight uint64, held *api.Fingerprints, read func(trie.Reader) error) ([]byte, error) {
	var encoder delta.Encoder
	var prover store.Prover
	prover.HeldParts = encoder.Reset(held)
	prover.Reset(block.snapshot)
	if err := read(&prover); err != nil {
		return nil, err
	}
	var response api.ProofResponse
	if knownHeight != block.header.Height {
		response.Certificate = block.certify()
	}
	prefix := response.Append(nil)
	body, err := prover.AppendProof(prefix)
	if err != nil {
		return nil, err
	}
	return encoder.Encode(body, len(prefix)), nil
}

func proveLookup(block *fakeBlock, request *api.ResultsRequest) ([]byte, error) {
	keys := make([]write.ResultKey, len(request.Keys))
	for index, key := range request.Keys {
		keys[index] = write.ResultKey(key)
	}
	return proveResults(block, request.Root.KnownHeight, keys...)
}

func proveResults(block *fakeBlock, knownHeight uint64, keys ...write.ResultKey) ([]byte, error) {
	return prove(block, knownHeight, new(api.Fingerprints), func(prover trie.Reader) error {
		_, err := write.ReadResults(prover, keys, block.header.Timestamp)
		return err
	})
}

func provePositions(block *fakeBlock, request *api.PositionsRequest) ([]byte, error) {
	return prove(block, request.Root.KnownHeight, new(api.Fingerprints), func(prover trie.Reader) error {
		if err := prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, trie.AllParts); err != nil {
			return err
		}
		_, err := write.ReadPositions(prover, request.Account)
		return err
	})
}

func getResultKeys(t *testing.T, writes [][]byte) (keys []write.ResultKey) {
	for _, data := range writes {
		signed, err := write.Parse(data)
		if err != nil {
			t.Error(err)
			return nil
		}
		keys = append(keys, signed.GetResultKey())
	}
	return keys
}

func (c *fakeCluster) propose(writes [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writes = append(c.writes, slices.Clone(writes)...)
}

func (c *fakeCluster) serveWrites(ctx context.Context, request *api.WriteRequest) ([]byte, error) {
	c.propose(request.Writes)
	if err := sleep(ctx, blockInterval+time.Millisecond); err != nil {
		return nil, err
	}
	return proveResults(c.getBlock(0), request.KnownHeight, getResultKeys(c.t, request.Writes)...)
}

func (c *fakeCluster) serveResults(ctx context.Context, request *api.ResultsRequest) ([]byte, error) {
	for end := time.Now().Add(api.WriteWaitSeconds * time.Second); request.Waits && time.Now().Before(end) && c.hasPendingResult(request.Keys); {
		if err := sleep(ctx, 10*time.Millisecond); err != nil {
			return nil, err
		}
	}
	return proveLookup(c.getBlock(0), request)
}

func (c *fakeCluster) hasPendingResult(keys [][]byte) bool {
	var prover store.Prover
	block := c.getBlock(0)
	prover.Reset(block.snapshot)
	return slices.ContainsFunc(keys, func(key []byte) bool {
		results, err := write.ReadResults(&prover, []write.ResultKey{write.ResultKey(key)}, block.header.Timestamp)
		return err == nil && results[0].Status == write.Pending
	})
}

func (c *fakeCluster) serveNonce(ctx context.Context, nonce [32]byte) ([]byte, error) {
	batch := api.NewNonceSet([][32]byte{nonce, {1}, {2}})
	c.mutex.Lock()
	c.nonceRoots = append(c.nonceRoots, batch.Root(), [32]byte{3})
	height := uint64(len(c.blocks) + 1)
	c.mutex.Unlock()
	for c.getBlock(height) == nil {
		if err := sleep(ctx, 10*time.Millisecond); err != nil {
			return nil, err
		}
	}
	block := c.getBlock(height)
	batchProof, batchErr := batch.Prove(nonce)
	blockProof, blockErr := block.nonces.Prove(batch.Root())
	return (&api.NonceResponse{Certificate: block.certify(), BlockProof: blockProof, BatchProof: batchProof}).Append(nil), errors.Join(batchErr, blockErr)
}

func (c *fakeCluster) openClient(options proofjoin.Options) *proofjoin.Client {
	options.Transport = c
	client, err := proofjoin.NewClient(c.manifest.Marshal(), options)
	requireSuccess(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

// openSession returns a session of a new client.
func (c *fakeCluster) openSession(options proofjoin.Options) *proofjoin.Session {
	return c.openClient(options).NewSession()
}

func putProfile(owner, name string) proofjoin.Operation {
	return proofjoin.Put("profiles", proofjoin.Fields{"id": owner, "owner": owner, "name": name, "bio": ""})
}

// apply writes operations as the admin, through a client of its own.
func (c *fakeCluster) apply(operations ...proofjoin.Operation) proofjoin.Receipt {
	c.t.Helper()
	receipt, err := c.openSession(proofjoin.Options{}).Write(c.t.Context(), c.admin, operations...)
	requireSuccess(c.t, err)
	return receipt
}

// readName returns the name in the profile of "ada", which is "" if there is none.
func readName(ctx context.Context, querier proofjoin.Querier) (string, proofjoin.Info, error) {
	result, err := querier.Query(ctx, proofjoin.From("profiles").Where("owner", proofjoin.Equal, proofjoin.Parameter("owner")).Build().Bind("owner", "ada"))
	if err != nil {
		return "", proofjoin.Info{}, err
	}
	defer result.Release()
	return result.Page().At(0).GetString("name"), result.Info, nil
}

func requireName(t *testing.T, querier proofjoin.Querier, expected string) proofjoin.Info {
	t.Helper()
	name, info, err := readName(t.Context(), querier)
	if err != nil || name != expected {
		t.Fatalf("name is %q and error is %v, expected %q", name, err, expected)
	}
	return info
}

func requireReadError(t *testing.T, querier proofjoin.Querier, class error) {
	t.Helper()
	_, _, err := readName(t.Context(), querier)
	requireClass(t, err, class)
}

// skewedClock is the simulated clock with offsets, in nanoseconds, that a test may change.
type skewedClock struct{ wallOffset, monotonicOffset atomic.Int64 }

func newSkewedClock(wallOffset time.Duration) *skewedClock {
	clock := new(skewedClock)
	clock.wallOffset.Store(int64(wallOffset))
	return clock
}

func (c *skewedClock) Now() time.Time { return time.Now().Add(time.Duration(c.wallOffset.Load())) }

func (c *skewedClock) Elapsed() time.Duration {
	return time.Duration(time.Now().UnixNano() + c.monotonicOffset.Load())
}
