package operations

import (
	"math"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestStatusReportsAClockOffsetWithinItsUncertainty(t *testing.T) {
	t.Parallel()
	const offset = 300 * time.Millisecond
	f := startFixture(t, cluster.InitOptions{Replicas: 1, NonVoting: 1})
	requireNoError(t, f.Replicas[1].SetFaults(config.Faults{ClockOffset: offset}))
	f.waitForStatus(1, "reports its offset", func(status api.Status) bool {
		return status.ClockUncertaintySeconds < offset.Seconds()/2 && math.Abs(status.ClockOffsetSeconds-offset.Seconds()) <= status.ClockUncertaintySeconds
	})
	requireContains(t, mustRunCommand(t, "status", "--cluster", f.ManifestPath()), "+0.000s ±0.000s")
}
