package clustertest

import (
	"strings"
	"sync"
	"testing"
)

// shortModeTests has the names of the tests that have called IncludeInShortMode.
var shortModeTests sync.Map

// IncludeInShortMode lets the top-level test t and its subtests run under `go test -short`, which
// skips every other test at its first call of GetExecutable, GetExecutableExclusively, Init or Start.
func IncludeInShortMode(t testing.TB) {
	shortModeTests.Store(t.Name(), struct{}{})
}

func skipUnlessIncluded(t testing.TB) {
	t.Helper()
	topLevelName, _, _ := strings.Cut(t.Name(), "/")
	if _, isIncluded := shortModeTests.Load(topLevelName); testing.Short() && !isIncluded {
		t.Skip("replica processes are too slow for short mode")
	}
}
