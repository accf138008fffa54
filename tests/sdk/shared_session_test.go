package sdk

import (
	"bytes"
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// memoryFile stands for the file of a shared session.
type memoryFile struct {
	mutex   sync.Mutex
	content []byte
}

func (f *memoryFile) update(merge func([]byte) ([]byte, error)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	merged, err := merge(f.content)
	if err == nil {
		f.content = merged
	}
	return err
}

func (c *fakeCluster) openSharedSession(file *memoryFile) *proofjoin.Session {
	return c.openClient(proofjoin.Options{}).NewSharedSession(file.update)
}

func TestRunningSharedSessionReadsTheWriteOfAnotherProcess(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		var file memoryFile
		reader := cluster.openSharedSession(&file)
		requireName(t, reader, "")
		cluster.replayNewest()
		_, err := cluster.openSharedSession(&file).Write(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireSuccess(t, err)
		requireReadError(t, reader, proofjoin.ErrStaleRoot)
	})
}

func TestSharedSessionKeepsAWriteUntilAnyProcessResolvesIt(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		var file memoryFile
		reader, writer, resolver := cluster.openSharedSession(&file), cluster.openSharedSession(&file), cluster.openSharedSession(&file)
		requireName(t, reader, "")
		cluster.interceptPath(api.WritePath, hang)
		pending, err := writer.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireSuccess(t, err)
		requireWriteCount := func(expected int) {
			t.Helper()
			for index, session := range []*proofjoin.Session{reader, writer, resolver, cluster.openSharedSession(&file)} {
				if requireSuccess(t, session.SyncShared()); len(session.ListUnresolved()) != expected {
					t.Errorf("process %d has %d unresolved writes, expected %d", index, len(session.ListUnresolved()), expected)
				}
			}
		}
		requireWriteCount(1)
		_, err = resolver.Resolve(t.Context(), pending.ID())
		requireClass(t, err, proofjoin.ErrWriteRejected)
		requireWriteCount(0)
	})
}

func TestSharedSessionKeepsTheLaterSignerSet(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		var file memoryFile
		earlier := cluster.openSharedSession(&file)
		requireName(t, earlier, "")
		cluster.changeVoters(6)
		requireName(t, cluster.openSharedSession(&file), "")
		requireSuccess(t, earlier.SyncShared())
		cluster.interceptPath(api.EpochsPath, hang)
		requireName(t, cluster.openSharedSession(&file), "")
	})
}

func TestWriteThatCannotBeSavedIsNotSent(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		errFull := errors.New("disk full")
		session := cluster.openClient(proofjoin.Options{}).NewSharedSession(func(merge func([]byte) ([]byte, error)) error {
			merged, err := merge(nil)
			if bytes.Contains(merged, []byte("unresolved_writes")) {
				return errFull
			}
			return err
		})
		_, err := session.Write(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireClass(t, err, errFull)
		cluster.requireNoWriteRequest(0)
	})
}

func TestAnswerInTransitIsNotBelowTheReceiptOfAnotherProcess(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		var file memoryFile
		writer := cluster.openSharedSession(&file)
		requireName(t, writer, "")
		reader := cluster.openClient(proofjoin.Options{Endpoints: []string{"http://slow"}}).NewSharedSession(file.update)
		requireName(t, reader, "")
		cluster.intercept(func(request exchange) ([]byte, error) {
			body, err := cluster.serve(request)
			return body, cmp.Or(err, sleep(request.ctx, time.Second))
		}, "slow")
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() {
			if _, err := writer.Write(t.Context(), cluster.admin, putProfile("ada", "Ada")); err != nil {
				t.Error(err)
			}
		})
		requireName(t, reader, "Ada")
	})
}

func TestReceiptWhoseHeightCannotBeSavedIsNotDelivered(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		var file memoryFile
		var isLocked atomic.Bool
		errLocked := errors.New("lock timeout")
		session := cluster.openClient(proofjoin.Options{}).NewSharedSession(func(merge func([]byte) ([]byte, error)) error {
			if isLocked.Load() {
				return errLocked
			}
			return file.update(merge)
		})
		pending, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireSuccess(t, err)
		isLocked.Store(true)
		_, err = pending.Wait(t.Context())
		requireClass(t, err, proofjoin.ErrUnknownOutcome)
		requireClass(t, err, errLocked)
		isLocked.Store(false)
		receipt, err := session.Resolve(t.Context(), pending.ID())
		requireSuccess(t, err)
		other := cluster.openSharedSession(&file)
		if requireSuccess(t, other.SyncShared()); other.Height() < receipt.Height {
			t.Errorf("the saved height is %d, expected at least %d", other.Height(), receipt.Height)
		}
	})
}
