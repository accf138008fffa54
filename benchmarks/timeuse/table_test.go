package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

func TestTablesSeparateTheSlowestReplica(t *testing.T) {
	var paths []string
	for replica := range 10 {
		executionSeconds, cores := 0.1+0.01*float64(replica), 2.0
		if replica == 3 {
			executionSeconds, cores = 0.9, 7
		}
		content := recording{Replica: uint32(replica)}
		for height := uint64(1); height <= 5; height++ {
			proposalTime := 1000 + float64(height)
			content.Heights = append(content.Heights,
				heightSample{Time: proposalTime + 0.02, Heights: [phaseCount]uint64{height, height - 1, height - 1}},
				heightSample{Time: proposalTime + executionSeconds, Heights: [phaseCount]uint64{height, height, height}, ProposalTime: proposalTime})
			content.Counters = append(content.Counters, counterSample{proposalTime, map[string]float64{"process_cpu_seconds_total": cores * float64(height)}})
		}
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(replica)))
		if err := content.writeFile(paths[replica]); err != nil {
			t.Fatal(err)
		}
	}
	var output strings.Builder
	if err := printTables(&output, paths, timeWindow{1002, 1004}); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"median of 3 blocks", "| Committed | 20; 20 | 20; 20 | 20; 20 |", "| Executed | 150; 150 | 190; 190 | 900; 900 |",
		"The last, replica 3", "| Cores: the replica | 2.0 | 2.0 | 7.0 | 7.0 |",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, &output)
		}
	}
	if printTables(&output, paths, timeWindow{2000, 3000}) == nil {
		t.Error("a window without blocks gave no error")
	}
}
