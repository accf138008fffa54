package cli_test

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func TestExportOfLargeDocumentsStaysWithinItsMemory(t *testing.T) {
	t.Parallel()
	const documentCount, maxKiB = 1000, 128 << 10
	s := startShell(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{Memory: 1500 << 20}, SchemaJSON: []byte(`{"version": 1, "collections": [
		{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "text", "type": "string"}]}]}`)})
	var input strings.Builder
	for index := range documentCount {
		fmt.Fprintf(&input, `{"collection":"notes","id":"%d","text":"%s"}`+"\n", index, strings.Repeat("x", 55_000))
	}
	s.run("import $A", s.writeFile("input", input.String()))
	command := s.newCommand("export $C")
	output, err := command.StdoutPipe()
	requireSuccess(t, err)
	requireSuccess(t, command.Start())
	// The command still runs, because the rest of its output exceeds the pipe's buffer.
	_, err = io.CopyN(io.Discard, output, int64(input.Len()-1<<20))
	requireSuccess(t, err)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
	requireSuccess(t, err)
	_, err = io.Copy(io.Discard, output)
	requireSuccess(t, err)
	requireSuccess(t, command.Wait())
	peakKiB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	if t.Logf("peak: %d KiB", peakKiB); err != nil || peakKiB > maxKiB {
		t.Errorf("the export took %d KiB with error %v, expected at most %d", peakKiB, err, maxKiB)
	}
}
