package segment

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openPageSet(fileSystem vfs.FS, directory string, segmentBytes int64) (*Set, error) {
	return Open(directory, Options{FS: fileSystem, Format: PageFormat, SegmentBytes: segmentBytes})
}

func requireRecords(t *testing.T, set *Set, random *rand.Rand, expected map[Location][]byte) {
	t.Helper()
	var locations []Location
	for location := range expected {
		locations = append(locations, location)
	}
	slices.Sort(locations)
	if random.IntN(2) == 0 {
		random.Shuffle(len(locations), func(a, b int) { locations[a], locations[b] = locations[b], locations[a] })
	}
	var reader Reader
	for batch := range slices.Chunk(locations, 1+random.IntN(MaxBatchLength)) {
		contents, err := reader.Read(set, batch)
		requireNoError(t, err)
		for index, location := range batch {
			if !bytes.Equal(contents[index], expected[location]) {
				t.Fatalf("record at %v has %d bytes that differ from the expected %d", location, len(contents[index]), len(expected[location]))
			}
		}
	}
}

// TestRecordsOfEverySize reads records from buffers and from files, singly, merged and by Scan.
func TestRecordsOfEverySize(t *testing.T) {
	for name, fileSystem := range map[string]vfs.FS{"memory": vfs.NewMem(), "operating system": vfs.Default} {
		t.Run(name, func(t *testing.T) {
			directory, random, expected := t.TempDir(), rand.New(rand.NewPCG(1, 2)), map[Location][]byte{}
			set, err := openPageSet(fileSystem, directory, 3*scanBytes)
			requireNoError(t, err)
			streams := []*Stream{set.NewStream(), set.NewStream()}
			for step := range 3000 {
				content := make([]byte, 1+random.IntN([]int{20, 3000, 3000, 40_000}[random.IntN(4)]))
				if step%1000 == 500 {
					content = make([]byte, 2*scanBytes+step)
				}
				content[0] = byte(step)
				location, err := streams[random.IntN(2)].Append(content, 1)
				requireNoError(t, err)
				if expected[location] = content; step%700 == 0 {
					requireRecords(t, set, random, expected)
					requireNoError(t, set.Commit(nil, nil))
				}
			}
			requireNoError(t, errors.Join(set.Commit([]byte("state"), nil), set.Close()))
			set, err = openPageSet(fileSystem, directory, 0)
			requireNoError(t, err)
			defer set.Close()
			requireRecords(t, set, random, expected)
			for _, info := range set.ListSealed() {
				requireNoError(t, set.Scan(info.Number, func(locations []Location, contents [][]byte) error {
					for index, location := range locations {
						if !bytes.Equal(contents[index], expected[location]) {
							t.Fatalf("scanned record at %v differs from the appended one", location)
						}
						delete(expected, location)
					}
					return nil
				}))
			}
			if len(expected) > 0 || string(set.GetState()) != "state" {
				t.Errorf("the scans missed %d records and the state is %q, expected 0 and \"state\"", len(expected), set.GetState())
			}
		})
	}
}

func TestLaterFormatIsNotCorruption(t *testing.T) {
	memory := vfs.NewMem()
	set, err := openPageSet(memory, "store", 0)
	requireNoError(t, err)
	requireNoError(t, errors.Join(set.replaceManifest(appendFrame(nil, []byte{byte(PageFormat) + 1})), set.Close()))
	if _, err := openPageSet(memory, "store", 0); !errors.Is(err, ErrUnknownVersion) || errors.Is(err, ErrCorrupt) {
		t.Errorf("error is %v, expected only %v", err, ErrUnknownVersion)
	}
}

// FuzzSegment gives the input to the parsers as a manifest and as a segment. A scanned record must be readable.
func FuzzSegment(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte("first")), []byte("second")))
	f.Add([]byte{byte(PageFormat), 1, 0, 9, 0, 0, 0, 0, 0, 0, 0, 1, 's'})
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _, _ = (&Set{format: PageFormat}).parseManifest(input)
		set, err := openPageSet(vfs.NewMem(), "store", 0)
		requireNoError(t, err)
		defer set.Close()
		created, err := set.createFile(nil)
		requireNoError(t, err)
		data := append(bytes.Clone(input), make([]byte, alignUp(len(input))-len(input))...)
		_, err = created.WriteAt(data, 0)
		requireNoError(t, err)
		created.writtenBytes.Store(int64(len(data)))
		if err := set.Scan(created.number, func(locations []Location, contents [][]byte) error {
			for index := range locations {
				if read, err := new(Reader).Read(set, locations[index:index+1]); err != nil || !bytes.Equal(read[0], contents[index]) {
					t.Fatalf("read at %v returned %x, %v, expected %x", locations[index], read, err, contents[index])
				}
			}
			return nil
		}); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("error is %v, expected %v", err, ErrCorrupt)
		}
	})
}
