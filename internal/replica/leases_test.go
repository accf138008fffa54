package replica

import (
	"io"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/state/statetest"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// newLeasingPipeline returns a pipeline, and a function that makes it serve a root at height.
func newLeasingPipeline(t *testing.T) (*pipeline, func(height uint64)) {
	p := newTestPipeline(t, 0)
	parsed := schematest.Parse(t, socialschema.JSON)
	p.store = statetest.NewStore(t, parsed, nil)
	signer := certificatetest.NewVoters(t, 0, 1).Set.Signers()[0]
	chain, err := checkpoint.NewChain(&membership.Roster{Genesis: membership.Configuration{Quorum: 1, Members: []membership.Member{
		{Role: membership.Voter, Identity: membership.Identity{SigningKey: signer.PublicKey, Proof: signer.Proof}},
	}}})
	requireNoError(t, err)
	p.replica.config = &config.Replica{}
	return p, func(height uint64) {
		root := newTestRoot(height, p.store.Latest())
		root.Schema, root.chain, root.position.Index = parsed, chain, 1
		p.publisher.certified = root.withCertificate(&certificate.Certificate{Header: root.Header})
		p.replica.window.publish(p.publisher.certified)
	}
}

func TestFailedSyncsAndFinishedBackupsLeaveNoLeases(t *testing.T) {
	p, publishRoot := newLeasingPipeline(t)
	publishRoot(1)
	_, err := syncSource{p.replica, 2}.RetainCheckpoint(t.Context(), 1)
	requireNoError(t, err)
	for height := uint64(1); height < 4*maxLeaseCount; height += 2 {
		_, err := syncSource{p.replica, 1}.RetainCheckpoint(t.Context(), height)
		requireNoError(t, err)
		publishRoot(height + 1)
		p.latest.Store(p.publisher.certified)
		writeBackup, err := p.replica.PrepareBackup(t.Context(), false)
		requireNoError(t, err)
		requireNoError(t, writeBackup(io.Discard))
		publishRoot(height + 2)
	}
	if count := p.checkpointer.leases.getCount(); count != 2 || p.checkpointer.leases.renewAtHeight(peerHolder(2), 1) == nil {
		t.Errorf("the replica holds %d leases, expected that of height 1 and the last one of the other peer", count)
	}
}

func TestBackupWaitsForThePipelineAfterAStateSync(t *testing.T) {
	p, publishRoot := newLeasingPipeline(t)
	publishRoot(1)
	p.latest.Store(p.publisher.certified)
	p.replica.pipeline.Store(nil)
	time.AfterFunc(100*time.Millisecond, func() { p.replica.pipeline.Store(p) })
	writeBackup, err := p.replica.PrepareBackup(t.Context(), false)
	requireNoError(t, err)
	requireNoError(t, writeBackup(io.Discard))
}

func TestFinishedExportsLeaveRoomForTheNext(t *testing.T) {
	const heightsPerSecond, boundSeconds = 1e6 / blockMicroseconds, 5
	p, publishRoot := newLeasingPipeline(t)
	// An export starts at each block until the first lease expires.
	for height := uint64(1); height <= api.LeaseSeconds*heightsPerSecond; height++ {
		publishRoot(height)
		selector := api.RootSelector{Lease: true, MinTimestamp: int64(height)*blockMicroseconds - boundSeconds*1e6}
		if _, err := p.replica.SelectRoot(&selector, Client{Address: netip.MustParseAddr("192.0.2.1")}); err != nil {
			t.Fatalf("export at height %d: %v", height, err)
		}
	}
}

func TestOneClientCannotHoldAllLeases(t *testing.T) {
	p, publishRoot := newLeasingPipeline(t)
	var height uint64
	// takeLeases returns the number of new leases that address gets.
	takeLeases := func(address string) (count int) {
		for ; ; count++ {
			height++
			publishRoot(height)
			if _, err := p.replica.SelectRoot(&api.RootSelector{Lease: true, MinHeight: height}, Client{Address: netip.MustParseAddr(address)}); err != nil {
				return count
			}
		}
	}
	if count := takeLeases("2001:db8::1") + takeLeases("2001:db8::2"); count != maxLeasesPerClient {
		t.Errorf("one network got %d leases, expected %d", count, maxLeasesPerClient)
	}
	if count := takeLeases("192.0.2.1"); count != maxClientLeaseCount-maxLeasesPerClient {
		t.Errorf("another client got %d leases, expected %d", count, maxClientLeaseCount-maxLeasesPerClient)
	}
	if p.checkpointer.leases.renewAtHeight(Client{Address: netip.MustParseAddr("2001:db8::1")}.getHolder(), height-1) != nil {
		t.Error("a client at its limit renewed the lease of another")
	}
	_, err := syncSource{p.replica, 1}.RetainCheckpoint(t.Context(), height)
	requireNoError(t, err)
}

func TestClientsCannotTakeTheLeasesOfAdmins(t *testing.T) {
	p, publishRoot := newLeasingPipeline(t)
	var height uint64
	takeLease := func(host byte, isAdmin bool) error {
		height++
		publishRoot(height)
		_, err := p.replica.SelectRoot(&api.RootSelector{Lease: true, MinHeight: height}, Client{netip.AddrFrom4([4]byte{192, 0, 2, host}), isAdmin})
		return err
	}
	requireRefusal := func(err error, expectedText string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("the error is %v, expected %q", err, expectedText)
		}
	}
	for index := range byte(maxClientLeaseCount) {
		requireNoError(t, takeLease(1+index%2, false))
	}
	requireRefusal(takeLease(3, false), "export --key")
	for range maxAdminLeaseCount {
		requireNoError(t, takeLease(1, true))
	}
	if p.checkpointer.leases.renewAtHeight(Client{Address: netip.MustParseAddr("192.0.2.3")}.getHolder(), height) != nil {
		t.Error("a client renewed an admin's lease beyond the limit of the clients")
	}
	requireRefusal(takeLease(1, true), "admins hold")
	_, err := syncSource{p.replica, 1}.RetainCheckpoint(t.Context(), height)
	requireNoError(t, err)
}

// valueCount values of valueBytes are the state of newRewritingLeaser.
const valueCount, valueBytes = 20, 100_000

// fixedSpaceFS always reports freeBytes.
type fixedSpaceFS struct {
	vfs.FS
	freeBytes uint64
}

func (f fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 50, AvailBytes: f.freeBytes}, nil
}

// newRewritingLeaser returns a function that returns the height of a new lease, after a commit that replaces changedCount values.
func newRewritingLeaser(t *testing.T, freeBytes uint64) (*leaseTable, func(holder Client, changedCount int) uint64) {
	p, publishRoot := newLeasingPipeline(t)
	var err error
	p.store, err = store.Open("store", store.Options{FS: fixedSpaceFS{vfs.NewMem(), freeBytes}, CacheBytes: 1 << 20, SegmentBytes: valueBytes})
	requireNoError(t, err)
	random := rand.NewChaCha8([32]byte{})
	var height uint64
	return &p.checkpointer.leases, func(holder Client, changedCount int) uint64 {
		batch, value := p.store.NewBatch(), make([]byte, valueBytes)
		for index := range changedCount {
			_, _ = random.Read(value)
			batch.Tree("values", trie.Plain).Put([]byte{byte(index)}, trie.NewValue(value))
		}
		snapshot, err := batch.Commit()
		requireNoError(t, err)
		p.store.ExpireBefore(snapshot)
		height++
		publishRoot(height)
		_, err = p.replica.SelectRoot(&api.RootSelector{Lease: true, MinHeight: height}, holder)
		requireNoError(t, err)
		return height
	}
}

// TestLeaseOfAnotherClientEndsOneOnlyOnAFullDisk rewrites the whole state under the leases of two addresses.
func TestLeaseOfAnotherClientEndsOneOnlyOnAFullDisk(t *testing.T) {
	for freeBytes, expected := range map[uint64]bool{10 * valueCount * valueBytes: true, valueCount * valueBytes: false} {
		leases, takeLease := newRewritingLeaser(t, freeBytes)
		first, second := Client{Address: netip.MustParseAddr("192.0.2.1")}, Client{Address: netip.MustParseAddr("192.0.2.2")}
		firstHeight := takeLease(first, valueCount)
		secondHeight := takeLease(second, valueCount)
		for range 12 {
			takeLease(Client{IsAdmin: true}, valueCount)
		}
		if remains := leases.renewAtHeight(first.getHolder(), firstHeight) != nil; remains != expected || leases.renewAtHeight(second.getHolder(), secondHeight) == nil {
			t.Errorf("with %d bytes free, the first lease remains: %v, expected %v, and the second in any case", freeBytes, remains, expected)
		}
	}
}

// TestStaggeredLeasesOfClientsRetainOneState rewrites a quarter of the state between two leases of one client, and later all of it.
func TestStaggeredLeasesOfClientsRetainOneState(t *testing.T) {
	leases, takeLease := newRewritingLeaser(t, 1<<40)
	admin, client, other := Client{IsAdmin: true}, Client{Address: netip.MustParseAddr("192.0.2.1")}, Client{Address: netip.MustParseAddr("192.0.2.2")}
	adminHeight := takeLease(admin, valueCount)
	otherHeight := takeLease(other, 0)
	for range 10 {
		takeLease(client, valueCount/4)
	}
	if leases.renewAtHeight(other.getHolder(), otherHeight) == nil {
		t.Error("the leases of one client ended the only one of another")
	}
	var height uint64
	for range 12 {
		height = takeLease(client, valueCount)
	}
	if count := leases.getCount(); count > 4 || leases.renewAtHeight(admin.getHolder(), adminHeight) == nil ||
		leases.renewAtHeight(other.getHolder(), otherHeight) == nil || leases.renewAtHeight(client.getHolder(), height) == nil {
		t.Errorf("%d leases remain, expected the admin's, the other address's, the client's newest, and at most one more", count)
	}
}
