package main

import (
	"maps"
	"math"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

func TestDiskRunsContinueOnStoredCounts(t *testing.T) {
	t.Cleanup(func() { debug.SetMemoryLimit(math.MaxInt64) })
	directory, names := filepath.Join(t.TempDir(), "systems"), slices.Sorted(maps.Keys(diskSystems))
	if err := loadDiskSystems(directory, names, generateDataset(0.01), 4<<30, 2); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		for runIndex := range 2 {
			if err := measureDiskRun(directory, name, runIndex); err != nil {
				t.Fatalf("%s, run %d: %v", name, runIndex, err)
			}
		}
		if err := measureDiskRun(directory, name, 3); err == nil || !strings.Contains(err.Error(), "like count") {
			t.Errorf("%s: run 3 without run 2 returned %v, expected an error about a like count", name, err)
		}
	}
}
