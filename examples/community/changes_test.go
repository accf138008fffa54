package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	pj "github.com/proofjoin/proofjoin"
)

func TestSearchIndexFollowsEditsTakedownsAndDeletedUsers(t *testing.T) {
	t.Parallel()
	cluster, index := startWithSampleData(t), newSearchIndex()
	expectPosts := func(err error, expected ...string) {
		t.Helper()
		if err = errors.Join(err, index.update(t.Context(), cluster.Session)); err != nil || !slices.Equal(index.findPosts("the"), expected) {
			t.Fatalf("the index finds %v with the error %v, expected %v", index.findPosts("the"), err, expected)
		}
	}
	expectPosts(nil, "p01", "p02", "p07")
	_, err := cluster.Session.Write(t.Context(), cluster.AdminKey, pj.Update("posts", pj.Fields{"id": "p04", "text": "The best!"}), pj.Takedown("posts", pj.Fields{"id": "p01"}))
	expectPosts(err, "p02", "p04", "p07")
	expectPosts(deleteUser(t.Context(), io.Discard, cluster.Session, cluster.CreateAccount("u3"), "u3"), "p04", "p07")
}

func TestNotificationsArriveAndExpireWithoutPolling(t *testing.T) {
	t.Parallel()
	cluster := startWithSampleData(t)
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(watchNotifications(ctx, writer, cluster.Client.NewSession(), "u1")) }()
	lines := bufio.NewScanner(reader)
	expectLine := func(expected string) {
		t.Helper()
		if !lines.Scan() || lines.Text() != expected {
			t.Fatalf("the line is %q with the error %v, expected %q", lines.Text(), lines.Err(), expected)
		}
	}
	expectLine("notifications: []")
	if _, err := cluster.Session.Write(ctx, cluster.AdminKey, pj.Put("notifications", pj.Fields{"id": "n1", "owner": "u2", "recipient": "u1", "post": "p04"})); err != nil {
		t.Fatal(err)
	}
	expectLine(`notifications: ["p04"]`)
	declared, err := cluster.Session.FetchSchema(ctx)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.Session.Write(ctx, cluster.AdminKey, pj.SetSchema(bytes.Replace(declared, []byte("2592000"), []byte("1"), 1))); err != nil {
		t.Fatal(err)
	}
	expectLine("notifications: []")
	if cancel(); lines.Scan() || !errors.Is(lines.Err(), context.Canceled) {
		t.Fatalf("the watch ended with the error %v, expected %v", lines.Err(), context.Canceled)
	}
}
