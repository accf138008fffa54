package segment

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// appendStripe returns the 200 records of a sealed segment with one stripe, and the content of the last.
func appendStripe(t *testing.T, set *Set, seed byte) (records []Record, lastContent []byte) {
	stream, random := set.NewStream(), rand.NewChaCha8([32]byte{seed})
	var location Location
	for range 200 {
		lastContent = make([]byte, 3000)
		_, _ = random.Read(lastContent)
		var err error
		location, err = stream.Append(lastContent, 0)
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(set.Seal(), set.Commit(nil, nil)))
	records, err := set.ListRecords(location.GetSegment())
	requireNoError(t, err)
	return records, lastContent
}

// requireRestorable destroys the 10 sectors that end with record, and restores that.
func requireRestorable(t *testing.T, set *Set, fileSystem vfs.FS, record Record, expected []byte) {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(set.getPath(record.Location.GetSegment()), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt(make([]byte, minParityCount*alignment), alignUp(record.getEnd())-minParityCount*alignment)
	requireNoError(t, errors.Join(err, file.Close()))
	if content, err := set.RestoreRecord(t.Context(), record.Location); err != nil || !bytes.Equal(content, expected) {
		t.Fatalf("the restored record has %d bytes and the error %v, expected its %d bytes", len(content), err, len(expected))
	}
}

// TestParitySurvivesAnInterruptedZeroing fails each write and sync of the zeroing of 15 scattered records in turn, and all later ones.
// The parity must then restore 10 sectors in the running set, and after a power loss that keeps any part of the unsynced writes.
func TestParitySurvivesAnInterruptedZeroing(t *testing.T) {
	for failedIndex, isFinished := 0, false; !isFinished; failedIndex++ {
		memory, remainingCount := vfs.NewCrashableMem(), -1
		set := openNodeSet(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !slices.Contains([]errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFileSync}, op.Kind) {
				return nil
			}
			if remainingCount == 0 {
				return syscall.EIO
			}
			remainingCount--
			return nil
		})), "set", 1<<30)
		records, expected := appendStripe(t, set, 1)
		var dead []Record
		for index := range 15 {
			dead = append(dead, records[10*index])
		}
		remainingCount = failedIndex
		isFinished = set.ZeroRecords(dead) == nil
		for _, percent := range []int{0, 50, 100} {
			crashed := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(uint64(failedIndex), 0))})
			requireRestorable(t, openNodeSet(t, crashed, "set", 1<<30), crashed, records[len(records)-1], expected)
		}
		requireRestorable(t, set, memory, records[len(records)-1], expected)
	}
}

func TestZeroIntentSparesALaterSegmentWithTheSameNumber(t *testing.T) {
	memory, isFailing := vfs.NewMem(), false
	set := openNodeSet(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && isFailing {
			return syscall.EIO
		}
		return nil
	})), "set", 1<<30)
	records, _ := appendStripe(t, set, 1)
	if isFailing = true; set.ZeroRecords(records[:5]) == nil {
		t.Fatal("ZeroRecords succeeded, expected the injected error")
	}
	isFailing = false
	requireNoError(t, set.Commit(nil, []uint32{0}))
	set.Release(0)
	appendStripe(t, set, 2)
	expected := readSegment(t, set, 0)
	requireNoError(t, set.Close())
	if reopened := openNodeSet(t, memory, "set", 1<<30); !bytes.Equal(readSegment(t, reopened, 0), expected) {
		t.Error("Open has changed the later segment")
	}
}

// 39b53940 accepts the versions up to NodeFormat, and its purge would leave the erased records in the parity.
func TestManifestHasAVersionThatReleasesWithoutParityRefuse(t *testing.T) {
	memory := vfs.NewMem()
	set := openNodeSet(t, memory, "set", 1<<30)
	file, err := memory.Open("set/" + ManifestName)
	requireNoError(t, err)
	version := make([]byte, 1)
	_, err = file.ReadAt(version, frameHeaderBytes)
	if requireNoError(t, errors.Join(err, file.Close(), set.Close())); version[0] <= byte(NodeFormat) {
		t.Errorf("the manifest has version %d, expected one above %d", version[0], NodeFormat)
	}
	if format := openNodeSet(t, memory, "set", 1<<30).GetOpenedFormat(); format != NodeFormat {
		t.Errorf("the format is %d, expected %d", format, NodeFormat)
	}
}
