package segment

import (
	"errors"
	"path"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOnlyALastingReadErrorIsCorruption(t *testing.T) {
	for _, test := range []struct {
		name, fileName string
		kind           errorfs.OpKind
		isScan         bool
	}{
		{"manifest", ManifestName, errorfs.OpFileRead, false},
		{"inode", getSegmentName(0), errorfs.OpOpen, false},
		{"record", getSegmentName(0), errorfs.OpFileReadAt, false},
		{"scan", getSegmentName(0), errorfs.OpFileReadAt, true},
	} {
		for duration, expected := range map[time.Duration]error{time.Second: nil, time.Hour: ErrCorrupt} {
			synctest.Test(t, func(t *testing.T) {
				memory := vfs.NewMem()
				set, err := openPageSet(memory, "set", 0)
				requireNoError(t, err)
				location, err := set.NewStream().Append([]byte("record"), 0)
				requireNoError(t, errors.Join(err, set.Commit(nil, nil), set.Close()))
				start := time.Now()
				set, err = openPageSet(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == test.kind && path.Base(op.Path) == test.fileName && time.Since(start) < duration {
						return syscall.EIO
					}
					return nil
				})), "set", 0)
				if err == nil && test.isScan {
					err = set.Scan(0, func([]Location, [][]byte) error { return nil })
				} else if err == nil {
					_, err = new(Reader).Read(set, []Location{location})
				}
				if !errors.Is(err, expected) || time.Since(start) == 0 {
					t.Errorf("%s unreadable for %v: error is %v after %v, expected %v after a retry", test.name, duration, err, time.Since(start), expected)
				}
			})
		}
	}
}
