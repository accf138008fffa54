package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/proofjoin/proofjoin/internal/replication/consensus/raftlog"
	"github.com/proofjoin/proofjoin/internal/replication/election"
	"github.com/proofjoin/proofjoin/internal/replication/relay"
)

const testDirectory = "/raft"

// testCluster runs Nodes in a synctest bubble, with an instant network.
type testCluster struct {
	t            *testing.T
	genesis      Position
	replicas     [4]testReplica
	payloadCount atomic.Int64
}

type testReplica struct {
	files      *vfs.MemFS
	isDiskFull atomic.Bool
	syncDelay  atomic.Int64
	// unreadableSuffix, unless nil, selects the files whose reads fail by the end of their paths.
	unreadableSuffix atomic.Pointer[string]
	node             atomic.Pointer[Node]
	// reported is the argument of the last call of Config.OnStatus.
	reported atomic.Pointer[Status]
	pacer    testPacer
	// stop ends the Node and returns the result of Run.
	stop func() error
}

// testPacer has room unless isFull.
type testPacer struct{ isFull atomic.Bool }

func (p *testPacer) HasRoom() bool { return !p.isFull.Load() }

func (*testPacer) GetCertificateWait() time.Duration { return 0 }

func (*testPacer) HasBacklog() bool { return false }

func (*testPacer) AddProposal(int64) {}

func (replica *testReplica) getFileSystem() vfs.FS {
	return errorfs.Wrap(replica.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && replica.isDiskFull.Load() {
			return syscall.ENOSPC
		}
		if operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(replica.syncDelay.Load()))
		}
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if suffix := replica.unreadableSuffix.Load(); isRead && suffix != nil && strings.HasSuffix(operation.Path, *suffix) {
			return syscall.EIO
		}
		return nil
	}))
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runClusterTest(t *testing.T, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		genesis, err := NewGenesisPosition(Genesis{Voters: []uint32{0, 1, 2, 3}, Height: 100, Timestamp: time.Now().UnixMicro()})
		requireNoError(t, err)
		c := &testCluster{t: t, genesis: genesis}
		for index := range uint32(len(c.replicas)) {
			c.replicas[index].files = vfs.NewMem()
			log, err := raftlog.Open(c.replicas[index].files, testDirectory)
			requireNoError(t, err)
			requireNoError(t, errors.Join(BootstrapLog(log, genesis), log.Close()))
			c.startNode(index, genesis)
		}
		test(c)
	})
}

func (c *testCluster) startNode(index uint32, checkpoint Position) *Node {
	replica := &c.replicas[index]
	replica.reported.Store(&Status{})
	node, err := Open(Config{
		Directory: testDirectory, Self: index, Checkpoint: checkpoint, Retention: time.Second, Logger: slog.New(slog.DiscardHandler),
		FileSystem: replica.getFileSystem(), OnStatus: func(status Status) { replica.reported.Store(&status) },
		Pacer: &replica.pacer,
		BuildPayload: func(targetBytes int) []byte {
			if targetBytes == 0 {
				return nil
			}
			return fmt.Appendf(nil, "payload %d;", c.payloadCount.Add(1))
		},
		Send: func(messages ...relay.Message) {
			for _, message := range messages {
				if receiver := c.replicas[message.To].node.Load(); receiver != nil {
					receiver.Receive(message)
				}
			}
		},
	})
	requireNoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx) }()
	stop := sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	replica.stop = stop
	replica.node.Store(node)
	c.t.Cleanup(func() { _ = stop() })
	return node
}

func (c *testCluster) getNode(index uint32) *Node {
	return c.replicas[index].node.Load()
}

func (c *testCluster) readBlock(index uint32) (Block, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return c.getNode(index).NextBlock(ctx)
}

// executeBlocks reads count blocks on replica 0.
func (c *testCluster) executeBlocks(count int) (blocks []Block) {
	c.t.Helper()
	for range count {
		block, err := c.readBlock(0)
		requireNoError(c.t, err)
		blocks = append(blocks, block)
	}
	return blocks
}

func (c *testCluster) requireBlocks(index uint32, expected []Block) {
	c.t.Helper()
	for _, block := range expected {
		actual, err := c.readBlock(index)
		requireNoError(c.t, err)
		if actual.Height != block.Height || actual.Timestamp != block.Timestamp || !bytes.Equal(actual.Payload, block.Payload) {
			c.t.Fatalf("replica %d read %+v, expected %+v", index, actual, block)
		}
	}
}

func (c *testCluster) requireIncarnation(index, expected uint32) {
	c.t.Helper()
	time.Sleep(4 * time.Second)
	if status := c.getNode(index).GetStatus(); status.Phase != PhaseActive || status.Incarnation != expected {
		c.t.Fatalf("replica %d has status %+v, expected active with incarnation %d", index, status, expected)
	}
}

func (c *testCluster) requireHeight(index uint32, height uint64) {
	c.t.Helper()
	for deadline := time.Now().Add(5 * time.Second); c.getNode(index).GetStatus().Height < height; time.Sleep(TickInterval) {
		if time.Now().After(deadline) {
			c.t.Fatalf("replica %d has status %+v, expected height %d", index, c.getNode(index).GetStatus(), height)
		}
	}
}

func (c *testCluster) compactLogs(blocks []Block) {
	for _, block := range blocks {
		for index := range uint32(len(c.replicas)) {
			c.getNode(index).ReportCheckpoint(block.Position)
		}
		synctest.Wait()
	}
}

func TestReplicasReadTheSameBlocksAcrossRestarts(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		blocks := c.executeBlocks(20)
		for index, block := range blocks[1:] {
			if block.Height != c.genesis.Height+uint64(index)+2 || block.Timestamp <= blocks[index].Timestamp || block.Payload == nil {
				t.Fatalf("block %+v does not follow %+v", block, blocks[index])
			}
		}
		c.requireBlocks(1, blocks)
		for index := range uint32(len(c.replicas)) {
			requireNoError(t, c.replicas[index].stop())
		}
		for index := range uint32(len(c.replicas)) {
			c.startNode(index, blocks[9].Position)
		}
		c.requireBlocks(2, blocks[10:])
		c.requireBlocks(3, c.executeBlocks(40))
		c.requireIncarnation(3, 1)
	})
}

// flow.TestWindowClosesWithoutCertificates shows that a replica's Pacer has no room while certificates lag.
func TestLeaderProposesEmptyBlocksWhileThePacerHasNoRoom(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		for index := range uint32(len(c.replicas)) {
			go func() {
				for err := error(nil); err == nil; {
					_, err = c.readBlock(index)
				}
			}()
		}
		for _, expectsPayloads := range []bool{true, false, true} {
			for index := range c.replicas {
				c.replicas[index].pacer.isFull.Store(!expectsPayloads)
			}
			time.Sleep(3 * time.Second)
			payloadCount, height := c.payloadCount.Load(), c.getNode(0).GetStatus().Height
			time.Sleep(10 * time.Second)
			count, blockCount := c.payloadCount.Load()-payloadCount, c.getNode(0).GetStatus().Height-height
			if (count > 0) != expectsPayloads || blockCount < 30 {
				t.Fatalf("leader built %d payloads in %d blocks, expected at least 30 blocks and payloads: %t", count, blockCount, expectsPayloads)
			}
		}
	})
}

func TestLeadershipMovesToTheOnlyReplicaThatExecutes(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		time.Sleep(2 * time.Second)
		executing := (c.getNode(0).GetStatus().Leader + 1) % 4
		for c.getNode(executing).GetStatus().Leader != executing {
			block, err := c.readBlock(executing)
			requireNoError(t, err)
			if block.Height > c.genesis.Height+300 {
				t.Fatalf("replica %d does not lead at height %d", executing, block.Height)
			}
		}
	})
}

func TestEmptyDiskNeedsStateSyncAndRejoins(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		blocks := c.executeBlocks(40)
		requireNoError(t, c.replicas[3].stop())
		c.getNode(1).HoldLog(blocks[5].Position)
		c.compactLogs(blocks)
		c.replicas[3].files = vfs.NewMem()
		node := c.startNode(3, Position{})
		if _, err := c.readBlock(3); !errors.Is(err, ErrStateSyncRequired) {
			t.Fatalf("error is %v, expected ErrStateSyncRequired", err)
		}
		node.Restore(blocks[2].Position, 1)
		if _, err := c.readBlock(3); !errors.Is(err, ErrStateSyncRequired) {
			t.Fatalf("error after a position that no peer retains is %v, expected ErrStateSyncRequired", err)
		}
		node.Restore(blocks[5].Position, 1)
		c.requireBlocks(3, blocks[6:])
		c.requireIncarnation(3, 2)
		// The new id is needed for a majority.
		requireNoError(t, c.replicas[2].stop())
		c.requireBlocks(3, c.executeBlocks(100))
	})
}

func TestCorruptLogRejoinsFromItsCheckpoint(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		blocks := c.executeBlocks(20)
		replica := &c.replicas[3]
		requireNoError(t, replica.stop())
		names, err := replica.files.List(testDirectory)
		requireNoError(t, err)
		for _, name := range names {
			file, err := replica.files.OpenReadWrite(testDirectory+"/"+name, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 0)
			requireNoError(t, errors.Join(err, file.Close()))
		}
		c.startNode(3, blocks[4].Position)
		c.requireBlocks(3, blocks[5:])
		c.requireIncarnation(3, 2)
		time.Sleep(damagedLogProbeInterval)
		synctest.Wait()
		requireNoDamagedLog(t, replica.files)
	})
}

// The replica that lags needs entries that two of its three peers cannot read.
func TestDamageBeforeTheCheckpointCostsOnlyAnotherFetch(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		blocks := c.executeBlocks(5)
		c.requireHeight(3, blocks[4].Height)
		requireNoError(t, c.replicas[3].stop())
		blocks = append(blocks, c.executeBlocks(60)...)
		checkpoint := blocks[len(blocks)-1].Position
		for _, index := range []uint32{1, 2} {
			c.requireHeight(index, checkpoint.Height)
			c.getNode(index).HoldLog(c.genesis)
			c.getNode(index).ReportCheckpoint(checkpoint)
			synctest.Wait()
			requireNoError(t, c.replicas[index].stop())
			c.replicas[index].unreadableSuffix.Store(new("3.raft"))
			c.startNode(index, checkpoint)
			if _, err := c.getNode(index).FindPosition(blocks[9].Height); err == nil {
				t.Fatalf("replica %d has read a block of the unreadable segment", index)
			}
		}
		c.startNode(3, blocks[4].Position)
		c.requireBlocks(3, blocks[5:])
		for index := range uint32(len(c.replicas)) {
			c.requireIncarnation(index, 1)
			requireNoError(t, c.replicas[index].stop())
		}
	})
}

// A replica without a state accepts a peer's only if it finds that position in its own log.
func TestReplicaWithoutAStateFindsAPositionAfterOldDamage(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		blocks := c.executeBlocks(65)
		checkpoint := blocks[len(blocks)-1].Position
		c.requireHeight(1, checkpoint.Height)
		c.getNode(1).HoldLog(c.genesis)
		c.getNode(1).ReportCheckpoint(checkpoint)
		synctest.Wait()
		offered := c.executeBlocks(5)[2].Position
		requireNoError(t, c.replicas[1].stop())
		c.replicas[1].unreadableSuffix.Store(new("3.raft"))
		node := c.startNode(1, Position{})
		c.requireHeight(1, offered.Height)
		if _, err := node.FindPosition(blocks[9].Height); err == nil {
			t.Fatal("the replica has read a block of the unreadable segment")
		}
		if found, err := node.FindPosition(offered.Height); err != nil || found.Index != offered.Index {
			t.Errorf("height %d has index %d and the error %v, expected index %d", offered.Height, found.Index, err, offered.Index)
		}
	})
}

func TestLogsOfAllReplicasReturnAfterAReadOutage(t *testing.T) {
	for _, suffix := range []string{".raft", "/end"} {
		runClusterTest(t, func(c *testCluster) {
			blocks := c.executeBlocks(20)
			for index := range c.replicas {
				requireNoError(t, c.replicas[index].stop())
				c.replicas[index].unreadableSuffix.Store(&suffix)
			}
			// The second start finds the replacement unreadable too. An unreadable end file fails each start.
			for range 2 {
				for index := range uint32(len(c.replicas)) {
					if log, err := OpenLog(c.replicas[index].getFileSystem(), testDirectory, slog.New(slog.DiscardHandler)); err == nil {
						requireNoError(t, log.Close())
					}
				}
			}
			for index := range uint32(len(c.replicas)) {
				c.replicas[index].unreadableSuffix.Store(new("3.raft")) // Only the first log has that segment.
				c.startNode(index, blocks[4].Position)
			}
			for index := range c.replicas {
				c.replicas[index].unreadableSuffix.Store(nil)
			}
			time.Sleep(20 * time.Second)
			for index := range uint32(len(c.replicas)) {
				if err := c.replicas[index].stop(); !errors.Is(err, errLogIsReadable) {
					t.Fatalf("replica %d stopped with %v, expected errLogIsReadable", index, err)
				}
				c.startNode(index, blocks[4].Position)
			}
			c.requireBlocks(3, blocks[5:])
			c.requireIncarnation(3, 1)
		})
	}
}

func TestUnreadableLogIsDeletedOnceTheReplicaHasANewID(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		blocks, replica := c.executeBlocks(20), &c.replicas[3]
		requireNoError(t, replica.stop())
		replica.unreadableSuffix.Store(new("3.raft"))
		c.startNode(3, blocks[4].Position)
		c.requireBlocks(3, blocks[5:])
		c.requireIncarnation(3, 2)
		time.Sleep(20 * time.Second)
		requireNoDamagedLog(t, replica.files)
	})
}

func requireNoDamagedLog(t *testing.T, files vfs.FS) {
	t.Helper()
	if versions, err := GetLogDirectory(files, testDirectory).ListVersions(); err != nil || versions.HasOriginal || !versions.HasReplacement {
		t.Errorf("the log has the versions %+v with error %v, expected only the replacement", versions, err)
	}
}

func TestOldDiskCatchesUpUnderItsID(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		blocks := c.executeBlocks(10)
		follower := 1 + c.getNode(0).GetStatus().Leader%3
		backup := vfs.NewMem()
		synctest.Wait()
		_, err := vfs.Clone(c.replicas[follower].files, backup, testDirectory, testDirectory)
		requireNoError(t, err)
		blocks = append(blocks, c.executeBlocks(5)...)
		requireNoError(t, c.replicas[follower].stop())
		c.replicas[follower].files = backup
		c.startNode(follower, c.genesis)
		c.requireBlocks(follower, blocks)
		c.requireIncarnation(follower, 1)
	})
}

func TestFullDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		blocks := c.executeBlocks(10)
		c.replicas[3].isDiskFull.Store(true)
		blocks = append(blocks, c.executeBlocks(20)...)
		if err := c.replicas[3].stop(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Run returned %v, expected ENOSPC", err)
		}
		c.replicas[3].isDiskFull.Store(false)
		c.startNode(3, c.genesis)
		c.requireBlocks(3, blocks)
		c.requireIncarnation(3, 1)
	})
}

func TestChangeIsDeliveredOnce(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		change := Change{Sequence: 1, Replica: 3, Role: RoleNone}
		for index := range uint32(len(c.replicas)) {
			c.getNode(index).ProposeChange(change)
		}
		var changes []Change
		for _, block := range c.executeBlocks(40) {
			if block.Change != nil {
				changes = append(changes, *block.Change)
			}
		}
		if len(changes) != 1 || changes[0] != change {
			t.Errorf("delivered changes are %v, expected %v", changes, change)
		}
		time.Sleep(4 * time.Second)
		if phase := c.getNode(3).GetStatus().Phase; phase != PhaseRemoved {
			t.Errorf("removed replica has phase %s", phase)
		}
	})
}

func TestBlockIsDeliveredOnlyAfterItsConfigurationIsDurable(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		c.executeBlocks(10)
		c.replicas[0].syncDelay.Store(int64(50 * time.Millisecond))
		for index := range uint32(len(c.replicas)) {
			c.getNode(index).ProposeChange(Change{Sequence: 1, Replica: 3, Role: RoleNone})
		}
		for range 100 {
			if block := c.executeBlocks(1)[0]; block.Change != nil {
				if commit := c.getNode(0).log.GetState().Commit; commit < block.Index {
					t.Errorf("the stored commit index is %d, expected at least %d", commit, block.Index)
				}
				return
			}
		}
		t.Error("no block carries the change")
	})
}

// A removed voter signs the last header of its epoch only once it has been told its phase, which never changes again.
func TestRestartedNodeReportsThatItIsRemoved(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		for index := range uint32(len(c.replicas)) {
			c.getNode(index).ProposeChange(Change{Sequence: 1, Replica: 3, Role: RoleNone})
		}
		c.executeBlocks(40)
		time.Sleep(4 * time.Second)
		requireNoError(t, c.replicas[3].stop())
		c.startNode(3, c.genesis)
		time.Sleep(time.Second)
		if phase := c.replicas[3].reported.Load().Phase; phase != PhaseRemoved {
			t.Errorf("the reported phase is %q, expected %q", phase, PhaseRemoved)
		}
	})
}

func TestRetiringLeaderHandsOverWithoutATimeout(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		c.executeBlocks(10)
		leader, start := c.getNode(0).GetStatus().Leader, time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), election.Timeout)
		defer cancel()
		c.getNode(leader).Retire(ctx)
		if status := c.getNode(leader).GetStatus(); !status.HasLeader || status.Leader == leader || time.Since(start) > 5*TickInterval {
			t.Errorf("status after %v is %+v, expected a leader other than %d", time.Since(start), status, leader)
		}
	})
}

func TestCompactionErasesPayloadsFromDisk(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		erased, files := c.executeBlocks(5)[4], c.replicas[1].files
		for range 4 {
			c.compactLogs(c.executeBlocks(5)[4:])
		}
		kept := c.executeBlocks(1)[0]
		synctest.Wait() // Replica 1 need not be in the majority that committed it.
		requireNoError(t, c.replicas[1].stop())
		names, err := files.List(testDirectory)
		requireNoError(t, err)
		var content bytes.Buffer
		for _, name := range names {
			file, err := files.Open(testDirectory + "/" + name)
			requireNoError(t, err)
			_, err = content.ReadFrom(file)
			requireNoError(t, errors.Join(err, file.Close()))
		}
		if bytes.Contains(content.Bytes(), erased.Payload) || !bytes.Contains(content.Bytes(), kept.Payload) {
			t.Errorf("log files hold %q, expected %q but not %q", content.Bytes(), kept.Payload, erased.Payload)
		}
	})
}

func TestRestartsWithinTheRetentionDoNotPreventCompaction(t *testing.T) {
	runClusterTest(t, func(c *testCluster) {
		// Each process lives for half of the retention, and its only checkpoint is written after it has stopped.
		var checkpoint Position
		for range 8 {
			checkpoint = c.executeBlocks(5)[4].Position
			c.requireHeight(1, checkpoint.Height)
			requireNoError(t, c.replicas[1].stop())
			c.startNode(1, checkpoint)
		}
		synctest.Wait()
		base, err := DecodePosition(c.getNode(1).log.GetBase().Data)
		requireNoError(t, err)
		if kept := time.Duration(checkpoint.Timestamp-base.Timestamp) * time.Microsecond; base.Index == c.genesis.Index || kept < time.Second || kept > 2*time.Second {
			t.Errorf("the log starts after index %d, %v before the checkpoint, expected a compaction that keeps 1s to 2s", base.Index, kept)
		}
	})
}

func TestBootstrapRefusesAnExistingLog(t *testing.T) {
	genesis, err := NewGenesisPosition(Genesis{Voters: []uint32{0}})
	requireNoError(t, err)
	directory := t.TempDir()
	requireNoError(t, Bootstrap(directory, genesis))
	if Bootstrap(directory, genesis) == nil {
		t.Error("the second Bootstrap succeeded")
	}
}
