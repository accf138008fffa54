package cluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
)

// fetchTimeout limits the request of a status or a roster.
const fetchTimeout = 3 * time.Second

// Remote is a running cluster as an operator reaches it, through the endpoints of its manifest.
type Remote struct {
	Manifest  *manifest.Manifest
	tlsConfig *tls.Config
	client    *http.Client
}

// NewRemote returns the cluster of target. A nil tlsConfig trusts the system's certificates.
func NewRemote(target *manifest.Manifest, tlsConfig *tls.Config) *Remote {
	return &Remote{target, tlsConfig, &http.Client{Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: tlsConfig}}}
}

// fetchJSON decodes the body at url into destination.
func fetchJSON(ctx context.Context, client *http.Client, url string, destination any) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	body, err := openURL(ctx, client, url)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(io.LimitReader(body, api.MaxResponseBytes)).Decode(destination)
}

// openURL returns the body of a GET whose status is 200. For another status, the error quotes the body.
func openURL(ctx context.Context, client *http.Client, url string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return sendRequest(client, request)
}

// sendRequest is openURL for any request.
func sendRequest(client *http.Client, request *http.Request) (io.ReadCloser, error) {
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, api.MaxMessageBytes)) // A part is better than nothing.
	if refusal := new(api.Refusal); refusal.Decode(text) == nil {
		return nil, fmt.Errorf("%s %w", request.URL, refusal)
	}
	return nil, fmt.Errorf("%s answered with status %d: %q", request.URL, response.StatusCode, strings.TrimSpace(string(text)))
}
