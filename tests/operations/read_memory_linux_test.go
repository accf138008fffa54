package operations

import (
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// BenchmarkLargeReads reports the peak memory of the smallest replica while writes each check 64 MB of documents.
func BenchmarkLargeReads(b *testing.B) {
	const documentCount, checkCount = 2000, 500
	f := startFixture(b, cluster.InitOptions{Replicas: 1, Settings: config.Settings{Memory: 128 << 20}, SchemaJSON: []byte(`{"version": 1, "collections": [
		{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, {"name": "text", "type": "string", "max_bytes": 130000}]}]}`)})
	keys := []*proofjoin.Key{f.key}
	f.writeAll(keys, documentCount, 1, func(_ string, number int) proofjoin.Operation {
		return proofjoin.Put("notes", proofjoin.Fields{"id": number, "text": strings.Repeat("x", 128_000)})
	})
	readPeakMiB := func() uint64 {
		process, err := procfs.NewProc(f.Replicas[0].PID())
		requireNoError(b, err)
		status, err := process.NewStatus()
		requireNoError(b, err)
		return status.VmHWM >> 20
	}
	initialMiB := readPeakMiB()
	for b.Loop() {
		f.writeAll(keys, 16*checkCount, checkCount, func(_ string, number int) proofjoin.Operation {
			return proofjoin.Check("notes", proofjoin.Fields{"id": number % documentCount}).IfPresent()
		})
	}
	b.ReportMetric(float64(initialMiB), "initial-peak-MiB")
	b.ReportMetric(float64(readPeakMiB()), "peak-MiB")
}
