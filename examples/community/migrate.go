package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	pj "github.com/proofjoin/proofjoin"
)

// object is a JSON object of a schema.
type object = map[string]any

// findByName returns the element of list that has this name.
func findByName(list any, name string) object {
	for _, element := range list.([]any) {
		if element.(object)["name"] == name {
			return element.(object)
		}
	}
	return nil
}

// withoutName returns list, which may be nil, without the element that has this name.
func withoutName(list any, name string) []any {
	elements, _ := list.([]any)
	return slices.DeleteFunc(elements, func(element any) bool { return element.(object)["name"] == name })
}

// editSchema turns schema.json into its next version, and leaves that one as it is. An app with a schema
// file edits the file instead, and sends it with `proofjoin schema set`.
func editSchema(schema object) {
	users, posts := findByName(schema["collections"], "users"), findByName(schema["collections"], "posts")
	findByName(posts["fields"], "text")["max_bytes"] = 8192
	findByName(users["fields"], "bio")["optional"] = true

	// The pins of the posts then hold their authors' follower counts too.
	users["embedded"] = []any{object{"name": "follower_count", "count": "follows", "by": "target"}}
	users["indexes"] = append(withoutName(users["indexes"], "by_followers"), object{"name": "by_followers", "fields": []string{"follower_count"}})
	posts["indexes"] = append(withoutName(posts["indexes"], "one_quote"), object{"name": "one_quote", "fields": []string{"owner", "quote"}, "unique": true, "sparse": true})

	users["fields"], posts["indexes"] = withoutName(users["fields"], "settings"), withoutName(posts["indexes"], "by_quote")
	schema["drop"] = []string{"users.settings", "posts/by_quote"}
}

var mostFollowed = pj.From("users").OrderBy("follower_count").Descending().Limit(3).Build()

// startMigration changes the schema of the running cluster, which then backfills.
func startMigration(ctx context.Context, session *pj.Session, adminKey *pj.Key) (pj.Receipt, error) {
	text, err := session.FetchSchema(ctx)
	if err != nil {
		return pj.Receipt{}, err
	}
	var schema object
	if err := json.Unmarshal(text, &schema); err != nil {
		return pj.Receipt{}, err
	}
	editSchema(schema)
	if text, err = json.Marshal(schema); err != nil {
		return pj.Receipt{}, err
	}
	return session.Write(ctx, adminKey, pj.SetSchema(text))
}

// migrate changes the schema, and prints the answer of a query that the old one could not serve.
func migrate(ctx context.Context, output io.Writer, session *pj.Session, adminKey *pj.Key) error {
	if _, err := startMigration(ctx, session, adminKey); err != nil {
		return fmt.Errorf("change the schema: %w", err)
	}
	if err := session.WaitForSchemaChange(ctx); err != nil {
		return fmt.Errorf("wait for the schema change: %w", err)
	}
	result, err := session.Query(ctx, mostFollowed)
	if err != nil {
		return err
	}
	defer result.Release()
	fmt.Fprintln(output, "== most followed")
	for row := range result.Page().All() {
		fmt.Fprintf(output, "@%s\n", row.GetString("handle"))
	}
	return nil
}
