package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	pj "github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/proofjointest"
)

func startWithSampleData(t *testing.T) *proofjointest.Cluster {
	t.Helper()
	cluster := proofjointest.Start(t, proofjointest.Options{Schema: readFile(t, "schema.json")})
	if err := writeSampleData(t.Context(), cluster.Session, cluster.AdminKey); err != nil {
		t.Fatal(err)
	}
	return cluster
}

func TestWriteRulesOnRunningCluster(t *testing.T) {
	cluster := startWithSampleData(t)
	// In the sample data, ada has blocked dara and owns the post p07.
	ada, bruno, dara := cluster.CreateAccount("u1"), cluster.CreateAccount("u2"), cluster.CreateAccount("u4")
	reply := func(key *pj.Key, parent string) pj.Operation {
		return pj.Put("posts", pj.Fields{"id": "reply", "owner": key.Account, "reply_to": parent, "text": "Hello"})
	}
	notify := func(key *pj.Key) pj.Operation {
		return pj.Put("notifications", pj.Fields{"id": "n1", "owner": key.Account, "recipient": "u1", "post": "reply"})
	}
	dismiss := pj.Delete("notifications", pj.Fields{"id": "n1"}).IfPresent()
	for index, step := range []struct {
		key            *pj.Key
		operation      pj.Operation
		expectedReason string
	}{
		{dara, pj.Update("users", pj.Fields{"id": "u4", "handle": "Ada"}), "pattern_rule_failed"},
		{dara, pj.Update("users", pj.Fields{"id": "u4", "handle": "ada"}), "unique_violation"},
		{dara, reply(dara, "p07"), "absent_rule_failed"},
		{dara, notify(dara), "absent_rule_failed"},
		{bruno, reply(bruno, "p99"), "exists_rule_failed"},
		{bruno, reply(bruno, "p07"), ""},
		{bruno, reply(bruno, "p01"), "immutable_rule_failed"},
		{bruno, pj.Update("posts", pj.Fields{"id": "reply", "quote": "p01"}), "immutable_rule_failed"},
		{bruno, pj.Update("posts", pj.Fields{"id": "reply", "text": "Edited"}), ""},
		{bruno, notify(bruno), ""},
		{dara, dismiss, "permission_denied"},
		{ada, dismiss, ""},
	} {
		_, err := cluster.Session.Write(t.Context(), step.key, step.operation)
		if rejected, isRejected := errors.AsType[*pj.RejectedError](err); isRejected && rejected.Reason == step.expectedReason || err == nil && step.expectedReason == "" {
			continue
		}
		t.Errorf("step %d has the error %v, expected the reason %q", index, err, step.expectedReason)
	}
}

func TestQuotasOnRunningCluster(t *testing.T) {
	t.Parallel()
	cluster := startWithSampleData(t)
	bruno := cluster.CreateAccount("u2")
	var notifications, posts []pj.Operation
	for index := range 250 {
		id := fmt.Sprint("spam", index)
		notifications = append(notifications, pj.Put("notifications", pj.Fields{"id": id, "owner": "u2", "recipient": "u1", "post": "p01"}))
		posts = append(posts, pj.Put("posts", pj.Fields{"id": id, "owner": "u2", "text": strings.Repeat("x", 4000)}))
	}
	for reason, operations := range map[string][]pj.Operation{"rate_quota_exceeded": notifications, "storage_quota_exceeded": posts} {
		_, err := cluster.Session.Write(t.Context(), bruno, operations...)
		if rejected, isRejected := errors.AsType[*pj.RejectedError](err); !isRejected || rejected.Reason != reason {
			t.Errorf("error is %v, expected the reason %q", err, reason)
		}
		if _, err := cluster.Session.Write(t.Context(), bruno, operations[:100]...); err != nil {
			t.Errorf("a write within the quota has the error %v", err)
		}
	}
}
