package operations

import (
	"context"
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// The replaced member's endpoint stays in the client's list, and a final refusal needs both endpoints.
func TestKnownIssueRefusalIsNeverFinalAfterASoleMemberIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, NonVoting: 1})
	mustRunCommand(t, f.getMemberArguments("replace", "0", "1")...)
	f.waitUntilKeyIsErased(0)
	f.Replicas[0].Kill()
	readRetiredHeight := func(options proofjoin.Options) error {
		client, _ := clustertest.OpenClient(t, f.Cluster, options)
		_, err := client.NewSession().FetchSchema(t.Context())
		requireNoError(t, err)
		_, err = listOwners(t.Context(), client.AtHeight(1))
		return err
	}
	if err := readRetiredHeight(proofjoin.Options{Endpoints: []string{f.getEndpoint(1)}}); !errors.Is(err, proofjoin.ErrNotRetained) || errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with only the new member's endpoint, error is %v, expected ErrNotRetained before the timeout", err)
	}
	if err := readRetiredHeight(proofjoin.Options{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with the outdated manifest, error is %v; if the known issue is fixed, remove it and this test", err)
	}
}
