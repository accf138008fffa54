package state_test

import (
	"flag"
	"testing"
)

// TestMain limits -seeds in short mode.
func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		*seedCount = min(*seedCount, 10)
	}
	m.Run()
}
