package main

import (
	"io"
	"strings"
	"testing"

	pj "github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/proofjointest"
)

func TestDeletedUserLeavesEveryScreen(t *testing.T) {
	cluster := proofjointest.Start(t, proofjointest.Options{Schema: readFile(t, "schema.json")})
	session := cluster.Session
	if err := writeSampleData(t.Context(), session, cluster.AdminKey); err != nil {
		t.Fatal(err)
	}
	if err := deleteUser(t.Context(), io.Discard, session, cluster.CreateAccount("u3"), "u3"); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	if err := printScreens(t.Context(), &output, session, "u1"); err != nil {
		t.Fatal(err)
	}
	if screens := output.String(); strings.Contains(screens, "chen") || strings.Contains(screens, "North of the reef") || !strings.Contains(screens, "Which route") {
		t.Errorf("expected screens with the other users' posts and nothing of u3, got:\n%s", screens)
	}
	// The tips have no index by owner, so the deletion scanned them.
	result, err := session.Query(t.Context(), pj.From("tips").Limit(pageSize).Build())
	if err != nil || result.Page().Len() != 1 || result.Page().At(0).GetString("owner") != "u1" {
		t.Errorf("the tips are %+v with the error %v, expected only that of u1", result, err)
	}
}
