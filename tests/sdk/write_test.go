package sdk

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func requireRejection(t *testing.T, err error, reason string, operationIndex int) {
	t.Helper()
	var rejected *proofjoin.RejectedError
	if !errors.As(err, &rejected) || !errors.Is(err, proofjoin.ErrWriteRejected) || rejected.Reason != reason || rejected.OperationIndex != operationIndex {
		t.Fatalf("error is %v, expected a rejection of operation %d as %s", err, operationIndex, reason)
	}
}

func requireUnknownOutcome(t *testing.T, err error) proofjoin.WriteID {
	t.Helper()
	var unknown *proofjoin.UnknownOutcomeError
	if !errors.As(err, &unknown) || !errors.Is(err, proofjoin.ErrUnknownOutcome) {
		t.Fatalf("error is %v, expected an unknown outcome", err)
	}
	return unknown.ID
}

// withholdWrite has every replica keep a write to itself and claim that it is invalid. It returns
// the write's id and bytes, with honest replicas again.
func withholdWrite(t *testing.T, cluster *fakeCluster, session *proofjoin.Session, operation proofjoin.Operation) (proofjoin.WriteID, [][]byte) {
	t.Helper()
	var withheld [][]byte
	cluster.interceptPath(api.WritePath, func(request exchange) ([]byte, error) {
		withheld = decode[api.WriteRequest](t, request.body).Writes
		return nil, api.Refusef(api.BadRequest, "a lie")
	})
	_, err := session.Write(t.Context(), cluster.admin, operation)
	cluster.intercept(nil)
	return requireUnknownOutcome(t, err), withheld
}

func TestReceiptGivesReadYourWrites(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		receipt, err := session.Write(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireSuccess(t, err)
		if !receipt.Time.Equal(cluster.getBlock(receipt.Height).header.Time()) || len(session.ListUnresolved()) > 0 {
			t.Errorf("receipt is %+v with unresolved writes %v, expected the time of its block and none", receipt, session.ListUnresolved())
		}
		cluster.intercept(cluster.serveAt(receipt.Height-1), "r0", "r1", "r2")
		requireName(t, session, "Ada")
	})
}

func TestConcurrentWritesOfANewOrIdleClientSendOneQuery(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			time.Sleep(10 * time.Millisecond)
			return cluster.serve(request)
		})
		client := cluster.openClient(proofjoin.Options{})
		for burstCount := 1; burstCount <= 2; burstCount++ {
			var writers sync.WaitGroup
			for index := range 100 {
				writers.Go(func() {
					if _, err := client.NewSession().Write(t.Context(), cluster.admin, putProfile(fmt.Sprint("u", index), "")); err != nil {
						t.Error(err)
					}
				})
			}
			writers.Wait()
			if count := cluster.countRequests(api.QueryPath); count != burstCount {
				t.Fatalf("%d bursts of writes sent %d queries, expected one each", burstCount, count)
			}
			time.Sleep(15 * time.Second)
		}
	})
}

func TestConcurrentWritesShareOneRequestAndKeepTheirOrder(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		client := cluster.openClient(proofjoin.Options{})
		var writers sync.WaitGroup
		for index := range 100 {
			writers.Go(func() {
				if _, err := client.NewSession().Write(t.Context(), cluster.admin, putProfile(fmt.Sprint("u", index), "")); err != nil {
					t.Error(err)
				}
			})
		}
		session := client.NewSession()
		var pendingWrites []*proofjoin.PendingWrite
		for _, name := range []string{"first", "second", "third"} {
			pending, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", name))
			requireSuccess(t, err)
			pendingWrites = append(pendingWrites, pending)
		}
		for _, pending := range pendingWrites {
			_, err := pending.Wait(t.Context())
			requireSuccess(t, err)
		}
		writers.Wait()
		if count := cluster.countRequests(api.WritePath); count != 1 {
			t.Errorf("103 writes took %d requests, expected 1", count)
		}
		requireName(t, session, "third")
	})
}

func TestRejectionsAreTypedAndInvalidWritesAreNotSent(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		ada := proofjoin.GenerateKey("ada")
		session := cluster.openSession(proofjoin.Options{})
		send := func(key *proofjoin.Key, operations ...proofjoin.Operation) error {
			_, err := session.Write(t.Context(), key, operations...)
			return err
		}
		for _, err := range []error{
			send(ada), send(nil, putProfile("ada", "")), send(&proofjoin.Key{Account: "ada"}, putProfile("ada", "")), send(ada, proofjoin.Operation{}),
			send(ada, proofjoin.Put("profiles", nil)), send(ada, proofjoin.Delete("nothing", nil)), send(ada, putProfile("ada", "").IfUnchanged(nil)),
		} {
			requireClass(t, err, proofjoin.ErrInvalidRequest)
		}
		if count := cluster.countRequests(api.WritePath); count != 0 {
			t.Fatalf("invalid writes took %d requests", count)
		}
		requireRejection(t, send(ada, putProfile("ada", "")), "unknown_account", 0)
		cluster.apply(proofjoin.CreateAccount(proofjoin.Account{Owner: "ada", Keys: []proofjoin.PublicKey{ada.PublicKey()}}))
		requireRejection(t, send(ada, putProfile("ada", "lost"), putProfile("bob", "")), "permission_denied", 1)
		requireRejection(t, send(ada, putProfile("ada", "").IfPresent()), "condition_failed", 0)
		requireSuccess(t, send(ada, putProfile("ada", "first").IfAbsent()))
		first := proofjoin.Fields{"id": "ada", "owner": "ada", "name": "first", "bio": ""}
		requireSuccess(t, send(ada, putProfile("ada", "second").IfUnchanged(first)))
		requireRejection(t, send(ada, proofjoin.Check("profiles", first).IfUnchanged(first)), "condition_failed", 0)
		requireName(t, session, "second")
	})
}

func TestForgedReceiptIsNotAccepted(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.interceptPath(api.WritePath, func(request exchange) ([]byte, error) {
			key, block := getResultKeys(t, decode[api.WriteRequest](t, request.body).Writes)[0], cluster.getBlock(0)
			result := write.AppendResult(nil, write.Result{Status: write.Applied, Height: 1, Timestamp: block.header.Timestamp}, key.GetExpiry())
			forged, err := trie.NewMemoryState(trie.TreeContent{Name: write.ResultsTree, Leaves: []trie.Leaf{{Key: key[:], Value: trie.NewValue(result)}}})
			if err != nil {
				return nil, err
			}
			response := api.ProofResponse{Certificate: block.certify()}
			return forged.AppendProof(response.Append(nil), map[string][]trie.Selection{write.ResultsTree: {{Parts: trie.AllParts}}})
		})
		session := cluster.openSession(proofjoin.Options{})
		_, err := session.Write(t.Context(), cluster.admin, putProfile("bob", "Bob"))
		requireUnknownOutcome(t, err)
		requireClass(t, err, proofjoin.ErrInvalidProof)
		pending, err := session.Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireSuccess(t, err)
		_, err = pending.Wait(t.Context())
		requireUnknownOutcome(t, err)
		requireClass(t, err, proofjoin.ErrInvalidProof)
		cluster.intercept(nil)
		_, err = pending.Wait(t.Context())
		requireSuccess(t, err)
	})
}

func TestWaitWithAnExpiredContextReturnsAKnownReceipt(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		pending, err := cluster.openSession(proofjoin.Options{}).Submit(t.Context(), cluster.admin, putProfile("ada", "Ada"))
		requireSuccess(t, err)
		expected, err := pending.Wait(t.Context())
		requireSuccess(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		// A select statement chooses among its ready cases at random.
		for range 64 {
			if receipt, err := pending.Wait(ctx); err != nil || receipt != expected {
				t.Fatalf("receipt is %v with error %v, expected %v", receipt, err, expected)
			}
		}
	})
}

func TestWriteSurvivesReplicasThatDropIt(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "")
		cluster.intercept(hang, "r0")
		cluster.intercept(func(exchange) ([]byte, error) { return nil, api.Refusef(api.BadRequest, "a lie") }, "r1")
		cluster.intercept(func(request exchange) ([]byte, error) {
			if request.path != api.WritePath {
				return cluster.serve(request)
			}
			return proveResults(cluster.getBlock(0), 0, getResultKeys(t, decode[api.WriteRequest](t, request.body).Writes)...)
		}, "r2")
		for index := range 20 {
			_, err := session.Write(t.Context(), cluster.admin, putProfile("ada", fmt.Sprint(index)))
			requireSuccess(t, err)
		}
	})
}

func TestResolveFindsTheFinalOutcome(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		delayedID, delayed := withholdWrite(t, cluster, session, putProfile("ada", "Ada"))
		droppedID, _ := withholdWrite(t, cluster, session, putProfile("bob", "Bob"))
		time.AfterFunc(5*time.Second, func() { cluster.propose(delayed) })
		receipt, err := session.Resolve(t.Context(), delayedID)
		if err != nil || session.Height() != receipt.Height {
			t.Fatalf("error is %v and the session's height %d, expected that of receipt %+v", err, session.Height(), receipt)
		}
		_, err = session.Resolve(t.Context(), droppedID)
		requireRejection(t, err, "expired", 0)
		time.Sleep(write.ResultRetention + time.Second)
		_, err = session.Resolve(t.Context(), delayedID)
		requireUnknownOutcome(t, err)
		requireClass(t, err, proofjoin.ErrNotRetained)
	})
}

func TestResolveRefusesAnIDWithAFarFutureExpiry(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		id := write.NewResultKey("ada", write.Reference{Expiry: time.Now().Add(time.Hour).UnixMicro()})
		_, err := cluster.openSession(proofjoin.Options{}).Resolve(ctx, proofjoin.WriteID(id))
		requireUnknownOutcome(t, err)
		requireClass(t, err, proofjoin.ErrInvalidRequest)
	})
}

func TestUnknownOutcomeIsListedForAsLongAsItCanBeResolved(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		withholdWrite(t, cluster, session, putProfile("ada", "Ada"))
		for round, expectedCount := range []int{1, 0} {
			time.Sleep(write.ResultRetention)
			// The session sweeps its records when their number has doubled.
			var pendingWrites []*proofjoin.PendingWrite
			for index := range 2 << round {
				pending, err := session.Submit(t.Context(), cluster.admin, putProfile(fmt.Sprint(index), ""))
				requireSuccess(t, err)
				pendingWrites = append(pendingWrites, pending)
			}
			for _, pending := range pendingWrites {
				_, err := pending.Wait(t.Context())
				requireSuccess(t, err)
			}
			if unresolved := session.ListUnresolved(); len(unresolved) != expectedCount {
				t.Errorf("unresolved writes are %v, expected %d", unresolved, expectedCount)
			}
		}
	})
}

func TestDelayedWriteNeverOverridesALaterOneOfARestoredSession(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		id, delayed := withholdWrite(t, cluster, session, putProfile("ada", "earlier"))
		saved, err := session.Save()
		requireSuccess(t, err)
		session, err = cluster.openClient(proofjoin.Options{}).RestoreSession(saved)
		requireSuccess(t, err)
		if unresolved := session.ListUnresolved(); len(unresolved) != 1 || unresolved[0] != id {
			t.Fatalf("unresolved writes are %v, expected %v", unresolved, id)
		}
		_, err = session.Write(t.Context(), cluster.admin, putProfile("ada", "later"))
		requireSuccess(t, err)
		cluster.propose(delayed)
		time.Sleep(time.Second)
		requireName(t, session, "later")
		_, err = session.Resolve(t.Context(), id)
		requireRejection(t, err, "superseded", 0)
	})
}

func TestWriteWaitsForAnEarlierOneThatItCannotSupersede(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		ada := proofjoin.GenerateKey("ada")
		cluster.apply(proofjoin.CreateAccount(proofjoin.Account{Owner: "ada", Keys: []proofjoin.PublicKey{ada.PublicKey()}}))
		session := cluster.openSession(proofjoin.Options{})
		_, delayed := withholdWrite(t, cluster, session, putProfile("ada", "earlier"))
		time.AfterFunc(3*time.Second, func() { cluster.propose(delayed) })
		_, err := session.Write(t.Context(), ada, putProfile("ada", "later"))
		requireSuccess(t, err)
		time.Sleep(4 * time.Second)
		requireName(t, session, "later")
	})
}

func TestSubmitTimesOutBehindAWriteThatItCannotSupersede(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		withholdWrite(t, cluster, session, putProfile("ada", "earlier"))
		start := time.Now()
		_, err := session.Submit(t.Context(), proofjoin.GenerateKey("ada"), putProfile("ada", "later"))
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, proofjoin.ErrUnknownOutcome) || time.Since(start) != proofjoin.DefaultTimeout {
			t.Errorf("error is %v after %v, expected an unsent write after %v", err, time.Since(start), proofjoin.DefaultTimeout)
		}
		if unresolved := session.ListUnresolved(); len(unresolved) != 1 {
			t.Errorf("unresolved writes are %v, expected only the earlier one", unresolved)
		}
	})
}
