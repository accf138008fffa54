// Package conformance_test holds the two SDKs to one specification: it generates the test vectors,
// runs them with the Go SDK, and compares both SDKs on a live cluster. docs/spec/vectors.md defines
// the format of a case.
package conformance_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/query/querytest"
)

// call is the input of one SDK call: a query, the lookup of the result of WriteID, or a read of Changes.
type call struct {
	Template      string              `json:"template,omitempty"`
	Parameters    map[string][]string `json:"parameters,omitempty"`
	Limit         int                 `json:"limit,omitempty"`
	Offset        uint64              `json:"offset,omitempty"`
	Cursor        string              `json:"cursor,omitempty"`
	WriteID       *proofjoin.WriteID  `json:"write_id,omitempty"`
	Changes       *changeCall         `json:"changes,omitempty"`
	SessionHeight uint64              `json:"session_height,omitempty"`
}

// outcome is what both SDKs must agree on.
type outcome struct {
	Error          string          `json:"error,omitempty"`
	Reason         string          `json:"reason,omitempty"`
	Result         json.RawMessage `json:"result,omitempty"`
	HasMore        bool            `json:"has_more,omitempty"`
	NextCursor     string          `json:"next_cursor,omitempty"`
	PreviousCursor string          `json:"previous_cursor,omitempty"`
	DocumentBytes  int             `json:"document_bytes,omitempty"`
	// Message is for the reader of a failed test, and is not compared.
	Message string `json:"message,omitempty"`
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newCall(generated querytest.Query) call {
	parameters := map[string][]string{}
	for name, value := range generated.Parameters {
		values, isList := value.([]any)
		if !isList && value != nil {
			values = []any{value}
		}
		parameters[name] = []string{}
		for _, element := range values {
			if instant, isTime := element.(time.Time); isTime {
				element = instant.Format(time.RFC3339Nano)
			}
			parameters[name] = append(parameters[name], fmt.Sprint(element))
		}
	}
	return call{Template: generated.Template, Parameters: parameters}
}

func (c call) withCursor(cursor string) call {
	c.Cursor = cursor
	return c
}

// runWithGo makes the call in a new session of client.
func runWithGo(ctx context.Context, client *proofjoin.Client, input call) outcome {
	session := must(client.RestoreSession(fmt.Appendf(nil, `{"version":1,"cluster_id":%q,"height":%d}`, client.ClusterID(), input.SessionHeight)))
	if input.Changes != nil {
		return readChangesWithGo(ctx, session, input.Changes)
	}
	if input.WriteID != nil {
		receipt, err := session.Resolve(ctx, *input.WriteID)
		if err != nil {
			return describeError(err)
		}
		return outcome{Result: must(json.Marshal(receipt))}
	}
	query, err := proofjoin.ParseQuery([]byte(input.Template))
	if err != nil {
		return describeError(err)
	}
	for _, name := range slices.Sorted(maps.Keys(input.Parameters)) {
		query = query.Bind(name, input.Parameters[name])
	}
	if input.Offset != 0 {
		query = query.WithOffset(input.Offset)
	}
	result, err := session.Query(ctx, query.WithLimit(input.Limit).WithCursor(input.Cursor))
	if err != nil {
		return describeError(err)
	}
	return outcome{
		Result: must(json.Marshal(result.Decode())), HasMore: result.HasMore(), NextCursor: result.NextCursor(),
		PreviousCursor: result.PreviousCursor(), DocumentBytes: result.DocumentBytes,
	}
}

func describeError(err error) outcome {
	if rejected, ok := errors.AsType[*proofjoin.RejectedError](err); ok {
		return outcome{Error: "write_rejected", Reason: rejected.Reason}
	}
	for _, class := range []struct {
		name string
		err  error
	}{
		{"unknown_outcome", proofjoin.ErrUnknownOutcome}, {"invalid_request", proofjoin.ErrInvalidRequest},
		{"upgrade_required", proofjoin.ErrUpgradeRequired}, {"invalid_proof", proofjoin.ErrInvalidProof},
		{"clock_skew", proofjoin.ErrClockSkew}, {"stale_root", proofjoin.ErrStaleRoot},
		{"not_retained", proofjoin.ErrNotRetained}, {"unavailable", proofjoin.ErrUnavailable},
		{"conflict", proofjoin.ErrConflict},
	} {
		if errors.Is(err, class.err) {
			return outcome{Error: class.name, Message: err.Error()}
		}
	}
	return outcome{Error: "without a class", Message: err.Error()}
}

// diffOutcomes returns "" if the outcomes are equal as JSON values, with exact integers.
func diffOutcomes(t testing.TB, expected, actual outcome) string {
	t.Helper()
	var values [2]any
	for index, compared := range []outcome{expected, actual} {
		compared.Message = ""
		decoder := json.NewDecoder(bytes.NewReader(must(json.Marshal(compared))))
		decoder.UseNumber()
		if err := decoder.Decode(&values[index]); err != nil {
			t.Fatal(err)
		}
	}
	if reflect.DeepEqual(values[0], values[1]) {
		return ""
	}
	return fmt.Sprintf("%s\nmessages: %q and %q", cmp.Diff(values[0], values[1]), expected.Message, actual.Message)
}
