package store

import (
	"io"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// directAlignment divides the address, offset and length of a direct read.
	directAlignment = 4 << 10
	// sequentialReadBytes is the length of a direct read from a file that is read in sequence.
	sequentialReadBytes = 256 << 10
)

// directFile reads a table without the kernel's page cache.
type directFile struct {
	vfs.File
	reader *directReader
	// window is nil unless one goroutine reads the file in sequence.
	window *readBuffer
}

// readBuffer holds the bytes of a file from offset on.
type readBuffer struct {
	memory, content []byte
	offset          int64
	request         readRequest
}

// directReader opens files for direct reads.
type directReader struct {
	queue   *readQueue
	buffers sync.Pool
}

func newDirectReader() (*directReader, error) {
	queue, err := newReadQueue()
	if err != nil {
		return nil, err
	}
	reader := &directReader{queue: queue}
	reader.buffers.New = func() any { return newReadBuffer() }
	return reader, nil
}

func newReadBuffer() *readBuffer { return &readBuffer{request: readRequest{done: make(chan int64, 1)}} }

func (r *directReader) close() error { return r.queue.close() }

// wrapFile returns file, which nothing has read yet, with direct reads.
func (r *directReader) wrapFile(file vfs.File, isSequential bool) (vfs.File, error) {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return nil, err
	}
	wrapped := &directFile{File: file, reader: r}
	if isSequential {
		wrapped.window = newReadBuffer()
	}
	return wrapped, nil
}

// ReadAt implements vfs.File.
func (f *directFile) ReadAt(destination []byte, offset int64) (int, error) {
	buffer, minLength := f.window, sequentialReadBytes
	if buffer == nil {
		buffer, minLength = f.reader.buffers.Get().(*readBuffer), 0
		defer f.reader.buffers.Put(buffer)
		buffer.content = nil
	}
	if offset < buffer.offset || offset+int64(len(destination)) > buffer.offset+int64(len(buffer.content)) {
		if err := f.fillBuffer(buffer, offset, max(len(destination), minLength)); err != nil {
			return 0, err
		}
	}
	count := copy(destination, buffer.content[min(offset-buffer.offset, int64(len(buffer.content))):])
	if count < len(destination) {
		return count, io.EOF
	}
	return count, nil
}

// fillBuffer reads the aligned range that covers length bytes at offset, up to the end of the file.
func (f *directFile) fillBuffer(buffer *readBuffer, offset int64, length int) error {
	buffer.offset, buffer.content = offset&^(directAlignment-1), nil
	length = (int(offset-buffer.offset) + length + directAlignment - 1) &^ (directAlignment - 1)
	if len(buffer.memory) < length {
		memory := make([]byte, length+length/4+directAlignment)
		buffer.memory = memory[-uintptr(unsafe.Pointer(&memory[0]))&(directAlignment-1):]
	}
	count, err := f.reader.queue.read(&buffer.request, f.Fd(), buffer.memory[:length], buffer.offset)
	buffer.content = buffer.memory[:count]
	return err
}

// Prefetch implements vfs.File. It does nothing, because no direct read would use the kernel's cache.
func (*directFile) Prefetch(int64, int64) error { return nil }
