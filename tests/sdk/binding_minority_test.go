package sdk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/mobile"
)

// minorityScenario is a line of transport_minorities.jsonl, whose format docs/spec/transport.md defines.
type minorityScenario struct {
	Description string
	Options     struct {
		EndpointCount int `json:"endpoint_count"`
		TimeoutMS     int `json:"timeout_ms"`
	}
	Rules []*faultyRule
	Calls []struct {
		Class       string
		UploadBytes int `json:"upload_bytes"`
	}
}

type faultyRule struct {
	Endpoints   []int
	Step, Reply string
	Count       int
	DelayMS     int `json:"delay_ms"`
	ChunkCount  int `json:"chunk_count"`
	ChunkMS     int `json:"chunk_ms"`
}

// minorityTransport is a mobile.Transport. The client's order is random, so it numbers the hosts as they get their first request.
// A request that no rule for its host matches goes to cluster.
type minorityTransport struct {
	cluster *fakeCluster
	// mutex guards the remaining fields.
	mutex sync.Mutex
	rules []*faultyRule
	hosts []string
}

type cancelableExchange context.CancelFunc

func (cancel cancelableExchange) Cancel() { cancel() }

func (*minorityTransport) CloseIdleConnections() {}

func (m *minorityTransport) takeRule(target *url.URL) *faultyRule {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.rules != nil && !slices.Contains(m.hosts, target.Host) {
		m.hosts = append(m.hosts, target.Host)
	}
	for index, rule := range m.rules {
		if slices.Contains(rule.Endpoints, slices.Index(m.hosts, target.Host)) && (rule.Step == "upload") == (target.Path == api.SubmitPath) {
			if rule.Count == 1 {
				m.rules = slices.Delete(m.rules, index, index+1)
			}
			return rule
		}
	}
	return nil
}

func (m *minorityTransport) Post(address string, body []byte, response *mobile.Response) mobile.Exchange {
	ctx, cancel := context.WithCancel(m.cluster.t.Context())
	target, _ := url.Parse(address) // The client has formatted it.
	rule := m.takeRule(target)
	go func() {
		var reply []byte
		var err error
		if rule == nil {
			reply, err = m.cluster.serve(exchange{ctx, target.Path, body})
		} else {
			reply, err = rule.sendParts(ctx, response)
		}
		if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
			response.SetStatus(int32(refusal.Code.HTTPStatus()))
			reply = refusal.Append(nil)
		} else if err != nil {
			response.Finish(err.Error())
			return
		}
		response.SetStatus(http.StatusOK)
		response.Append(reply)
		response.Finish("")
	}()
	return cancelableExchange(cancel)
}

// sendParts returns the last part of the response. That of status 200 acknowledges an upload, and is otherwise invalid.
func (r *faultyRule) sendParts(ctx context.Context, response *mobile.Response) ([]byte, error) {
	if r.Reply == "silence" {
		return nil, sleep(ctx, time.Hour)
	}
	if err := sleep(ctx, time.Duration(r.DelayMS)*time.Millisecond); err != nil || r.Reply == "network_error" {
		return nil, errors.New("connection reset")
	}
	codes := map[string]api.Code{"bad_request": api.BadRequest, "lagging": api.Lagging, "overloaded": api.Overloaded, "unavailable": api.Unavailable}
	if code, isRefusal := codes[r.Reply]; isRefusal {
		return nil, api.Refusef(code, "scripted")
	}
	response.SetStatus(http.StatusOK)
	for range r.ChunkCount {
		if err := sleep(ctx, time.Duration(r.ChunkMS)*time.Millisecond); err != nil {
			return nil, err
		}
		response.Append([]byte{api.Version})
	}
	return []byte{api.Version}, nil
}

type errorListener chan string

func (l errorListener) OnNext(_, errorJSON string) { l <- errorJSON }

// The scenarios are those of TestNoMinorityOfEndpointsFailsACall, here through the binding, its Transport and real proofs.
func TestNoMinorityOfEndpointsFailsACallOfTheBinding(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		lines, err := os.ReadFile("../conformance/transport_minorities.jsonl")
		requireSuccess(t, err)
		var runs sync.WaitGroup
		for line := range bytes.Lines(lines) {
			var scenario minorityScenario
			requireSuccess(t, json.Unmarshal(line, &scenario))
			runs.Go(func() {
				if err := scenario.run(cluster); err != nil {
					t.Errorf("%s: %v", scenario.Description, err)
				}
			})
		}
		runs.Wait()
	})
}

func (s *minorityScenario) run(cluster *fakeCluster) error {
	var endpoints []string
	for index := range s.Options.EndpointCount {
		endpoints = append(endpoints, fmt.Sprintf(`"http://r%d"`, index))
	}
	transport := &minorityTransport{cluster: cluster}
	options := fmt.Sprintf(`{"endpoints": [%s], "timeout_ms": %d, "max_age_ms": 60000}`, strings.Join(endpoints, ","), s.Options.TimeoutMS)
	session, err := mobile.Open(string(cluster.manifest.Marshal()), options, nil, transport)
	if err != nil {
		return err
	}
	defer session.Close()
	key, err := mobile.ParseKey(string(cluster.admin.Marshal()))
	if err != nil {
		return err
	}
	call := func(method, arguments string) error {
		listener, id := make(errorListener, 1), session.Start(method, arguments, key)
		defer session.Cancel(id)
		session.Next(id, listener)
		if errorJSON := <-listener; errorJSON != "" {
			return errors.New(errorJSON)
		}
		return nil
	}
	// The first read gets the schema and the time, so that the next call is one request.
	method, arguments := "query", `{"template": "{\"collection\": \"profiles\", \"limit\": 1}"}`
	if err := call(method, arguments); err != nil {
		return err
	}
	// A write takes a block, which must fit into the last tenth of the timeout.
	if s.Calls[0].Class == "write" && time.Duration(s.Options.TimeoutMS)*time.Millisecond > 10*blockInterval {
		const bioBytes = 1000
		var operations []string
		for index := range 1 + min(s.Calls[0].UploadBytes, 60_000)/bioBytes {
			operations = append(operations, fmt.Sprintf(`{"kind": "put", "collection": "profiles", "fields": {"id": "u%d", "owner": "u%[1]d", "name": "", "bio": %q}}`,
				index, strings.Repeat("x", bioBytes)))
		}
		method, arguments = "write", `{"operations": [`+strings.Join(operations, ",")+`]}`
	}
	transport.mutex.Lock()
	transport.rules = s.Rules
	transport.mutex.Unlock()
	return call(method, arguments)
}
