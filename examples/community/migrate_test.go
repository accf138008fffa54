package main

import (
	"errors"
	"strings"
	"testing"

	pj "github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/proofjointest"
)

func TestScreensAreUnchangedAtEveryHeightOfTheMigration(t *testing.T) {
	cluster := proofjointest.Start(t, proofjointest.Options{Schema: readFile(t, "schema.json")})
	session := cluster.Session
	if err := writeSampleData(t.Context(), session, cluster.AdminKey); err != nil {
		t.Fatal(err)
	}
	receipt, err := startMigration(t.Context(), session, cluster.AdminKey)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.Client.AtHeight(receipt.Height).Query(t.Context(), mostFollowed); !errors.Is(err, pj.ErrIndexNotReady) {
		t.Errorf("the query on the new index has the error %v, expected ErrIndexNotReady", err)
	}
	// Sending the same change again only waits for it.
	var output strings.Builder
	if err := migrate(t.Context(), &output, session, cluster.AdminKey); err != nil {
		t.Fatal(err)
	}
	if expected := "== most followed\n@bruno\n@dara\n@chen\n"; output.String() != expected {
		t.Errorf("output is %q, expected %q", output.String(), expected)
	}
	for height := receipt.Height; height <= session.Height(); height++ {
		checkScreens(t, cluster.Client.AtHeight(height))
	}

	newQuote := func(id string) pj.Operation {
		return pj.Put("posts", pj.Fields{"id": id, "owner": "u1", "quote": "p02", "text": strings.Repeat("x", 8192)})
	}
	if _, err := session.Write(t.Context(), cluster.AdminKey, newQuote("q1"), pj.Put("users", pj.Fields{"id": "u9", "handle": "new"})); err != nil {
		t.Errorf("a longer text and a user without a bio have the error %v", err)
	}
	_, err = session.Write(t.Context(), cluster.AdminKey, newQuote("q2"))
	if rejected, isRejected := errors.AsType[*pj.RejectedError](err); !isRejected || rejected.Reason != "unique_violation" {
		t.Errorf("a second quote has the error %v, expected unique_violation", err)
	}
}
