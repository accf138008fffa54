package server

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/valyala/fasthttp"

	"github.com/proofjoin/proofjoin/internal/replica"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/query"
)

// A pin keeps every page that later blocks replace, and a client can delay its refusal by writeTimeout.
func TestUnsentRefusalPinsNoSnapshot(t *testing.T) {
	s, err := store.Open("store", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	root, pool := &replica.Root{Snapshot: s.Latest()}, &exchangePool{}
	if err := pool.respond(&fasthttp.RequestCtx{}, root, 0, func(*exchange) error { return query.ErrInvalidQuery }); !errors.Is(err, query.ErrInvalidQuery) {
		t.Fatalf("error is %v, expected %v", err, query.ErrInvalidQuery)
	}
	for range 2 {
		latest, err := s.NewBatch().Commit()
		if err != nil {
			t.Fatal(err)
		}
		s.ExpireBefore(latest)
	}
	if _, err := root.Snapshot.Pin(); !errors.Is(err, store.ErrExpired) {
		t.Errorf("pinning the refused request's snapshot returned %v, expected %v", err, store.ErrExpired)
	}
}
