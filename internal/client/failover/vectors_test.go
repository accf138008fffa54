package failover_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/client/failover"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

var updatesVectors = flag.Bool("update", false, "rewrite the expected attempts and outcomes of the transport vectors")

// vector is one file of tests/conformance/transport, whose format docs/spec/transport.md defines.
type vector struct {
	Description string `json:"description"`
	Options     struct {
		EndpointCount   int `json:"endpoint_count"`
		ActiveEndpoints int `json:"active_endpoints,omitempty"`
		MaxInFlight     int `json:"max_in_flight,omitempty"`
		MaxAttempts     int `json:"max_attempts,omitempty"`
		TimeoutMS       int `json:"timeout_ms,omitempty"`
	} `json:"options"`
	Rules    []*scriptRule   `json:"rules"`
	Calls    []*scriptedCall `json:"calls"`
	Attempts []*attemptTrace `json:"attempts,omitempty"`
	Outcomes []outcome       `json:"outcomes,omitempty"`
}

type scriptRule struct {
	Endpoints  []int  `json:"endpoints,omitempty"`
	Step       string `json:"step,omitempty"`
	Route      int    `json:"route,omitempty"`
	FromMS     int    `json:"from_ms,omitempty"`
	UntilMS    int    `json:"until_ms,omitempty"`
	Count      int    `json:"count,omitempty"`
	Reply      string `json:"reply"`
	DelayMS    int    `json:"delay_ms,omitempty"`
	ChunkCount int    `json:"chunk_count,omitempty"`
	ChunkMS    int    `json:"chunk_ms,omitempty"`
	// Forwards means that the cluster gets the upload. A rule with AfterForward matches only after such a one has.
	Forwards     bool `json:"forwards,omitempty"`
	AfterForward bool `json:"after_forward,omitempty"`
	matchCount   int
}

type scriptedCall struct {
	StartMS      int    `json:"start_ms"`
	Class        string `json:"class,omitempty"`
	RequestBytes int    `json:"request_bytes,omitempty"`
	UploadBytes  int    `json:"upload_bytes,omitempty"`
	Preferred    *int   `json:"preferred,omitempty"`
	MeasuresTime bool   `json:"measures_time,omitempty"`
	HasFallback  bool   `json:"has_fallback,omitempty"`
}

type attemptTrace struct {
	Call         int  `json:"call"`
	StartMS      int  `json:"start_ms"`
	Endpoint     int  `json:"endpoint"`
	Route        int  `json:"route"`
	IsUpload     bool `json:"upload,omitempty"`
	IsDeclinable bool `json:"declinable,omitempty"`
	CancelMS     int  `json:"cancel_ms,omitempty"`
}

type outcome struct {
	EndMS  int    `json:"end_ms"`
	Result string `json:"result"`
}

var (
	classesByName  = map[string]failover.Class{"": failover.Read, "write": failover.Write, "background": failover.Background}
	refusalsByName = map[string]api.Code{"bad_request": api.BadRequest, "lagging": api.Lagging, "overloaded": api.Overloaded, "unavailable": api.Unavailable, "busy": api.Busy}
	kindsByName    = map[string]failover.Kind{
		"unreachable": failover.Unreachable, "overloaded": failover.Overloaded, "outdated": failover.Outdated, "behind": failover.Behind,
		"pending": failover.Pending, "invalid": failover.Invalid, "refused": failover.Refused,
	}
)

func toDuration(milliseconds int) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// scriptedNetwork answers by the rules of a vector, and records the attempts there. A request's first byte is its call's index.
type scriptedNetwork struct {
	vector       *vector
	origin       time.Time
	mutex        sync.Mutex
	routes       []string
	hasForwarded bool
}

func (n *scriptedNetwork) readClock() int { return int(time.Since(n.origin).Milliseconds()) }

func (r *scriptRule) matches(trace *attemptTrace) bool {
	return (r.Endpoints == nil || slices.Contains(r.Endpoints, trace.Endpoint)) && (r.Route == 0 || r.Route == trace.Route) &&
		(r.Step == "" || (r.Step == "upload") == trace.IsUpload) && (r.Count == 0 || r.matchCount < r.Count) &&
		trace.StartMS >= r.FromMS && (r.UntilMS == 0 || trace.StartMS < r.UntilMS) && (r.Reply != "busy" || trace.IsDeclinable)
}

func (n *scriptedNetwork) recordAttempt(request *http.Request) (*attemptTrace, *scriptRule) {
	body, _ := io.ReadAll(request.Body) // It is in memory.
	endpointIndex, _ := strconv.Atoi(request.URL.Host[1:])
	n.mutex.Lock()
	defer n.mutex.Unlock()
	route := request.URL.Query().Get("route")
	if !slices.Contains(n.routes, route) {
		n.routes = append(n.routes, route)
	}
	trace := &attemptTrace{
		Call: int(body[0]), StartMS: n.readClock(), Endpoint: endpointIndex, Route: slices.Index(n.routes, route) + 1,
		IsUpload: request.URL.Path == api.SubmitPath, IsDeclinable: request.URL.Query().Has(api.DeclinableParameter),
	}
	n.vector.Attempts = append(n.vector.Attempts, trace)
	rule := n.vector.Rules[slices.IndexFunc(n.vector.Rules, func(r *scriptRule) bool { return r.matches(trace) && (!r.AfterForward || n.hasForwarded) })]
	rule.matchCount++
	return trace, rule
}

func (n *scriptedNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	trace, rule := n.recordAttempt(request)
	sleep := func(duration time.Duration) error {
		_, err := answerAfter(duration, "", nil)(request)
		if err != nil {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			trace.CancelMS = n.readClock()
		}
		return err
	}
	delay := toDuration(rule.DelayMS)
	if rule.Reply == "silence" {
		delay = time.Hour
	}
	if err := sleep(delay); err != nil || rule.Reply == "network_error" {
		return nil, cmp.Or(err, errors.New("connection refused"))
	}
	n.mutex.Lock()
	n.hasForwarded = n.hasForwarded || rule.Forwards
	n.mutex.Unlock()
	if code, isRefusal := refusalsByName[rule.Reply]; isRefusal {
		return &http.Response{StatusCode: code.HTTPStatus(), Body: io.NopCloser(bytes.NewReader((&api.Refusal{Code: code}).Append(nil)))}, nil
	}
	chunks := io.LimitReader(readerFunc(func(buffer []byte) (int, error) {
		buffer[0] = ' '
		return 1, sleep(toDuration(rule.ChunkMS))
	}), int64(rule.ChunkCount))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(io.MultiReader(chunks, strings.NewReader(rule.Reply)))}, nil
}

func verifyScriptedReply(response *failover.Response) error {
	if kind, isFailure := kindsByName[string(bytes.TrimSpace(response.Body()))]; isFailure {
		return failover.Fail(kind, errors.New("scripted"))
	}
	return nil
}

func (c *scriptedCall) newRequest(index int) failover.Request {
	encode := func(byteCount int) []byte { return bytes.Repeat([]byte{byte(index)}, byteCount) }
	request := failover.Request{Class: classesByName[c.Class], Path: api.QueryPath, MeasuresTime: c.MeasuresTime, Prepare: func() ([]byte, failover.Verifier) {
		return encode(cmp.Or(c.RequestBytes, 100)), verifyScriptedReply
	}}
	if c.UploadBytes > 0 {
		request.Upload = func() []byte { return encode(c.UploadBytes) }
	}
	if c.HasFallback {
		request.HasFallback = func(error) bool { return true }
	}
	if c.Preferred != nil {
		request.Preferred = fmt.Sprint("http://r", *c.Preferred)
	}
	return request
}

// run replaces the attempts and the outcomes of v with the actual ones.
func (v *vector) run(t *testing.T) {
	network := &scriptedNetwork{vector: v, origin: time.Now()}
	config := failover.Config{
		ActiveCount: cmp.Or(v.Options.ActiveEndpoints, 4), MaxInFlight: cmp.Or(v.Options.MaxInFlight, maxInFlight),
		MaxAttempts: v.Options.MaxAttempts, Transport: network, Random: func() float64 { return 0 },
	}
	for index := range v.Options.EndpointCount {
		config.Endpoints = append(config.Endpoints, fmt.Sprint("http://r", index))
	}
	pool, err := failover.NewPool(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	v.Attempts, v.Outcomes = nil, make([]outcome, len(v.Calls))
	var calls sync.WaitGroup
	for index, scripted := range v.Calls {
		calls.Go(func() {
			time.Sleep(toDuration(scripted.StartMS))
			ctx, cancel := context.WithTimeout(t.Context(), cmp.Or(toDuration(v.Options.TimeoutMS), callTimeout))
			defer cancel()
			_, err := pool.Call(ctx, scripted.newRequest(index))
			v.Outcomes[index] = outcome{network.readClock(), "success"}
			for name, kind := range kindsByName {
				if failure, isFailure := errors.AsType[*failover.Failure](err); isFailure && failure.Kind == kind {
					v.Outcomes[index].Result = name
				}
			}
		})
	}
	calls.Wait()
	time.Sleep(time.Minute) // The detached attempts end.
	synctest.Wait()
}

// encode writes one rule, call, attempt or outcome on each line.
func (v *vector) encode() string {
	text, _ := json.Marshal(v) // Each field has a JSON form.
	return strings.NewReplacer(`{"description"`, "{\n\"description\"", `,"options"`, ",\n\"options\"", `},"rules"`, "},\n\"rules\"",
		"[{", "[\n  {", "},{", "},\n  {", "}],", "}\n],\n", "}]}", "}\n]\n}\n").Replace(string(text))
}

func TestTransportVectors(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("../../../tests/conformance/transport/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d vectors with error %v, expected some", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			var v vector
			expected, err := os.ReadFile(path)
			if err := cmp.Or(err, json.Unmarshal(expected, &v)); err != nil {
				t.Fatal(err)
			}
			synctest.Test(t, v.run)
			if actual := v.encode(); *updatesVectors {
				err = os.WriteFile(path, []byte(actual), 0o644)
			} else if actual != string(expected) {
				err = fmt.Errorf("the result is\n%s\nexpected\n%s", actual, expected)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}
