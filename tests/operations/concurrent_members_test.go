package operations

import (
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// Both commands read six voters and choose the quorum of five. The second would apply it to four.
func TestMemberChangeFromAStaleRosterIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 6})
	stale, err := cluster.NewRemote(f.loadManifest(), nil).NewAdmin(t.Context(), f.key)
	requireNoError(t, err)
	mustRunCommand(t, f.getMemberArguments("remove", "3", "--quorum", "4")...)
	if _, err := stale.SetRole(t.Context(), 4, membership.Removed, 4, false); !errors.Is(err, proofjoin.ErrWriteRejected) {
		t.Fatalf("error is %v, expected %v", err, proofjoin.ErrWriteRejected)
	}
	requireContains(t, mustRunCommand(t, f.getMemberArguments("remove", "4")...), "quorum is 3")
}
