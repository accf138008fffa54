package sdk

import (
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// The replicas up to 57db603 prove their schema, and refuse query version 2 as bad_request.
func TestValidQueryThatReplicasCallInvalidRequiresAnUpgrade(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		for code, expected := range map[api.Code]error{api.BadRequest: proofjoin.ErrUpgradeRequired, api.TooLarge: proofjoin.ErrInvalidRequest} {
			cluster.interceptPath(api.QueryPath, func(request exchange) ([]byte, error) {
				if len(decode[api.QueryRequest](t, request.body).Template) > 0 {
					return nil, api.Refusef(code, "refused")
				}
				return cluster.serve(request)
			})
			session := cluster.openSession(proofjoin.Options{})
			// The second call has a cached schema.
			for range 2 {
				_, _, err := readName(t.Context(), session)
				if requireClass(t, err, expected); errors.Is(err, proofjoin.ErrUpgradeRequired) && errors.Is(err, proofjoin.ErrInvalidRequest) {
					t.Errorf("the error %v has two classes, expected one", err)
				}
			}
			_, err := session.Query(t.Context(), proofjoin.From("unknown").Build())
			requireClass(t, err, proofjoin.ErrInvalidRequest)
		}
	})
}
