package injector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

const (
	// largePagePostCount posts of maxPostBytes, each with a quoted one, give a response of 33 MB.
	largePagePostCount    = 1000
	minLargeResponseBytes = 32_000_000
	largePageTemplate     = `{"collection": "posts", "where": [{"field": "topic", "value": "` + referrerTopic + `"}], "order_by": ["created_at"], "limit": 1000,
		"join": [{"name": "quoted", "collection": "posts", "where": [{"field": "id", "parent": "quote"}]}]}`
	// A slow download reads slowReadBytes in each slowReadInterval, which is 1 MB/s.
	slowReadBytes    = 50_000
	slowReadInterval = 50 * time.Millisecond
	// reconnectDelay separates a refusal from the connection's next request.
	reconnectDelay = 10 * time.Millisecond
)

func getHeavyClients() map[string]injectFunc {
	return map[string]injectFunc{
		"heavy-displacing-writes": displaceLargeReferrers,
		"heavy-array-write":       pinInManyEntries,
		"heavy-array-delete":      deletePinnedNote,
		"heavy-array-accounts":    fillBlocksFromManyAccounts,
		"heavy-queries":           repeatLargeQuery(32, 0),
		"heavy-slow-downloads":    repeatLargeQuery(5, slowReadInterval),
		"heavy-stalled-uploads":   stallUploads,
	}
}

// startConnections runs connectionCount loops of send against each replica, for longer than a call's timeout. Bursts
// of recorded writes run beside them, so that some recorded requests and receipts are large too.
func (r *round) startConnections(connectionCount int, send func(ctx context.Context, endpoint string)) (stop func()) {
	r.duration += proofjoin.DefaultTimeout
	r.fault.Detail = fmt.Sprintf("%d connections to each replica", connectionCount)
	ctx, cancel := context.WithCancel(r.ctx)
	var group sync.WaitGroup
	for _, endpoint := range r.manifest.Endpoints {
		for range connectionCount {
			group.Go(func() {
				for traffic.Sleep(ctx, reconnectDelay) {
					send(ctx, endpoint)
				}
			})
		}
	}
	stopBursts := r.traffic.StartWriteBursts()
	return func() { stopBursts(); cancel(); group.Wait() }
}

// repeatLargeQuery returns the injectFunc in which each connection repeats a query whose response has 33 MB. It
// waits for readInterval after each slowReadBytes.
func repeatLargeQuery(connectionCount int, readInterval time.Duration) injectFunc {
	return func(r *round) (func() error, error) {
		heavy, err := r.getHeavyClient()
		if err != nil {
			return nil, err
		}
		targets, referrers := heavy.newIDs(largePagePostCount), heavy.newIDs(largePagePostCount)
		deletePosts := func() error {
			return heavy.applyAll(r.ctx, newDeletes("posts", slices.Concat(referrers, targets)), write.MaxOperationCount)
		}
		posts := slices.Concat(newPosts(targets, heavy.newIDs(1), targetTopic, maxPostBytes), newPosts(referrers, targets, referrerTopic, maxPostBytes))
		if err := heavy.applyAll(r.ctx, posts, largePostsPerWrite); err != nil {
			return deletePosts, err
		}
		arguments, err := query.Arguments{}.Append(nil)
		if err != nil {
			return deletePosts, err
		}
		body := (&api.QueryRequest{SchemaHash: r.schema.Hash, Template: []byte(largePageTemplate), Arguments: arguments}).Append(nil)
		client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connectionCount}}
		// The query is legal, so a replica without other heavy requests must answer it.
		err = waitUntil(r.ctx, func() error {
			return downloadLargeResponse(r.ctx, client, r.manifest.Endpoints[r.order[len(r.minority)]], body, 0)
		})
		if err != nil {
			return deletePosts, err
		}
		var downloadCount atomic.Int64
		stop := r.startConnections(connectionCount, func(ctx context.Context, endpoint string) {
			if downloadLargeResponse(ctx, client, endpoint, body, readInterval) == nil {
				downloadCount.Add(1)
			}
		})
		return func() error {
			stop()
			client.CloseIdleConnections()
			r.addDetail("%d complete downloads", downloadCount.Load())
			return deletePosts()
		}, nil
	}
}

func downloadLargeResponse(ctx context.Context, client *http.Client, endpoint string, body []byte, readInterval time.Duration) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+api.QueryPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	buffer, byteCount := make([]byte, slowReadBytes), 0
	for err == nil && traffic.Sleep(ctx, readInterval) {
		var count int
		count, err = io.ReadFull(response.Body, buffer)
		byteCount += count
	}
	if byteCount < minLargeResponseBytes {
		return errors.Join(fmt.Errorf("the response has status %d and %d bytes, expected at least %d: %q",
			response.StatusCode, byteCount, minLargeResponseBytes, buffer[:min(byteCount, 100)]), err)
	}
	return nil
}

// stallUploads keeps requests of the largest size open. Half of them lack their last byte, and half their whole body.
func stallUploads(r *round) (func() error, error) {
	const connectionCount = 32
	body := make([]byte, api.MaxRequestBytes-1)
	var requestCount atomic.Int64
	stop := r.startConnections(connectionCount, func(ctx context.Context, endpoint string) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(endpoint, "http://"))
		if err != nil {
			return
		}
		defer connection.Close()
		defer context.AfterFunc(ctx, func() { connection.Close() })()
		header := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: replica\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", api.WritePath, api.ContentType, api.MaxRequestBytes)
		request := net.Buffers{[]byte(header), body[:int(requestCount.Add(1)%2)*len(body)]}
		if _, err := request.WriteTo(connection); err == nil {
			_, _ = connection.Read(make([]byte, 1)) // A refusal and an error both end the request.
		}
	})
	return func() error {
		stop()
		r.addDetail("%d requests", requestCount.Load())
		return nil
	}, nil
}
