package sdk

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// serveOtherHistory makes the replicas answer queries under a second certified header of the newest height.
func (c *fakeCluster) serveOtherHistory() {
	block := *c.getBlock(0)
	block.header.Timestamp++
	block.certify = func() []byte { return c.getVoters().Certify(block.header).Append(nil) }
	c.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
		query := decode[api.QueryRequest](c.t, request.body)
		query.Root.KnownHeight = 0
		return proveQuery(&block, query)
	})
}

func TestConflictEndsAllCallsUntilTheVotersChange(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		client := cluster.openClient(proofjoin.Options{})
		session := client.NewSession()
		requireName(t, session, "")
		snapshot := client.AtHeight(requireName(t, session, "").Height)
		requireName(t, snapshot, "")
		cluster.serveOtherHistory()
		requireReadError(t, session, proofjoin.ErrConflict)
		cluster.intercept(nil)
		saved, err := session.Save()
		requireSuccess(t, err)
		restored, err := cluster.openClient(proofjoin.Options{}).RestoreSession(saved)
		requireSuccess(t, err)
		requireReadError(t, snapshot, proofjoin.ErrConflict)
		sessions := []*proofjoin.Session{session, client.NewSession(), restored}
		for _, delay := range []time.Duration{0, time.Minute} {
			time.Sleep(delay)
			for _, current := range sessions {
				requireReadError(t, current, proofjoin.ErrConflict)
				_, err := current.Write(t.Context(), cluster.admin, putProfile("ada", "Ada"))
				if _, isConflict := errors.AsType[*proofjoin.ConflictError](err); !isConflict || cluster.countRequests(api.WritePath) > 0 {
					t.Fatalf("the error is %v after %d write requests, expected a conflict and none", err, cluster.countRequests(api.WritePath))
				}
			}
		}
		cluster.changeVoters(4)
		for _, current := range sessions {
			requireName(t, current, "")
		}
	})
}

func TestStoredSessionKeepsAConflictAcrossARestart(t *testing.T) {
	for name, findConflict := range map[string]func(*testing.T, *proofjoin.Client, *proofjoin.Session) error{
		"its read": func(t *testing.T, _ *proofjoin.Client, session *proofjoin.Session) error {
			_, _, err := readName(t.Context(), session)
			return err
		},
		"a read of another session": func(t *testing.T, client *proofjoin.Client, _ *proofjoin.Session) error {
			_, _, err := readName(t.Context(), client.NewSession())
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				storage, client := newMemoryStorage(), cluster.openClient(proofjoin.Options{})
				session, err := client.OpenSession(storage)
				requireSuccess(t, err)
				requireName(t, session, "")
				cluster.serveOtherHistory()
				requireClass(t, findConflict(t, client, session), proofjoin.ErrConflict)
				cluster.intercept(nil)
				time.Sleep(time.Second)
				requireReadError(t, cluster.startApp(storage.clone(), proofjoin.Options{}), proofjoin.ErrConflict)
				requireReadError(t, session, proofjoin.ErrConflict)
			})
		})
	}
}

func TestSavedSessionDetectsAnotherHistory(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := cluster.openSession(proofjoin.Options{})
		requireName(t, session, "")
		// A process that reads nothing passes the certificate on.
		for range 2 {
			saved, err := session.Save()
			requireSuccess(t, err)
			session, err = cluster.openClient(proofjoin.Options{}).RestoreSession(saved)
			requireSuccess(t, err)
		}
		cluster.serveOtherHistory()
		requireReadError(t, session, proofjoin.ErrConflict)
	})
}

func TestNonceBlockOfAnotherHistoryIsAConflict(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.serveOtherHistory()
		_, _, err := readName(t.Context(), cluster.openSession(proofjoin.Options{}))
		if !errors.Is(err, proofjoin.ErrConflict) || errors.Is(err, proofjoin.ErrClockSkew) {
			t.Errorf("the error is %v, expected only a conflict", err)
		}
	})
}

func TestSavedSessionWithMalformedCertificatesIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		client := cluster.openClient(proofjoin.Options{})
		for _, certificates := range []string{`["01"]`, `["x"]`, `[null]`, `"01"`} {
			if _, err := client.RestoreSession(fmt.Appendf(nil, `{"version":1,"cluster_id":"%s","certificates":%s}`, client.ClusterID(), certificates)); err == nil {
				t.Errorf("certificates %s: the session restores, expected an error", certificates)
			}
		}
	})
}

// A replica omits the certificate of the height that a request names as known, so the other history shows only as a wrong proof.
func TestWrongProofUnderAKnownHeightFetchesItsCertificate(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		block := *cluster.getBlock(0)
		cluster.apply(putProfile("ada", "Ada"))
		session := cluster.openSession(proofjoin.Options{TrustWallClock: true})
		stateRoot := block.header.StateRoot
		block.header = cluster.getBlock(requireName(t, session, "Ada").Height).header
		block.header.StateRoot = stateRoot
		block.certify = func() []byte { return cluster.getVoters().Certify(block.header).Append(nil) }
		cluster.intercept(func(request exchange) ([]byte, error) {
			if request.path == api.ResultsPath {
				return proveLookup(&block, decode[api.ResultsRequest](t, request.body))
			}
			return proveQuery(&block, decode[api.QueryRequest](t, request.body))
		})
		requireReadError(t, session, proofjoin.ErrConflict)
	})
}
