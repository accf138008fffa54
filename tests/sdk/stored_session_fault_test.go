package sdk

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
)

// hookedStorage calls beforeSave at the start of each Save, and fails with its error.
type hookedStorage struct {
	*memoryStorage
	beforeSave func(name string) error
}

func (s *hookedStorage) Save(name string, data []byte) error {
	if err := s.beforeSave(name); err != nil {
		return err
	}
	return s.memoryStorage.Save(name, data)
}

func TestPagesThatFillTheStorageAreDeletedForOtherRecords(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		memory := newMemoryStorage()
		session := cluster.startApp(&hookedStorage{memory, func(string) error {
			if page, _ := memory.Load("page-0"); page != nil {
				return errDiskFull
			}
			return nil
		}}, proofjoin.Options{})
		requireName(t, session, "")
		outbox := getOutbox(t, session)
		enqueue(t, outbox, "a", putProfile("ada", "Ada"))
		requireName(t, session, "")
		requireOutcomes(t, outbox, cluster.admin, "a  0")
		requireName(t, session, "Ada")
	})
}

func TestOutboxThatFillsTheStorageCanBeDeleted(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		storage := &hookedStorage{newMemoryStorage(), func(string) error { return nil }}
		outbox := getOutbox(t, cluster.startApp(storage, proofjoin.Options{}))
		enqueue(t, outbox, "a", putProfile("ada", "Ada"))
		enqueue(t, outbox, "b", putProfile("ada", "Ida"))
		fullCount := len(storage.values)
		storage.beforeSave = func(string) error {
			if len(storage.values) >= fullCount {
				return errDiskFull
			}
			return nil
		}
		requireSuccess(t, outbox.Delete(t.Context()))
		requirePending(t, outbox)
	})
}

func TestDirectoryStorageLeavesNoTemporaryFile(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	storage, err := proofjoin.OpenDirectoryStorage(directory)
	requireSuccess(t, err)
	defer storage.Close()
	requireSuccess(t, os.Symlink("/dev/full", filepath.Join(directory, "failed.tmp")))
	if err := storage.Save("failed", []byte("data")); err == nil {
		t.Error("Save succeeded, expected a full disk")
	}
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "killed.tmp"), []byte("data"), 0o600))
	requireSuccess(t, storage.Delete("killed"))
	if paths, err := filepath.Glob(filepath.Join(directory, "*.tmp")); err != nil || len(paths) > 0 {
		t.Errorf("the temporary files are %q with error %v, expected none", paths, err)
	}
}

// Not in simulated time, which stands still while a goroutine waits for the storage's mutex.
func TestAnswerIsNotDeliveredBelowAReceiptThatOvertookItsSaving(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t)
	storage := &hookedStorage{newMemoryStorage(), func(string) error { return nil }}
	session := cluster.startApp(storage, proofjoin.Options{Timeout: time.Minute, MaxAge: time.Minute})
	isSaving := make(chan struct{})
	cluster.interceptWrites(func(request exchange) ([]byte, error) {
		<-isSaving
		return cluster.serve(request)
	})
	waitForReceipt := sync.OnceFunc(func() {
		height := session.Height()
		for close(isSaving); session.Height() == height; {
			time.Sleep(10 * time.Millisecond)
		}
	})
	storage.beforeSave = func(name string) error {
		if strings.HasPrefix(name, "page-") {
			waitForReceipt()
		}
		return nil
	}
	pending, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
	requireSuccess(t, err)
	requireName(t, session, "Ada")
	requireName(t, session.Cached(time.Hour), "Ada")
	_, err = pending.Wait(t.Context())
	requireSuccess(t, err)
}

func TestWriteWhoseCallerGaveUpStaysUnresolvedUntilACallReturnsItsOutcome(t *testing.T) {
	for _, isResolved := range []bool{false, true} {
		t.Run(fmt.Sprint("resolved by id: ", isResolved), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				storage := newMemoryStorage()
				session := cluster.startApp(storage, proofjoin.Options{})
				pending, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
				requireSuccess(t, err)
				canceled, cancel := context.WithCancel(t.Context())
				cancel()
				_, err = pending.Wait(canceled)
				requireClass(t, err, proofjoin.ErrUnknownOutcome)
				time.Sleep(time.Second)
				requireName(t, session, "Ada")
				for _, current := range []*proofjoin.Session{session, cluster.startApp(storage.clone(), proofjoin.Options{})} {
					if ids := current.ListUnresolved(); !slices.Equal(ids, []proofjoin.WriteID{pending.ID()}) {
						t.Errorf("the unresolved writes are %v, expected %v", ids, pending.ID())
					}
				}
				if isResolved {
					_, err = session.Resolve(t.Context(), pending.ID())
				} else {
					_, err = pending.Wait(t.Context())
				}
				if ids := cluster.startApp(storage, proofjoin.Options{}).ListUnresolved(); err != nil || len(ids) > 0 {
					t.Errorf("the unresolved writes are %v after error %v, expected neither", ids, err)
				}
			})
		})
	}
}

func TestAppliedWriteStaysUnresolvedUntilACallReturnsItsOutcome(t *testing.T) {
	for _, trigger := range []string{"no Wait", "a failed save", "a failed save that takes effect"} {
		t.Run(trigger, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				storage := &failingStorage{memoryStorage: newMemoryStorage(), takesEffect: trigger == "a failed save that takes effect"}
				session := cluster.startApp(storage, proofjoin.Options{})
				pending, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
				requireSuccess(t, err)
				if trigger != "no Wait" {
					storage.isFailing.Store(true)
					_, err = pending.Wait(t.Context())
					requireClass(t, err, proofjoin.ErrUnknownOutcome)
					storage.isFailing.Store(false)
				}
				time.Sleep(time.Second)
				requireName(t, session, "Ada")
				if ids := cluster.startApp(storage.clone(), proofjoin.Options{}).ListUnresolved(); !slices.Equal(ids, []proofjoin.WriteID{pending.ID()}) {
					t.Errorf("the unresolved writes are %v, expected %v", ids, pending.ID())
				}
				_, err = pending.Wait(t.Context())
				if ids := cluster.startApp(storage, proofjoin.Options{}).ListUnresolved(); err != nil || len(ids) > 0 {
					t.Errorf("the unresolved writes are %v after error %v, expected neither", ids, err)
				}
			})
		})
	}
}

// The bound keeps a stored session fast, and breaks the rule that every write without a returned outcome is listed.
func TestKnownIssueSessionListsOnlyTheLastWritesThatHadNoWait(t *testing.T) {
	const writeCount, maxUnawaitedCount = 200, 64
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		storage := newMemoryStorage()
		session := cluster.startApp(storage, proofjoin.Options{})
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		var pendingWrites []*proofjoin.PendingWrite
		var expected []proofjoin.WriteID
		for index := range writeCount {
			pending, err := session.Submit(t.Context(), cluster.admin, putProfile(fmt.Sprint(index), ""))
			requireSuccess(t, err)
			if pendingWrites = append(pendingWrites, pending); index == 0 {
				_, err = pending.Wait(canceled)
				requireClass(t, err, proofjoin.ErrUnknownOutcome)
			}
			if index == 0 || index >= writeCount-maxUnawaitedCount {
				expected = append(expected, pending.ID())
			}
			time.Sleep(2 * blockInterval)
		}
		requireName(t, session, "")
		if ids := cluster.startApp(storage.clone(), proofjoin.Options{}).ListUnresolved(); !slices.Equal(ids, expected) {
			t.Errorf("%d writes are unresolved, expected the canceled one and the last %d", len(ids), maxUnawaitedCount)
		}
		for _, pending := range pendingWrites {
			_, err := pending.Wait(t.Context())
			requireSuccess(t, err)
		}
	})
}

// failingStorage fails each Save while isFailing, after it has stored the data if takesEffect.
type failingStorage struct {
	*memoryStorage
	isFailing   atomic.Bool
	takesEffect bool
}

func (s *failingStorage) Save(name string, data []byte) error {
	if !s.isFailing.Load() {
		return s.memoryStorage.Save(name, data)
	} else if s.takesEffect {
		_ = s.memoryStorage.Save(name, data) // It has no failingPrefix.
	}
	return errDiskFull
}

func TestStorageKeepsItsSchemaBesideAnOlderOneOfTheSameClient(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		older, newer := newMemoryStorage(), newMemoryStorage()
		requireName(t, cluster.startApp(older, proofjoin.Options{}), "")
		cluster.apply(cluster.declareNotes("", cityField))
		requireName(t, cluster.startApp(newer, proofjoin.Options{}), "")
		openSessions := func(storages ...proofjoin.Storage) (sessions []*proofjoin.Session) {
			client := cluster.openClient(proofjoin.Options{})
			for _, storage := range storages {
				session, err := client.OpenSession(storage)
				requireSuccess(t, err)
				sessions = append(sessions, session)
			}
			return sessions
		}
		putNote := proofjoin.Put("notes", proofjoin.Fields{"id": "a", "city": "Oslo"})
		cluster.disconnect()
		for _, sessions := range [][]*proofjoin.Session{openSessions(older, newer), openSessions(newer)} {
			for _, session := range sessions {
				requireName(t, session.Cached(time.Hour), "")
			}
			enqueue(t, getOutbox(t, sessions[len(sessions)-1]), "note", putNote)
		}

		// A proof confirms the schema that the client has from newer, which then replaces that of older.
		cluster.intercept(nil)
		requireName(t, openSessions(newer, older)[1], "")
		cluster.disconnect()
		requireName(t, openSessions(older)[0].Cached(time.Hour), "")
	})
}

func TestIdleClientKeepsTheNewerSchemaOfAStorage(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		idle, storage := cluster.openClient(proofjoin.Options{}), newMemoryStorage()
		requireName(t, idle.NewSession(), "")
		cluster.apply(cluster.declareNotes("", cityField))
		requireName(t, cluster.startApp(storage, proofjoin.Options{}), "")
		cluster.disconnect()
		session, err := idle.OpenSession(storage)
		requireSuccess(t, err)
		requireName(t, session.Cached(time.Hour), "")
		requireName(t, cluster.startApp(storage, proofjoin.Options{}).Cached(time.Hour), "")
	})
}
