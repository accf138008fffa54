package cluster

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

func TestBackupHeaderIsComparedWithEachStatus(t *testing.T) {
	removed := api.Status{Replica: 1, State: api.Stopped, MissingHeight: 20, MissingRoot: "ab"}
	unexamined := api.Status{Replica: 3, State: api.Syncing, HasUnexaminedLog: true}
	for expected, statuses := range map[string][]api.Status{
		"replica 1 has certified height 20; it has only the certificate": {removed},
		"replica 2 has certified height 20; back up that replica":        {removed, {Replica: 2, BackupHeight: 20}},
		"replica 3, which is syncing, cannot tell":                       {unexamined, {State: api.Serving, BackupHeight: 10}},
		"<nil>": {unexamined, {State: api.Serving, Leader: new(uint32(0)), BackupHeight: 10}},
	} {
		if err := checkBackupHeader(&certificate.Header{Height: 10}, statuses); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestBackupWaitsForAMemberThatOpensItsState(t *testing.T) {
	opening := api.Status{State: api.Starting, CommittedHeight: 5, HasUnexaminedLog: true}
	opened := api.Status{State: api.Starting, CommittedHeight: 5, ExecutedHeight: 5, BackupHeight: 5}
	for name, test := range map[string]struct {
		other                      api.Status
		openDuration, expectedWait time.Duration
		isRefused                  bool
	}{
		"no leader":             {api.Status{}, time.Second, time.Second, false},
		"the state never opens": {api.Status{}, time.Hour, backupCatchUpTimeout, true},
		"another member serves": {api.Status{State: api.Serving, Leader: new(uint32(1)), BackupHeight: 5}, time.Hour, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			_, statuses := waitForReplays(func() ([]backupSource, []api.Status) {
				if time.Since(start) < test.openDuration {
					return nil, []api.Status{opening, test.other}
				}
				return nil, []api.Status{opened, test.other}
			})
			err := checkBackupHeader(&certificate.Header{Height: 5}, statuses)
			if wait := time.Since(start); (wait-test.expectedWait).Abs() > heightPollInterval || (err != nil) != test.isRefused {
				t.Errorf("%s: the wait took %v and the error is %v, expected %v and a refusal: %t", name, wait, err, test.expectedWait, test.isRefused)
			}
		})
	}
}
