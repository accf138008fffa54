package segment

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSegmentsFitTheLimitOfOpenFiles(t *testing.T) {
	const openFileLimit = 64
	var original syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: openFileLimit, Max: original.Max}))
	defer func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	set, err := openPageSet(vfs.Default, t.TempDir(), 0)
	requireNoError(t, err)
	defer set.Close()
	stream, content := set.NewStream(), make([]byte, 1<<20)
	for range 2 * openFileLimit {
		_, err := stream.Append(content, 0)
		requireNoError(t, err)
	}
	if requireNoError(t, set.Seal()); len(set.ListSealed()) > openFileLimit/4 {
		t.Errorf("the set has %d segments, expected at most %d", len(set.ListSealed()), openFileLimit/4)
	}
}
