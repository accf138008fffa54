package failover_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

const (
	downlinkBytesPerSecond = 8000
	packetBytes            = 1024
	recordBytes            = 16 << 10
	feedBytes              = 42 << 10
)

// sharedDownlink is a transport whose responses share one slow link, packet by packet, and arrive in whole TLS records.
// Sending on linkLock acquires the link, because simulated time does not advance while a goroutine waits for a mutex.
type sharedDownlink struct {
	linkLock             chan struct{}
	hasHeaderInOwnRecord bool
}

func (d *sharedDownlink) transferBytes(ctx context.Context, byteCount int) error {
	for ; byteCount > 0 && ctx.Err() == nil; byteCount -= packetBytes {
		d.linkLock <- struct{}{}
		time.Sleep(packetBytes * time.Second / downlinkBytesPerSecond)
		<-d.linkLock
	}
	return ctx.Err()
}

func (d *sharedDownlink) RoundTrip(request *http.Request) (*http.Response, error) {
	firstBytes := recordBytes
	if d.hasHeaderInOwnRecord {
		firstBytes = packetBytes
	}
	if err := d.transferBytes(request.Context(), firstBytes); err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	go func() {
		_, err := writer.Write(make([]byte, firstBytes))
		for sentBytes := firstBytes; sentBytes < feedBytes && err == nil; sentBytes += recordBytes {
			record := make([]byte, min(recordBytes, feedBytes-sentBytes))
			if err = d.transferBytes(request.Context(), len(record)); err == nil {
				_, err = writer.Write(record)
			}
		}
		writer.CloseWithError(err)
	}()
	return &http.Response{StatusCode: http.StatusOK, ContentLength: feedBytes, Body: reader}, nil
}

// The feed takes 5.4 s on the link, and its first record 2.05 s, which exceeds every hedge delay.
func TestKnownIssueHeadersInAFullTLSRecordHideASlowDownload(t *testing.T) {
	t.Parallel()
	for _, hasHeaderInOwnRecord := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			pool, err := newPool(t.Context(), failover.Config{
				Endpoints: []string{"http://r0", "http://r1", "http://r2", "http://r3"}, MaxInFlight: maxInFlight,
				Transport: &sharedDownlink{linkLock: make(chan struct{}, 1), hasHeaderInOwnRecord: hasHeaderInOwnRecord},
			})
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			_, err = pool.Call(ctx, failover.Request{Path: api.QueryPath, Prepare: func() ([]byte, failover.Verifier) {
				return nil, func(*failover.Response) error { return nil }
			}})
			if (err == nil) != hasHeaderInOwnRecord {
				t.Errorf("hasHeaderInOwnRecord is %t and the error is %v, expected an error only if it is false", hasHeaderInOwnRecord, err)
			}
			time.Sleep(callTimeout) // The canceled transfers end.
		})
	}
}
