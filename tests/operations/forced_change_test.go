package operations

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// A member without a log needs a leader to join, and the new voters could elect none without it.
func TestForceDoesNotMakeTheMajorityDependOnAStoppedMember(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.addMember()
	requireCommandError(t, "replica 1 is not serving", f.getMemberArguments("promote", "1", "--force")...)
	requireCommandError(t, "replica 1 is not serving", f.getMemberArguments("replace", "0", "1", "--force")...)
	f.mustWriteProfiles(1)
}
