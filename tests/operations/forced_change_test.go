package operations

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// A member without a log needs a leader to join, and the new voters could elect none without it.
func TestForceDoesNotMakeTheMajorityDependOnAStoppedMember(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 2})
	f.addMember()
	requireCommandError(t, "replica 2 is not serving", f.getMemberArguments("replace", "0", "2", "--force")...)
	f.mustWriteProfiles(1)
}
