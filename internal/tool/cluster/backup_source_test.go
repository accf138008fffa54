package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

func TestBackupWaitsForAReplicaThatOpensItsState(t *testing.T) {
	opening := backupSource{status: api.Status{State: api.Starting, CommittedHeight: 5}}
	opened := backupSource{status: api.Status{State: api.Starting, CommittedHeight: 5, ExecutedHeight: 5, BackupHeight: 5}}
	for name, test := range map[string]struct {
		other                      api.Status
		openDuration, expectedWait time.Duration
	}{
		"no leader":              {api.Status{}, time.Second, time.Second},
		"the state never opens":  {api.Status{}, time.Hour, backupCatchUpTimeout},
		"another replica serves": {api.Status{State: api.Serving, Leader: new(uint32(1)), BackupHeight: 5}, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			waitForReplays(func() []backupSource {
				if time.Since(start) < test.openDuration {
					return []backupSource{opening, {status: test.other}}
				}
				return []backupSource{opened, {status: test.other}}
			})
			if wait := time.Since(start); (wait - test.expectedWait).Abs() > heightPollInterval {
				t.Errorf("%s: the wait took %v, expected %v", name, wait, test.expectedWait)
			}
		})
	}
}
