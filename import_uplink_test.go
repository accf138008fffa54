package proofjoin_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
)

// importPosts imports about 1 MB over an uplink that falls to bitsPerSecond after the first receipt.
func (c *fakeCluster) importPosts(bitsPerSecond int) error {
	var input strings.Builder
	for index := range 3000 {
		fmt.Fprintf(&input, `{"collection":"posts","id":"p%d","owner":"ada","topic":"go","created_at":"1999-01-01T00:00:00Z","text":%q}`+"\n", index, strings.Repeat("x", 270))
	}
	reader, err := jsonl.NewReader(strings.NewReader(input.String()), c.getBlock(0).schema, nil)
	requireSuccess(c.t, err)
	c.intercept(nil)
	hasFallen := false
	importer := transfer.Importer{
		Session: c.openSession(proofjoin.Options{Timeout: transfer.DefaultRequestTimeout}), Key: c.admin, Reader: reader,
		OnProgress: func(_ transfer.Progress, report transfer.Report) error {
			if report.DocumentCount > 0 && !hasFallen {
				hasFallen = true
				c.limitUplink(bitsPerSecond / 8)
			}
			return nil
		},
	}
	_, err = importer.Run(c.t.Context())
	return err
}

// A batch is resent at its first size.
func TestKnownIssueImportTimesOutAfterASteepFallOfItsUplink(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		requireSuccess(t, cluster.importPosts(500_000))
		if err := cluster.importPosts(150_000); !errors.Is(err, proofjoin.ErrUnknownOutcome) {
			t.Errorf("the import has error %v; if the known issue is fixed, remove it and this test", err)
		}
	})
}
