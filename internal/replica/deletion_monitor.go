package replica

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/state"
)

// deletionMonitor reports the last deletion that exceeded the work limit, until no job is left. It is safe for concurrent use.
type deletionMonitor struct{ warning atomic.Pointer[string] }

func (m *deletionMonitor) addBlock(logger *slog.Logger, height uint64, effects *state.Effects) {
	if blocked := effects.BlockedDeletion; blocked != nil {
		warning := fmt.Sprintf("at height %d, the deletion of account %q was blocked by a document of %q that needs over %d MiB of work; "+
			"a rebuild of the pins starts if that suffices, and a lower pin_limit in the schema prevents a repetition",
			height, blocked.Owner, blocked.Collection, state.MaxDeletionBytes>>20)
		if m.warning.Swap(&warning) == nil {
			logger.Warn("an account deletion is blocked", "reason", warning)
		}
	} else if !effects.HasJobs {
		m.warning.Store(nil)
	}
}

func (m *deletionMonitor) getWarning() string {
	if warning := m.warning.Load(); warning != nil {
		return *warning
	}
	return ""
}
