package jsonl

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"runtime"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

const (
	// batchBytes is the length of text at which a batch of lines is complete.
	batchBytes = 128 << 10
	// maxParserCount is about where the one goroutine that reads the lines becomes the limit.
	maxParserCount = 16
)

// batch holds consecutive documents, and the error that follows them, once parsed is closed.
type batch struct {
	documents []schema.Document
	err       error
	parsed    chan struct{}
}

// All iterates over the documents in order, and ends after the first error. It reads ahead and
// parses in parallel, so the caller must not use r afterwards.
func (r *Reader) All() iter.Seq2[schema.Document, error] {
	return func(yield func(schema.Document, error) bool) {
		batches, stopped := make(chan *batch, min(runtime.GOMAXPROCS(0), maxParserCount)), make(chan struct{})
		defer close(stopped)
		go r.sendBatches(batches, stopped)
		for next := range batches {
			<-next.parsed
			for _, document := range next.documents {
				if !yield(document, nil) {
					return
				}
			}
			if next.err != nil {
				yield(schema.Document{}, next.err)
				return
			}
		}
	}
}

// sendBatches starts a parser for each batch of lines, until the input ends or stopped is closed.
func (r *Reader) sendBatches(batches chan<- *batch, stopped <-chan struct{}) {
	defer close(batches)
	for err := error(nil); err == nil; {
		var lines []line
		lines, err = r.readLines()
		next := &batch{parsed: make(chan struct{})}
		if !errors.Is(err, io.EOF) {
			next.err = err
		}
		select {
		case batches <- next:
			go r.parseBatch(next, lines)
		case <-stopped:
			return
		}
	}
}

// readLines returns copies of the lines of one batch, and the error that ended it early.
func (r *Reader) readLines() (lines []line, err error) {
	for byteCount := 0; byteCount < batchBytes; {
		next, err := r.readLine()
		if err != nil {
			return lines, err
		}
		next.text = bytes.Clone(next.text)
		lines, byteCount = append(lines, next), byteCount+len(next.text)
	}
	return lines, nil
}

func (r *Reader) parseBatch(destination *batch, lines []line) {
	defer close(destination.parsed)
	destination.documents = make([]schema.Document, 0, len(lines))
	for _, source := range lines {
		document, err := r.parseDocument(source)
		if err != nil {
			destination.err = err
			return
		}
		destination.documents = append(destination.documents, document)
	}
}
