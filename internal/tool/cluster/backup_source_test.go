package cluster

import (
	"fmt"
	"strings"
	"testing"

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
