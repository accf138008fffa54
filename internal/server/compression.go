package server

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	// compressionLevel is the lowest that brings a feed of 100 posts below 30 KB. See journal/response-compression.md.
	compressionLevel = 4
	// A response below minCompressedBytes fits in one packet. One of maxCompressedBytes takes about 35 ms.
	minCompressedBytes = 1 << 10
	maxCompressedBytes = 2 << 20
)

// compressor takes about 1 MB beside its output.
type compressor struct {
	writer *gzip.Writer
	output bytes.Buffer
}

var compressors = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, compressionLevel) // Only an invalid level is an error.
	return &compressor{writer: writer}
}}

// compressResponse compresses the proof of a client that asks for it. That takes several times the CPU of the proof, so it
// runs in the class of large reads, and is skipped if it would have to wait or reads are queued. It thus costs no capacity.
func (s *server) compressResponse(r *request) {
	body := r.response.body
	if len(body) < minCompressedBytes || len(body) > maxCompressedBytes || !r.uri.QueryArgs().Has(api.CompressParameter) ||
		!r.header.HasAcceptEncoding("gzip") || !r.task.tryMove(s.largeReadClass) {
		return
	}
	r.connection.leaveLoop()
	c := compressors.Get().(*compressor)
	defer compressors.Put(c)
	c.output.Reset()
	c.writer.Reset(&c.output)
	// Writing to memory cannot fail.
	_, _ = c.writer.Write(body)
	_ = c.writer.Close()
	if c.output.Len() < len(body) {
		r.response.body = body[:copy(body, c.output.Bytes())]
		r.response.addHeader("Content-Encoding", "gzip")
	}
}
