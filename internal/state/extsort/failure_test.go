package extsort

import (
	"errors"
	"syscall"
	"testing"
)

// After a failed write, a run's offset can lie inside a record.
func TestIterateReadsNoRunAfterAFailedWrite(t *testing.T) {
	sorter := NewPool(t.TempDir(), 4096).NewSorter()
	defer sorter.Close()
	writer := sorter.NewWriter()
	writer.Add([]byte("key"), make([]byte, 500))
	writer.Close()
	if err := sorter.flushes.Wait(); err != nil {
		t.Fatal(err)
	}
	sorter.runs[0].offset++
	sorter.flushes.Go(func() error { return syscall.EIO })
	if iterator := sorter.Iterate(); iterator.IsValid() || !errors.Is(iterator.Err(), syscall.EIO) {
		t.Errorf("error is %v, expected EIO", iterator.Err())
	}
}
