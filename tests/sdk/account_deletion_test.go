package sdk

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// The deletion cannot be undone, so an error of the wait that follows it must not read as if nothing had happened.
func TestFailedWaitOfDeleteAccountReportsTheAppliedDeletion(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		key := proofjoin.GenerateKey("ann")
		cluster.apply(proofjoin.CreateAccount(proofjoin.Account{Owner: "ann", Keys: []proofjoin.PublicKey{key.PublicKey()}}))
		cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
			if len(decode[api.QueryRequest](t, request.body).Template) > 0 {
				return nil, api.Refusef(api.Unavailable, "refused")
			}
			return cluster.serve(request)
		})
		_, err := cluster.openSession(proofjoin.Options{}).DeleteAccount(t.Context(), cluster.admin, "ann")
		requireClass(t, err, proofjoin.ErrUnavailable)
		if expected := `account "ann" is deleted`; !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %q, expected it to contain %q", err, expected)
		}
	})
}
