package sdk

import (
	"crypto"
	"crypto/elliptic"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func getOutbox(t *testing.T, session *proofjoin.Session) *proofjoin.Outbox {
	t.Helper()
	outbox, err := session.GetOutbox("admin")
	requireSuccess(t, err)
	return outbox
}

func enqueue(t *testing.T, outbox *proofjoin.Outbox, label string, operations ...proofjoin.Operation) uint64 {
	t.Helper()
	sequence, err := outbox.Enqueue(t.Context(), label, operations...)
	requireSuccess(t, err)
	return sequence
}

func requirePending(t *testing.T, outbox *proofjoin.Outbox, expectedLabels ...string) {
	t.Helper()
	pending, err := outbox.ListPending()
	if err != nil || !slices.EqualFunc(pending, expectedLabels, func(entry proofjoin.OutboxEntry, label string) bool { return entry.Label == label }) {
		t.Fatalf("the pending entries are %v with error %v, expected %q", pending, err, expectedLabels)
	}
}

// requireOutcomes flushes outbox. Each of expected is "LABEL REASON OPERATION_INDEX".
func requireOutcomes(t *testing.T, outbox *proofjoin.Outbox, key *proofjoin.Key, expected ...string) {
	t.Helper()
	var actual []string
	err := outbox.Flush(t.Context(), key, func(outcome proofjoin.OutboxOutcome) error {
		actual = append(actual, fmt.Sprintf("%s %s %d", outcome.Label, outcome.Reason, outcome.OperationIndex))
		return nil
	})
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("the outcomes are %q with error %v, expected %q", actual, err, expected)
	}
	requirePending(t, outbox)
}

func TestOutboxAcceptsWritesOfflineAndReportsEachOutcome(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		key, storage := newSignerKey(t, generateECDSAKey(t, elliptic.P256())), newMemoryStorage()
		cluster.apply(proofjoin.CreateAccount(proofjoin.Account{Owner: "ada", Keys: []proofjoin.PublicKey{key.PublicKey()}}))
		openOutbox := func() (*proofjoin.Session, *proofjoin.Outbox) {
			session := cluster.startApp(storage, proofjoin.Options{})
			outbox, err := session.GetOutbox("ada")
			requireSuccess(t, err)
			return session, outbox
		}
		session, _ := openOutbox()
		requireName(t, session, "")
		cluster.disconnect()
		_, outbox := openOutbox()
		enqueue(t, outbox, "first", putProfile("ada", "first"))
		enqueue(t, outbox, "foreign", putProfile("ada", "foreign"), putProfile("bob", ""))
		enqueue(t, outbox, "last", putProfile("ada", "last"))
		requireSuccess(t, outbox.Cancel(enqueue(t, outbox, "undone", putProfile("ada", "undone"))))
		for _, operations := range [][]proofjoin.Operation{
			nil, {proofjoin.Put("absent", proofjoin.Fields{})}, {proofjoin.SetSchema([]byte("{}"))}, slices.Repeat([]proofjoin.Operation{social.Like("ada", "p")}, 1000),
		} {
			_, err := outbox.Enqueue(t.Context(), "invalid", operations...)
			requireClass(t, err, proofjoin.ErrInvalidRequest)
		}
		requireClass(t, outbox.Flush(t.Context(), key, nil), proofjoin.ErrUnavailable)
		requireClass(t, outbox.Flush(t.Context(), cluster.admin, nil), proofjoin.ErrInvalidRequest)

		cluster.intercept(nil)
		session, outbox = openOutbox()
		requireClass(t, outbox.Flush(t.Context(), key, func(proofjoin.OutboxOutcome) error { return errDiskFull }), errDiskFull)
		requirePending(t, outbox, "first", "foreign", "last", "undone")
		requireOutcomes(t, outbox, key, "first  0", "foreign permission_denied 1", "last  0", "undone canceled 0")
		requireName(t, session, "last")
		for name := range storage.values {
			if strings.Count(name, "-") > 1 && !strings.HasSuffix(name, "-marker") {
				t.Errorf("the storage has record %q, expected no entry", name)
			}
		}
	})
}

func TestOutboxOfAnAppThatWasNeverOnlineUsesTheExpectedSchema(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.disconnect()
		_, err := getOutbox(t, cluster.startApp(newMemoryStorage(), proofjoin.Options{})).Enqueue(t.Context(), "a", putProfile("ada", "Ada"))
		requireClass(t, err, proofjoin.ErrUnavailable)
		outbox := getOutbox(t, cluster.startApp(newMemoryStorage(), proofjoin.Options{ExpectedSchema: []byte(socialschema.JSON)}))
		enqueue(t, outbox, "a", putProfile("ada", "Ada"))
		cluster.intercept(nil)
		requireOutcomes(t, outbox, cluster.admin, "a  0")
	})
}

func TestBlockedOutboxKeepsItsEntries(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		key := proofjoin.GenerateKey("ada")
		cluster.apply(proofjoin.CreateAccount(proofjoin.Account{Owner: "ada", Keys: []proofjoin.PublicKey{key.PublicKey()}, Suspended: true}))
		outbox, err := cluster.startApp(newMemoryStorage(), proofjoin.Options{}).GetOutbox("ada")
		requireSuccess(t, err)
		enqueue(t, outbox, "a", putProfile("ada", "Ada"))
		for reason, signingKey := range map[string]*proofjoin.Key{"suspended": key, "unknown_key": proofjoin.GenerateKey("ada")} {
			if err := outbox.Flush(t.Context(), signingKey, nil); !errors.Is(err, proofjoin.ErrOutboxBlocked) || !strings.Contains(err.Error(), reason) {
				t.Errorf("error is %v, expected a blocked outbox with reason %s", err, reason)
			}
		}
		cluster.apply(proofjoin.SetSuspended("ada", false))
		requireOutcomes(t, outbox, key, "a  0")
	})
}

func TestOutboxKeepsAnEntryAboveTheRateQuota(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		key := proofjoin.GenerateKey("ada")
		cluster.apply(proofjoin.CreateAccount(proofjoin.Account{Owner: "ada", Keys: []proofjoin.PublicKey{key.PublicKey()}}))
		cluster.apply(cluster.newSetSchema(strings.Replace(socialschema.JSON, `3000, "period_seconds": 60, "free_per_block": 4`, `2, "period_seconds": 60`, 1)))
		outbox, err := cluster.startApp(newMemoryStorage(), proofjoin.Options{}).GetOutbox("ada")
		requireSuccess(t, err)
		for _, label := range []string{"a", "b"} {
			enqueue(t, outbox, label, putProfile("ada", "Ada"), putProfile("ada", label))
		}
		err = outbox.Flush(t.Context(), key, func(proofjoin.OutboxOutcome) error { return nil })
		if !errors.Is(err, proofjoin.ErrOutboxBlocked) || !strings.Contains(err.Error(), "rate_quota_exceeded") {
			t.Fatalf("error is %v, expected an outbox that the quota blocks", err)
		}
		time.Sleep(time.Minute)
		requireOutcomes(t, outbox, key, "b  0")
	})
}

func TestCopiedOutboxOrRestoredClusterDiverges(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		storage := newMemoryStorage()
		original := getOutbox(t, cluster.startApp(storage, proofjoin.Options{}))
		enqueue(t, original, "a", putProfile("ada", "a"))
		backup := storage.clone()
		enqueue(t, original, "b", putProfile("ada", "b"))
		requireOutcomes(t, original, cluster.admin, "a  0", "b  0")

		// The copy's second entry has the sequence number of the cluster's position, and must not count as applied.
		session := cluster.startApp(backup, proofjoin.Options{})
		restored := getOutbox(t, session)
		enqueue(t, restored, "c", putProfile("ada", "c"))
		requireClass(t, restored.Flush(t.Context(), cluster.admin, nil), proofjoin.ErrOutboxDiverged)
		requirePending(t, restored, "a", "c")
		requireName(t, session, "b")
		requireSuccess(t, restored.Cancel(1))
		requireSuccess(t, restored.Restart(t.Context()))
		requireOutcomes(t, restored, cluster.admin, "a canceled 0", "c  0")

		cluster.restoreGenesis()
		enqueue(t, original, "d", putProfile("ada", "d"))
		requireClass(t, original.Flush(t.Context(), cluster.admin, nil), proofjoin.ErrOutboxDiverged)
	})
}

// yieldingStorage lets other goroutines run during each Save, as a disk does.
type yieldingStorage struct{ *memoryStorage }

func (s yieldingStorage) Save(name string, data []byte) error {
	runtime.Gosched()
	return s.memoryStorage.Save(name, data)
}

func TestConcurrentSessionsAndClientsShareOneOutbox(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const callerCount, entryCount = 4, 20
		clients, storage := []*proofjoin.Client{cluster.openClient(proofjoin.Options{}), cluster.openClient(proofjoin.Options{})}, yieldingStorage{newMemoryStorage()}
		var sequences []uint64
		var callers sync.WaitGroup
		for index := range callerCount {
			session, err := clients[index%len(clients)].OpenSession(storage)
			requireSuccess(t, err)
			outbox := getOutbox(t, session)
			callers.Go(func() {
				for range entryCount {
					if _, err := outbox.Enqueue(t.Context(), "", putProfile("ada", "Ada")); err != nil {
						t.Error(err)
					}
				}
				if err := outbox.Flush(t.Context(), cluster.admin, func(outcome proofjoin.OutboxOutcome) error {
					sequences = append(sequences, outcome.Sequence)
					return nil
				}); err != nil {
					t.Error(err)
				}
			})
		}
		callers.Wait()
		if count := cluster.countRequests(api.WritePath); len(slices.Compact(sequences)) != callerCount*entryCount || !slices.IsSorted(sequences) || count > entryCount {
			t.Errorf("%d requests gave the outcomes of %v, expected at most %d and each entry once", count, sequences, entryCount)
		}
	})
}

// A full window of such signatures takes longer than a write's lifetime.
func TestOutboxProgressesWithASignerThatWaitsForTheUser(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		signer := wrapSigner(generateECDSAKey(t, elliptic.P256()))
		signMessage, key := signer.signMessage, newSignerKey(t, signer)
		signer.signMessage = func(message []byte, options crypto.SignerOpts) ([]byte, error) {
			time.Sleep(5 * time.Second)
			return signMessage(message, options)
		}
		cluster.apply(proofjoin.CreateAccount(proofjoin.Account{Owner: "ada", Keys: []proofjoin.PublicKey{key.PublicKey()}}))
		outbox, err := cluster.startApp(newMemoryStorage(), proofjoin.Options{}).GetOutbox("ada")
		requireSuccess(t, err)
		var expected []string
		for index := range 9 {
			enqueue(t, outbox, fmt.Sprint(index), putProfile("ada", fmt.Sprint(index)))
			expected = append(expected, fmt.Sprint(index, "  0"))
		}
		requireOutcomes(t, outbox, key, expected...)
	})
}
