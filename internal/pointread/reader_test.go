package pointread

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const keyCount = 600

// fixture is a database with tiny blocks and tables, whose merger concatenates.
type fixture struct {
	t        *testing.T
	options  *pebble.Options
	database *pebble.DB
	reader   *Reader
	random   *rand.Rand
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFixture(t *testing.T, seed uint64, memoryBytes int64) *fixture {
	options := &pebble.Options{
		FS: vfs.NewMem(), DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, DisableAutomaticCompactions: true,
		Logger: silentLogger{pebble.DefaultLogger},
	}
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{BlockSize: 256, IndexBlockSize: 256, FilterPolicy: bloom.FilterPolicy(10)}
		options.TargetFileSizes[level] = 16 << 10
	}
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	options.EnsureDefaults()
	f := &fixture{t: t, options: options, reader: NewReader("db", options, memoryBytes), random: rand.New(rand.NewPCG(seed, 0))}
	var err error
	f.database, err = pebble.Open("db", options)
	requireNoError(t, err)
	f.reader.SetDatabase(f.database)
	t.Cleanup(func() {
		f.reader.SetDatabase(nil)
		requireNoError(t, f.database.Close())
	})
	return f
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// getKey returns ascending keys, of which every other one extends the one before it.
func getKey(number int) []byte {
	return fmt.Appendf(nil, "key%04d%s", number/2, strings.Repeat("\x00", number%2))
}

// ingest adds one table with random changes to a random range of keys.
func (f *fixture) ingest() {
	file, err := f.options.FS.Create("staged.sst", vfs.WriteCategoryUnspecified)
	requireNoError(f.t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), f.options.MakeWriterOptions(0, pebble.FormatTableFormatV6.MaxTableFormat()))
	start := f.random.IntN(keyCount / 2)
	for number := start; number < start+keyCount/2; number += 1 + f.random.IntN(3) {
		value := bytes.Repeat(fmt.Appendf(nil, "%08x", f.random.Uint32()), 1+f.random.IntN(20))
		switch choice := f.random.IntN(1000); {
		case choice < 100:
			err = writer.Delete(getKey(number))
		case choice == 100:
			err = writer.Set(getKey(number), bytes.Repeat(value, 1+maxKeptBlockBytes/len(value)))
		case choice < 400:
			err = writer.Set(getKey(number), value)
		default:
			err = writer.Merge(getKey(number), value)
		}
		requireNoError(f.t, err)
	}
	requireNoError(f.t, writer.Close())
	requireNoError(f.t, f.database.Ingest(f.t.Context(), []string{"staged.sst"}))
	f.reader.RefreshTables()
}

func (f *fixture) compact(start, end int) {
	requireNoError(f.t, f.database.Compact(f.t.Context(), getKey(start), getKey(end), false))
}

// getRecord returns nil for an absent key.
func (f *fixture) getRecord(key []byte) (record []byte, err error) {
	err = f.reader.ReadRecord(key, func(content []byte) error {
		record = bytes.Clone(content)
		return nil
	})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	return record, err
}

func (f *fixture) getExpectedRecord(key []byte) []byte {
	record, closer, err := f.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	requireNoError(f.t, err)
	defer closer.Close()
	return bytes.Clone(record)
}

func (f *fixture) requireRecordsMatch() {
	f.t.Helper()
	for number := range keyCount + 2 {
		actual, err := f.getRecord(getKey(number))
		requireNoError(f.t, err)
		if expected := f.getExpectedRecord(getKey(number)); !bytes.Equal(actual, expected) {
			f.t.Fatalf("key %q has record %.80q, expected %.80q", getKey(number), actual, expected)
		}
	}
}

func TestRecordsMatchPebble(t *testing.T) {
	for seed := range uint64(8) {
		f := newFixture(t, seed, 64<<10)
		for range 40 {
			f.ingest()
			f.requireRecordsMatch()
			// A snapshot makes compactions keep several versions of a key, which then span blocks.
			if seed%2 == 1 && f.random.IntN(2) == 0 {
				snapshot := f.database.NewSnapshot()
				t.Cleanup(func() { requireNoError(t, snapshot.Close()) })
			}
			if start := f.random.IntN(4 * keyCount); start < keyCount {
				f.compact(start, start+keyCount/4)
				f.reader.RefreshTables()
				f.requireRecordsMatch()
			}
		}
	}
}

func TestReadDuringCompactionFailsOrMatches(t *testing.T) {
	f := newFixture(t, 0, 64<<10)
	var matchCount atomic.Int64
	for range 20 {
		f.ingest()
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				for number := range keyCount {
					if actual, err := f.getRecord(getKey(number)); err != nil {
						continue
					} else if expected := f.getExpectedRecord(getKey(number)); !bytes.Equal(actual, expected) {
						t.Errorf("key %q has record %.80q, expected %.80q", getKey(number), actual, expected)
					}
					matchCount.Add(1)
				}
			})
		}
		f.compact(0, keyCount)
		readers.Wait()
	}
	if matchCount.Load() == 0 {
		t.Error("all reads failed, expected some to succeed")
	}
}

// An open file would keep a purged document on disk.
func TestDeletedTablesAreClosed(t *testing.T) {
	f := newFixture(t, 0, 64<<10)
	f.ingest()
	f.ingest()
	f.requireRecordsMatch()
	newest := (*f.reader.runs.Load())[0][0]
	f.compact(0, keyCount)
	isClosed := func() bool {
		newest.mutex.RLock()
		defer newest.mutex.RUnlock()
		return newest.isUnavailable
	}
	for deadline := time.Now().Add(10 * time.Second); !isClosed(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("table %d is open 10 s after its compaction, expected it to be closed", newest.number)
		}
	}
}

func TestDamagedBlockFailsTheRead(t *testing.T) {
	f := newFixture(t, 0, 64<<10)
	f.ingest()
	damaged := (*f.reader.runs.Load())[0][0]
	file, err := f.options.FS.OpenReadWrite(fmt.Sprintf("db/%06d.sst", damaged.number), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 8)
	requireNoError(t, errors.Join(err, file.Close()))
	if _, err := f.getRecord(damaged.firstKey); !pebble.IsCorruptionError(err) {
		t.Errorf("read returned %v, expected a corruption error", err)
	}
}

func TestReadsAreDisabledBeyondTheMemory(t *testing.T) {
	f := newFixture(t, 0, 2)
	f.ingest()
	if _, err := f.getRecord(getKey(0)); !errors.Is(err, errDisabled) {
		t.Errorf("read returned %v, expected %v", err, errDisabled)
	}
}
