package main

import (
	"context"
	"fmt"

	pj "github.com/proofjoin/proofjoin"
)

// tip is a document of the collection tips.
type tip struct {
	ID, Owner, Recipient string
	Cents                int
}

// listSampleWrites returns the sample data. Posts with greater ids are newer.
func listSampleWrites() (operations []pj.Operation) {
	put := func(collection string, document any) {
		operations = append(operations, pj.Put(collection, document))
	}
	for id, handle := range map[string]string{"u1": "ada", "u2": "bruno", "u3": "chen", "u4": "dara"} {
		put("users", pj.Fields{"id": id, "handle": handle, "bio": "I am " + handle})
	}
	for _, pair := range [][2]string{{"u1", "u2"}, {"u1", "u3"}, {"u1", "u4"}, {"u3", "u2"}, {"u2", "u1"}} {
		put("follows", pj.Fields{"owner": pair[0], "target": pair[1]})
	}
	put("blocks", pj.Fields{"owner": "u1", "target": "u4"})
	for _, post := range []pj.Fields{
		{"id": "p01", "owner": "u2", "topic": "sailing", "text": "Which route to the islands?"},
		{"id": "p02", "owner": "u3", "reply_to": "p01", "text": "North of the reef."},
		{"id": "p03", "owner": "u4", "reply_to": "p01", "text": "Stay at home."},
		{"id": "p04", "owner": "u2", "reply_to": "p02", "text": "Thanks!"},
		{"id": "p05", "owner": "u3", "topic": "travel", "quote": "p01", "hashtags": []string{"sailing", "maps"}, "text": "Good question."},
		{"id": "p06", "owner": "u3", "topic": "sailing", "text": "Cheap boats for sale"},
		{"id": "p07", "owner": "u1", "topic": "sailing", "text": "First day on the water."},
	} {
		put("posts", post)
	}
	for _, pair := range [][2]string{{"u1", "p01"}, {"u3", "p01"}, {"u1", "p02"}, {"u2", "p07"}, {"u1", "p99"}} {
		put("likes", pj.Fields{"owner": pair[0], "post": pair[1]})
	}
	put("tips", tip{ID: "t1", Owner: "u1", Recipient: "u2", Cents: 250})
	put("tips", tip{ID: "t2", Owner: "u3", Recipient: "u2", Cents: 100})
	for _, post := range []string{"p01", "p02", "p01"} {
		operations = append(operations, pj.Increment("views", pj.Fields{"post": post, "total": 1}))
	}
	put("moderation", pj.Fields{"post": "p06", "reason": "spam"})
	return operations
}

// writeSampleData writes the sample data in one atomic write. The admin may write for any owner.
func writeSampleData(ctx context.Context, session *pj.Session, adminKey *pj.Key) error {
	if _, err := session.Write(ctx, adminKey, listSampleWrites()...); err != nil {
		return fmt.Errorf("write the sample data: %w", err)
	}
	return nil
}
