package tamper

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

// Proxy is an http.Handler that forwards everything to one replica, and applies its current attacks
// to queries and to reads of the change stream. It is safe for concurrent use.
type Proxy struct {
	replicaURL   *url.URL
	forward      *httputil.ReverseProxy
	attack       atomic.Pointer[Attack]
	changeAttack atomic.Pointer[ChangeAttack]
}

// NewProxy returns an honest proxy for the replica with this base URL.
func NewProxy(endpoint string) (*Proxy, error) {
	replicaURL, err := url.Parse(endpoint)
	if err != nil {
		return nil, err
	}
	proxy := &Proxy{replicaURL: replicaURL, forward: httputil.NewSingleHostReverseProxy(replicaURL)}
	proxy.forward.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, err error) { writeRefusal(writer, err) }
	// A response that breaks off is the client's to report.
	proxy.forward.ErrorLog = log.New(io.Discard, "", 0)
	proxy.SetAttack(nil)
	proxy.SetChangeAttack(nil)
	return proxy, nil
}

// SetAttack applies attack to later queries. nil makes the proxy honest.
func (p *Proxy) SetAttack(attack Attack) { p.attack.Store(&attack) }

// SetChangeAttack is SetAttack for reads of the change stream.
func (p *Proxy) SetChangeAttack(attack ChangeAttack) { p.changeAttack.Store(&attack) }

// ServeHTTP implements http.Handler.
func (p *Proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// net/http closes the body once a response starts. If the transport then still reads it, it cuts that response short.
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, api.MaxRequestBytes))
	if err != nil {
		writeRefusal(writer, err)
		return
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	attack, changeAttack, isPost := *p.attack.Load(), *p.changeAttack.Load(), request.Method == http.MethodPost
	switch {
	case isPost && attack != nil && request.URL.Path == api.QueryPath:
		serveAttack(p, writer, request, attack)
	case isPost && changeAttack != nil && request.URL.Path == api.ChangesPath:
		serveAttack(p, writer, request, changeAttack)
	default:
		p.forward.ServeHTTP(writer, request)
	}
}

// message is a pointer to a request of package api.
type message[T any] interface {
	*T
	Append([]byte) []byte
	Decode([]byte) error
}

func serveAttack[T any, M message[T]](p *Proxy, writer http.ResponseWriter, request *http.Request, attack func(T, func(T) (api.ProofResponse, error)) (api.ProofResponse, error)) {
	var decoded T
	var response api.ProofResponse
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = M(&decoded).Decode(body)
	}
	if err == nil {
		response, err = attack(decoded, func(sent T) (api.ProofResponse, error) {
			return p.sendRequest(request.Context(), request.URL.Path, M(&sent).Append(nil))
		})
	}
	if err != nil {
		writeRefusal(writer, err)
		return
	}
	writer.Header().Set("Content-Type", api.ContentType)
	_, _ = writer.Write(response.Append(nil)) // An error means that the client has gone.
}

func (p *Proxy) sendRequest(ctx context.Context, path string, encoded []byte) (response api.ProofResponse, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.replicaURL.JoinPath(path).String(), bytes.NewReader(encoded))
	if err != nil {
		return response, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return response, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil {
		return response, err
	}
	if reply.StatusCode == http.StatusOK {
		err = response.Decode(body)
		return response, err
	}
	var refusal api.Refusal
	if err := refusal.Decode(body); err != nil {
		return response, fmt.Errorf("HTTP status %d: %w", reply.StatusCode, err)
	}
	return response, &refusal
}

func writeRefusal(writer http.ResponseWriter, err error) {
	var refusal *api.Refusal
	if !errors.As(err, &refusal) {
		refusal = api.Refusef(api.Unavailable, "%v", err)
	}
	writer.Header().Set("Content-Type", api.ContentType)
	writer.WriteHeader(refusal.Code.HTTPStatus())
	_, _ = writer.Write(refusal.Append(nil)) // An error means that the client has gone.
}
