package injector

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// checkLogs records a failure for each replica that has logged a panic since the last call, or, unless
// expectsErrors, any error. Clients would not notice either: a replica refuses a query that panics, and
// replaces a state that it takes for corrupt.
func (b *testbed) checkLogs(expectsErrors bool) {
	for replica := range b.cluster.Replicas {
		b.checkLog(replica, expectsErrors)
	}
}

func (b *testbed) checkLog(replica int, expectsErrors bool) {
	content, err := os.ReadFile(filepath.Join(b.cluster.Replicas[replica].Directory, cluster.LogFileName))
	if err != nil {
		b.recorder.RecordFailure(err)
		return
	}
	for line := range strings.Lines(string(content[b.checkedLogBytes[replica]:])) {
		b.recordFalseTimestamp(line)
		if strings.Contains(line, "panic") || strings.HasPrefix(line, "fatal error:") || !expectsErrors && strings.Contains(line, "level=ERROR") {
			b.recorder.RecordFailure(fmt.Errorf("replica %d logged an error that no fault explains: %s", replica, strings.TrimSpace(line)))
			break
		}
	}
	b.checkedLogBytes[replica] = len(content)
}
