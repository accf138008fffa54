package cluster

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
)

// newAdminAfterOneChange returns an Admin whose replica certifies one height for each status request.
func newAdminAfterOneChange(t *testing.T, height *atomic.Uint64, isJoint func(height uint64) bool) *Admin {
	target := &manifest.Manifest{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status := api.Status{ClusterID: target.ClusterID.String(), MembershipChanges: 1, CertifiedHeight: height.Add(1)}
		status.IsJoint = isJoint(status.CertifiedHeight)
		if request.URL.Path != api.StatusPath {
			t.Errorf("the command requested %s, expected only the status", request.URL.Path)
		}
		_ = json.NewEncoder(writer).Encode(status)
	}))
	t.Cleanup(server.Close)
	target.Endpoints = []string{server.URL}
	return &Admin{remote: NewRemote(target, nil), roster: &membership.Roster{Changes: make([]membership.Change, 1)}}
}

func TestChangeTakesEffectAfterTheJointConfiguration(t *testing.T) {
	var height atomic.Uint64
	admin := newAdminAfterOneChange(t, &height, func(height uint64) bool { return height <= 3 })
	if hasTakenEffect := admin.waitForChanges(t.Context()); !hasTakenEffect || height.Load() != 5 {
		t.Errorf("waitForChanges returned %t at height %d, expected true at height 5", hasTakenEffect, height.Load())
	}
}

func TestNoChangeIsRecordedDuringThePreviousOne(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	admin := newAdminAfterOneChange(t, new(atomic.Uint64), func(height uint64) bool {
		if height == 3 {
			cancel()
		}
		return true
	})
	if err := admin.applyChange(ctx, membership.Change{}); err == nil || !strings.Contains(err.Error(), "the previous change") {
		t.Errorf("the error is %v, expected one that names the previous change", err)
	}
}

func TestSilentMembersDoNotHideAChange(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer silent.Close()
	admin := newAdminAfterOneChange(t, new(atomic.Uint64), func(uint64) bool { return false })
	admin.Current.Members = slices.Repeat([]membership.Member{{Role: membership.Voter, Endpoint: silent.URL}}, 10)
	if !admin.waitForChanges(t.Context()) {
		t.Error("waitForChanges returned false, expected true")
	}
}
