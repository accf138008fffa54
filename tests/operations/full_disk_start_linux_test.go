package operations

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func isFullDiskReported(status api.Status) bool {
	return strings.Contains(status.Reason, "no space left")
}

func TestReplicaThatStartsOnAFullDiskServes(t *testing.T) {
	t.Parallel()
	for name, voterCount := range map[string]int{"sole voter": 1, "four voters": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, disk := startOnSmallDisk(t, cluster.InitOptions{Replicas: voterCount}, 32<<20)
			f.mustWriteProfiles(1)
			f.requireAcknowledged(0)
			for range 2 {
				disk.waitForLogReserve()
				f.Replicas[0].Kill()
				disk.fill()
				requireNoError(t, f.Replicas[0].Start())
				f.waitForStatus(0, "serves the acknowledged write", func(status api.Status) bool { return status.CertifiedHeight >= f.session.Height() })
			}
			f.waitForStatus(0, "serves without consensus, and reports the full disk", func(status api.Status) bool {
				return status.CertifiedHeight > 0 && isFullDiskReported(status)
			})
			disk.empty()
			f.requireAcknowledged(0)
		})
	}
}

// A replica answers only once it has caught up, and its reserve holds less than the blocks that it has missed.
func TestKnownIssueReplicaThatIsBehindOnAFullDiskServesNothing(t *testing.T) {
	t.Parallel()
	f, disk := startOnSmallDisk(t, cluster.InitOptions{}, 32<<20)
	f.requireAcknowledged(0)
	disk.waitForLogReserve()
	requireNoError(t, f.Replicas[0].Stop())
	f.putLargeProfiles(0, 3*largeProfilesPerWrite, 1)
	disk.fill()
	requireNoError(t, f.Replicas[0].Start())
	f.waitForStatus(0, "has opened its state, and reports the full disk", func(status api.Status) bool { return status.DiskBytes > 0 && isFullDiskReported(status) })
	requireRefusal(t, f.getEndpoint(0)+api.QueryPath, new(api.QueryRequest).Append(nil), api.Unavailable)
	disk.empty()
	f.waitUntilVoting(0)
}
