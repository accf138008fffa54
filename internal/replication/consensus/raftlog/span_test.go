package raftlog

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// buildCheckpointedLog returns a log in which segment s has the entries 2s-1 and 2s, and a checkpoint follows each segment.
func buildCheckpointedLog(t *testing.T, segmentCount uint64) (*vfs.MemFS, *Log) {
	files := vfs.NewCrashableMem()
	log := openLog(t, files)
	for index := uint64(1); index <= 2*segmentCount; index++ {
		if appendEntry(t, log, index, fmt.Sprintf("payload %03d", index)); index%2 == 0 {
			requireNoError(t, log.Compact(Base{}, Base{Index: index, Term: 1}))
		}
	}
	return files, log
}

func TestOpenReadsNoSegmentBeforeTheCheckpoint(t *testing.T) {
	const segmentCount = 3 * maxCachedSpans
	files, log := buildCheckpointedLog(t, segmentCount)
	appendEntry(t, log, 2*segmentCount+1, "tail")
	expected := readModel(t, log).describe()
	var opened []string
	log = openLog(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && operation.Path != testDirectory+"/"+endFileName {
			opened = append(opened, operation.Path)
		}
		return nil
	})))
	if !slices.Equal(slices.Compact(opened), []string{log.getPath(segmentCount + 1)}) || len(log.locations) != 1 {
		t.Errorf("Open has read %v and indexed %d entries, expected the newest segment and 1 entry", opened, len(log.locations))
	}
	if actual := readModel(t, log).describe(); actual != expected || len(log.spanCache.entries) != maxCachedSpans {
		t.Errorf("log is %s with %d cached spans, expected %s with %d", actual, len(log.spanCache.entries), expected, maxCachedSpans)
	}
	if count := len(log.ListCheckpoints(t.Context())); count != segmentCount {
		t.Errorf("log lists %d checkpoints, expected %d", count, segmentCount)
	}
	entryBytes := CountEntryBytes(len("payload 001"))
	if actual := log.FindTail(int64(CountEntryBytes(len("tail")) + 5*entryBytes)); actual != 2*segmentCount-4 {
		t.Errorf("the tail follows index %d, expected %d", actual, 2*segmentCount-4)
	}
	if last, excessBytes, err := log.Skip(Base{Index: 1, Term: 1}, math.MaxUint64, 4*entryBytes+1); err != nil || last.Index != 6 || excessBytes != entryBytes-1 {
		t.Errorf("Skip returns index %d, %d excess bytes and error %v, expected 6 and %d", last.Index, excessBytes, err, entryBytes-1)
	}
}

func TestDamageBeforeTheCheckpointAffectsOnlyItsSegment(t *testing.T) {
	original, log := buildCheckpointedLog(t, 3)
	path := log.getPath(2)
	content := readFile(t, original, path)
	damages := map[string][]byte{"deleted": nil}
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 0x10
		damages[fmt.Sprint("flipped at ", offset)], damages[fmt.Sprint("truncated at ", offset)] = flipped, content[:offset]
	}
	for name, damaged := range damages {
		files := original.CrashClone(vfs.CrashCloneCfg{})
		if writeFile(t, files, path, damaged); damaged == nil {
			requireNoError(t, files.Remove(path))
		}
		if err := verifyReadOnly(files); err == nil {
			t.Fatalf("%s: VerifyAll reports no damage", name)
		}
		log, reportCount := openLog(t, files), 0
		log.OnDamage = func(error) { reportCount++ }
		if _, err := log.Read(2, 4, math.MaxInt); !errors.Is(err, ErrCompacted) || reportCount != 1 {
			t.Fatalf("%s: error is %v with %d reports, expected ErrCompacted and 1", name, err, reportCount)
		}
		for _, after := range []uint64{0, 4} {
			if entries, err := log.Read(after, after+2, math.MaxInt); err != nil || len(entries) != 2 {
				t.Fatalf("%s: read %d entries after index %d with error %v, expected 2", name, len(entries), after, err)
			}
		}
		requireNoError(t, log.Compact(Base{Index: 4, Term: 1}, log.GetCheckpoint()))
		if segments, err := log.listSegments(); err != nil || segments[0] != 3 {
			t.Fatalf("%s: segments are %v with error %v, expected 3 as the first", name, segments, err)
		}
	}
}

func TestTruncatedSegmentYieldsNoReplacedEntry(t *testing.T) {
	files := vfs.NewMem()
	log := openLog(t, files)
	appendEntry(t, log, 1, "replaced")
	length := log.length
	appendEntry(t, log, 1, "accepted")
	requireNoError(t, log.Compact(Base{}, Base{Index: 1, Term: 1}))
	writeFile(t, files, log.getPath(1), readFile(t, files, log.getPath(1))[:length])
	if entries, err := openLog(t, files).Read(0, 1, 1); !errors.Is(err, ErrCorrupt) {
		t.Errorf("read %v with error %v, expected ErrCorrupt", entries, err)
	}
}

// BenchmarkOpen opens a log of 10 blocks/s of 400 KB, with a checkpoint every 15 s, as each start of a replica does.
func BenchmarkOpen(b *testing.B) {
	for _, minuteCount := range []uint64{1, 16} {
		b.Run(fmt.Sprint("minutes=", minuteCount), func(b *testing.B) {
			directory, data := b.TempDir(), make([]byte, 400_000)
			log, err := Open(vfs.Default, directory)
			requireNoError(b, err)
			for index := uint64(1); index < 600*minuteCount; index++ {
				requireNoError(b, log.Write(Batch{Entries: []*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: data}}}))
				if index%150 == 0 {
					requireNoError(b, log.Compact(Base{}, Base{Index: index - 50, Term: 1}))
				}
			}
			for b.Loop() {
				requireNoError(b, log.Close())
				log, err = Open(vfs.Default, directory)
				requireNoError(b, err)
			}
			requireNoError(b, log.Close())
			heapBytes := measureHeapBytes()
			runtime.KeepAlive(log)
			b.ReportMetric(heapBytes-measureHeapBytes(), "index-bytes")
		})
	}
}

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}
