package server

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// A pin keeps every page that later blocks replace, and a client can delay its response by writeTimeout.
func TestUnsentResponsePinsNoSnapshot(t *testing.T) {
	opened, err := store.Open(t.TempDir(), store.Options{})
	requireNoError(t, err)
	defer opened.Close()
	root := &replica.Root{Snapshot: opened.Latest(), Schema: &schema.Schema{}}
	for template, expected := range map[string]error{"": nil, "{": query.ErrInvalidQuery} {
		r := &request{connection: &connection{}, read: read{QueryRequest: api.QueryRequest{Template: []byte(template)}}}
		if err := new(server).proveSmall(r, root); !errors.Is(err, expected) {
			t.Fatalf("template %q has the error %v, expected %v", template, err, expected)
		}
	}
	for range 2 {
		latest, err := opened.NewBatch().Commit()
		requireNoError(t, err)
		opened.ExpireBefore(latest)
	}
	if _, err := root.Snapshot.Pin(); !errors.Is(err, store.ErrExpired) {
		t.Errorf("pinning the requests' snapshot returned %v, expected %v", err, store.ErrExpired)
	}
}

func TestPanicOfAQueryIsLoggedAndRefused(t *testing.T) {
	var log strings.Builder
	s := &server{logger: slog.New(slog.NewTextHandler(&log, nil))}
	err := s.proveSmall(&request{connection: &connection{}}, nil)
	if refusal, isRefusal := errors.AsType[*api.Refusal](err); !isRefusal || refusal.Code != api.Unavailable || !strings.Contains(log.String(), "nil pointer") {
		t.Errorf("the refusal is %v and the log %q, expected unavailable and the cause", refusal, log.String())
	}
}
