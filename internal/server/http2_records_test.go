package server

import (
	"testing"

	"golang.org/x/net/http2"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// A client hedges a response that it cannot see arrive. crypto/tls returns one record from each Read into a buffer this large,
// unless an alert follows.
func TestHTTP2HeaderAndEachFrameHaveTheirOwnRecord(t *testing.T) {
	t.Parallel()
	const frameHeaderBytes = 9
	f := startFrameFixture(t, 16)
	c := f.connect(t)
	c.ping()
	c.sendRequest(1, api.QueryPath, f.feed)
	for record, dataCount := make([]byte, 1<<16), 0; ; {
		recordBytes, err := c.connection.Read(record)
		requireNoError(t, err)
		frameType, flags := http2.FrameType(record[3]), http2.Flags(record[4])
		if frameBytes := frameHeaderBytes + (int(record[0])<<16 | int(record[1])<<8 | int(record[2])); frameBytes != recordBytes {
			t.Fatalf("a record of %d bytes starts with a %v frame of %d, expected equal lengths", recordBytes, frameType, frameBytes)
		}
		if frameType != http2.FrameData {
			continue
		}
		if dataCount++; flags.Has(http2.FlagDataEndStream) {
			t.Logf("the feed has %d frames", dataCount)
			return
		}
	}
}
