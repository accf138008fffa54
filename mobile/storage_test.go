package mobile_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/client/storage"
	"github.com/proofjoin/proofjoin/mobile"
)

// Close waits for a change in progress only if both take the same lock.
func TestSessionChangesAndClosesADirectoryUnderItsLock(t *testing.T) {
	f, backend := startFixture(t), must(mobile.OpenDirectoryStorage(t.TempDir()))
	directory, _ := reflect.TypeAssert[*proofjoin.DirectoryStorage](reflect.ValueOf(backend).Field(0))
	requireBlocking := func(name string, function func()) {
		done := make(chan struct{})
		_ = storage.GetLocks(directory).RunLocked(func() error {
			go func() {
				defer close(done)
				function()
			}()
			select {
			case <-done:
				t.Errorf("%s has returned, expected it to wait for the directory's lock", name)
			case <-time.After(300 * time.Millisecond):
			}
			return nil
		})
		<-done
	}
	var session *mobile.Session
	requireBlocking("Open", func() { session = must(mobile.Open(f.clusterJSON, "{}", backend, nil)) })
	requireBlocking("Close", session.Close)
}
