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

const maxExportKiB = 128 << 10

func TestExportOfLargeDocumentsStaysWithinItsMemory(t *testing.T) {
	t.Parallel()
	if peakKiB := measureExportKiB(t, 0, 1000, 1); peakKiB > maxExportKiB {
		t.Errorf("the export took %d KiB, expected at most %d", peakKiB, maxExportKiB)
	}
}

// The pages have grown to 1,000 rows when the large documents start.
func TestExportOfLargeDocumentsAfterSmallOnes(t *testing.T) {
	t.Parallel()
	// A response carries equal bodies only once.
	for _, distinctCount := range []int{1, 2000} {
		if peakKiB := measureExportKiB(t, 1008, 2000, distinctCount); peakKiB > maxExportKiB {
			t.Errorf("the export of %d distinct bodies took %d KiB, expected at most %d", distinctCount, peakKiB, maxExportKiB)
		}
	}
}

// measureExportKiB returns the peak memory of an export of smallCount empty documents, followed by largeCount of 55 KB
// with distinctCount different bodies.
func measureExportKiB(t *testing.T, smallCount, largeCount, distinctCount int) int {
	s := startShell(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{Memory: 1500 << 20}, SchemaJSON: []byte(`{"version": 1, "collections": [
		{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 64}, {"name": "text", "type": "string"}]}]}`)})
	var input strings.Builder
	for index := range smallCount + largeCount {
		text := ""
		if index >= smallCount {
			text = fmt.Sprint(index%distinctCount) + strings.Repeat("x", 55_000)
		}
		fmt.Fprintf(&input, `{"collection":"notes","id":"%05d","text":"%s"}`+"\n", index, text)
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
	requireSuccess(t, err)
	t.Logf("peak: %d KiB", peakKiB)
	return peakKiB
}
