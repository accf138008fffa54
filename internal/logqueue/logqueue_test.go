package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputKeepsTheNewestLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer := NewWriter(output, len("97\n98\n99\n"))
		for index := range 100 {
			fmt.Fprintf(writer, "%02d\n", index)
			synctest.Wait()
		}
		start := time.Now()
		if writer.Flush(time.Second); time.Since(start) != time.Second {
			t.Errorf("Flush took %v, expected its timeout of 1s", time.Since(start))
		}
		go func() {
			writer.Flush(time.Hour)
			output.Close()
		}()
		const expected = "00\n97\n98\n99\n"
		if written, _ := io.ReadAll(reader); string(written) != expected || writer.GetDroppedCount() != 96 {
			t.Errorf("wrote %q and dropped %d lines, expected %q and 96", written, writer.GetDroppedCount(), expected)
		}
	})
}

// limitedDisk fails a write beyond freeBytes.
type limitedDisk struct {
	content   bytes.Buffer
	freeBytes int
}

func (d *limitedDisk) Write(data []byte) (int, error) {
	count, _ := d.content.Write(data[:min(len(data), d.freeBytes)])
	if d.freeBytes -= count; count < len(data) {
		return count, syscall.ENOSPC
	}
	return count, nil
}

func TestLinesResumeAfterAFullDisk(t *testing.T) {
	disk := &limitedDisk{freeBytes: len("first\nsec")}
	writer := NewWriter(disk, 1<<10)
	for _, line := range []string{"first", "second", "third"} {
		fmt.Fprintln(writer, line)
	}
	writer.Flush(time.Hour)
	disk.freeBytes = 100
	fmt.Fprintln(writer, "fourth")
	fmt.Fprintln(writer, "fifth")
	writer.Flush(time.Hour)
	const expected = "first\nsec\nfourth\nfifth\n"
	if disk.content.String() != expected || writer.GetDroppedCount() != 2 {
		t.Errorf("wrote %q and dropped %d lines, expected %q and 2", disk.content.String(), writer.GetDroppedCount(), expected)
	}
}
