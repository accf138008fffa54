package replica

import (
	"log/slog"
	"math"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// The replica does not run, so its write gets neither a result nor a refusal.
func TestDroppedWriteReturnsTheCreditThatItHasSpent(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, cluster.Init(t.Context(), cluster.InitOptions{Directory: directory, Replicas: 2}))
	key := manifest.GenerateKey("ann")
	root := newAccountsRoot(t, key)
	for name, test := range map[string]struct {
		timeout                      time.Duration
		isLimiting, isCreditExpected bool
	}{
		"dropped":          {10 * time.Millisecond, true, true},
		"before the limit": {10 * time.Millisecond, false, false},
		"still queued":     {time.Minute, true, false},
		"no deadline":      {0, true, false},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		synctest.Test(t, func(t *testing.T) {
			r, err := New(Options{
				Directory: filepath.Join(directory, "replica-0"), Config: &config.Replica{}, PeerListener: listener, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
			})
			requireNoError(t, err)
			defer r.network.Close()
			go r.intake.run(t.Context())
			r.window.publish(root)
			r.leadership.Store(&leadership{Status: consensus.Status{HasLeader: true, Leader: 1}})
			signed, err := write.Sign(&write.Write{Account: key.Account, Expiry: 1, Operations: signWrite(t, key).Operations}, r.intake.clusterID[:], key.PrivateKey)
			requireNoError(t, err)
			if test.isLimiting {
				r.gate.AddRefusal(time.Now(), nil, false)
				time.Sleep(time.Second) // The gate then admits a probe.
			}
			writes, start, deadline := [][]byte{signed.Bytes}, time.Now(), time.Time{}
			if test.timeout > 0 {
				deadline = start.Add(test.timeout)
			}
			// The refusal makes the limit outlast the request.
			_, _, err = r.SubmitWrites(writes, deadline, &countingAdmission{maxStepCount: math.MaxInt}, func() { r.gate.AddRefusal(start, nil, false) })
			requireNoError(t, err)
			// At start, no probe is due.
			if hasCredit := r.gate.MayAdmit(start, writes); hasCredit != test.isCreditExpected {
				t.Errorf("%s: the gate has credit: %t, expected %t", name, hasCredit, test.isCreditExpected)
			}
		})
	}
}
