package operations

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// The sorted profiles take 8 MB. "stay free" is only in the error of a run that was refused before it filled the disk.
func TestCheckOnANearlyFullDiskNamesTheRemedyAndLeavesSpace(t *testing.T) {
	t.Parallel()
	f, disk := startOnSmallDisk(t, cluster.InitOptions{Replicas: 1}, 96<<20)
	f.putLargeProfiles(0, 1000, 1)
	requireNoError(t, f.Replicas[0].Stop())
	disk.fill()
	requireCommandError(t, "check a copy of this directory on a larger disk", "check", "--dir", f.Directory)
	disk.free(4 << 20)
	requireCommandError(t, "stay free", "check", "--dir", f.Directory)
	disk.empty()
	mustRunCommand(t, "check", "--dir", f.Directory)
}
