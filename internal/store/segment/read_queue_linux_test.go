package segment

import (
	"runtime"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFinishedReadDoesNotRetainItsReader(t *testing.T) {
	set, err := openPageSet(vfs.Default, t.TempDir(), 0)
	requireNoError(t, err)
	defer set.Close()
	location, err := set.NewStream().Append([]byte("record"), 1)
	requireNoError(t, err)
	requireNoError(t, set.Commit(nil, nil))
	reader := new(Reader)
	_, err = reader.Read(set, []Location{location})
	requireNoError(t, err)
	reference := weak.Make(reader)
	if runtime.GC(); reference.Value() != nil {
		t.Error("the reader is reachable after its read, expected it to be collected")
	}
}
