package proofjoin_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
)

// The input has about 1 MB, and the uplink falls after the first receipt.
func TestImportSendsSmallerBatchesAfterASteepFallOfItsUplink(t *testing.T) {
	for _, bitsPerSecond := range []int{500_000, 150_000} {
		t.Run(fmt.Sprint(bitsPerSecond), func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				const lineCount = 3000
				var input strings.Builder
				for index := range lineCount {
					fmt.Fprintf(&input, `{"collection":"posts","id":"p%d","owner":"ada","topic":"go","created_at":"1999-01-01T00:00:00Z","text":%q}`+"\n", index, strings.Repeat("x", 270))
				}
				hasFallen := false
				report, err := transfer.Import{
					Session: cluster.openSession(proofjoin.Options{Timeout: transfer.DefaultRequestTimeout}), Key: cluster.admin, Input: strings.NewReader(input.String()),
					OnProgress: func(int) {
						if !hasFallen {
							hasFallen = true
							cluster.limitUplink(bitsPerSecond / 8)
						}
					},
				}.Run(t.Context())
				if err != nil || report.DocumentCount != lineCount {
					t.Errorf("the import wrote %d documents with error %v, expected %d", report.DocumentCount, err, lineCount)
				}
			})
		})
	}
}
