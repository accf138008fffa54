package extsort_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/proofjoin/proofjoin/internal/state/extsort"
)

func TestConcurrentWritersGiveSortedRecords(t *testing.T) {
	for _, recordCount := range []int{0, 1, 20000} {
		directory := t.TempDir()
		sorter := extsort.NewPool(directory, 4096).NewSorter()
		random := rand.New(rand.NewPCG(uint64(recordCount), 1))
		keys := make([]string, recordCount)
		for index := range keys {
			keys[index] = strings.Repeat("\x00", random.IntN(20)) + fmt.Sprint(random.IntN(5000))[1:]
		}
		var group sync.WaitGroup
		for chunk := range slices.Chunk(keys, 3000) {
			group.Go(func() {
				writer := sorter.NewWriter()
				defer writer.Close()
				for _, key := range chunk {
					writer.Add([]byte(key), []byte(key+key))
				}
			})
		}
		group.Wait()
		slices.Sort(keys)
		for range 2 {
			var actual []string
			iterator := sorter.Iterate()
			for ; iterator.IsValid(); iterator.Next() {
				if actual = append(actual, string(iterator.Key())); string(iterator.Value()) != strings.Repeat(string(iterator.Key()), 2) {
					t.Fatalf("key %q has value %q", iterator.Key(), iterator.Value())
				}
			}
			if iterator.Err() != nil || !slices.Equal(actual, keys) {
				t.Fatalf("read %d of %d keys, error %v, or their order differs", len(actual), recordCount, iterator.Err())
			}
		}
		sorter.Close()
		if files, _ := os.ReadDir(directory); len(files) > 0 {
			t.Errorf("%d files remain", len(files))
		}
	}
}

func TestIteratorReportsAWriteError(t *testing.T) {
	sorter := extsort.NewPool(filepath.Join(t.TempDir(), "missing"), 4096).NewSorter()
	defer sorter.Close()
	writer := sorter.NewWriter()
	writer.Add([]byte("key"), nil)
	writer.Close()
	if iterator := sorter.Iterate(); iterator.IsValid() || iterator.Err() == nil {
		t.Fatal("the iterator of a sorter without a directory reports no error")
	}
}

func TestWriterKeepsTheRecordsOfItsSortersApart(t *testing.T) {
	pool, random := extsort.NewPool(t.TempDir(), 4096), rand.New(rand.NewPCG(1, 1))
	sorters, expected := []*extsort.Sorter{pool.NewSorter(), pool.NewSorter(), pool.NewSorter(), pool.NewSorter()}, make([][]string, 4)
	writer := pool.NewWriter(sorters...)
	for range 5000 {
		index, key := []int{0, 0, 1, 3}[random.IntN(4)], fmt.Sprint(random.IntN(1000))
		writer.AddTo(index, []byte(key), nil)
		expected[index] = append(expected[index], key)
	}
	writer.Close()
	for index, sorter := range sorters {
		var actual []string
		iterator := sorter.Iterate()
		for ; iterator.IsValid(); iterator.Next() {
			actual = append(actual, string(iterator.Key()))
		}
		if sorter.Close(); iterator.Err() != nil || !slices.Equal(actual, slices.Sorted(slices.Values(expected[index]))) {
			t.Errorf("sorter %d has %d of %d keys, error %v, or their order differs", index, len(actual), len(expected[index]), iterator.Err())
		}
	}
}
