package operations

import (
	"os"
	"strings"
	"testing"
)

func TestSystemdUnitHasNoStartLimit(t *testing.T) {
	t.Parallel()
	unit, err := os.ReadFile("../../deploy/proofjoin.service")
	requireNoError(t, err)
	unitSection, _, _ := strings.Cut(string(unit), "[Service]") // systemd ignores the key in that section.
	requireContains(t, unitSection, "\nStartLimitIntervalSec=0\n")
}
