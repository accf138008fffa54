package objectstore

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestResponseThatEndsEarlyIsRequestedAgain(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>a/name</Key><Size>7</Size></Contents></ListBucketResult>"
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body := "content"
		if request.URL.Query().Has("list-type") {
			body = listing
		}
		response.Header().Set("Content-Length", fmt.Sprint(len(body)))
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if requestCount.Add(1)%2 == 1 {
			body = body[:3] // The server then closes the connection.
		}
		fmt.Fprint(response, body)
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	objects, err := Open("s3://backups?region=us-east-1&endpoint=" + server.URL)
	if err != nil {
		t.Fatal(err)
	}
	if content, err := objects.Get(t.Context(), "a/name"); err != nil || string(content) != "content" {
		t.Errorf("the object has %q and the error %v, expected its content", content, err)
	}
	if sizes, err := objects.List(t.Context(), "a/"); err != nil || sizes["a/name"] != 7 {
		t.Errorf("the list is %v with the error %v, expected a/name with 7 bytes", sizes, err)
	}
}

func TestResponseFailsOnlyOnceItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sentCount = 5
		client, server := net.Pipe()
		go func() {
			_, _ = http.ReadRequest(bufio.NewReader(server)) // The client reports any failure.
			fmt.Fprint(server, "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n")
			for range sentCount {
				time.Sleep(time.Minute / 2)
				fmt.Fprint(server, "x")
			}
		}()
		transport := bufferingTransport{&http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return client, nil }}, time.Minute}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://127.0.0.1/", nil)
		if err != nil {
			t.Fatal(err)
		}
		start, expectedDelay := time.Now(), sentCount*time.Minute/2+time.Minute
		response, err := transport.RoundTrip(request)
		if err == nil {
			defer response.Body.Close()
		}
		if delay := time.Since(start); err == nil || !strings.Contains(err.Error(), "has sent nothing") || delay != expectedDelay {
			t.Errorf("the error is %v after %v, expected a timeout after %v", err, delay, expectedDelay)
		}
	})
}
