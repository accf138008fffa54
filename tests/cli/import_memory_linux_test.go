package cli_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

// Each write of the import changes 1,000 random positions in each index.
func TestLargeWritesStayWithinTwiceASmallMemory(t *testing.T) {
	t.Parallel()
	const memoryBytes, indexCount, documentCount = 128 << 20, 15, 30_000
	var fields, indexes []string
	for number := range indexCount {
		fields = append(fields, fmt.Sprintf(`{"name": "f%d", "type": "int"}`, number))
		indexes = append(indexes, fmt.Sprintf(`{"name": "by_f%d", "fields": ["f%[1]d"]}`, number))
	}
	s := startShell(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{Memory: memoryBytes}, SchemaJSON: fmt.Appendf(nil, `{"version": 1, "collections": [
		{"name": "rows", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}, %s], "indexes": [%s]}]}`, strings.Join(fields, ","), strings.Join(indexes, ","))})
	var input strings.Builder
	random := rand.New(rand.NewPCG(1, 1))
	for id := range documentCount {
		fmt.Fprintf(&input, `{"collection":"rows","id":%d`, id)
		for number := range indexCount {
			fmt.Fprintf(&input, `,"f%d":%d`, number, random.Int32())
		}
		input.WriteString("}\n")
	}
	s.run("import $A", s.writeFile("input", input.String()))
	process, err := procfs.NewProc(s.cluster.Replicas[0].PID())
	requireSuccess(t, err)
	status, err := process.NewStatus()
	requireSuccess(t, err)
	if t.Logf("peak: %d MiB", status.VmHWM>>20); status.VmHWM > 2*memoryBytes {
		t.Errorf("the peak is %d bytes, expected at most %d", status.VmHWM, 2*memoryBytes)
	}
}
