package writes

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social"
)

// newSetSchema returns the change to schemaJSON from the current revision.
func (f *fixture) newSetSchema(schemaJSON []byte) proofjoin.Operation {
	f.t.Helper()
	change, err := f.session.FetchSchemaChange(f.t.Context())
	requireNoError(f.t, err)
	schemaJSON, err = proofjoin.WithRevision(schemaJSON, change.Revision)
	requireNoError(f.t, err)
	return proofjoin.SetSchema(schemaJSON)
}

// changeCollection changes the definition of one collection of the running cluster.
func (f *fixture) changeCollection(name string, change func(*schema.CollectionDefinition)) {
	f.t.Helper()
	text, err := f.session.FetchSchema(f.t.Context())
	requireNoError(f.t, err)
	var definition schema.Definition
	requireNoError(f.t, json.Unmarshal(text, &definition))
	change(&definition.Collections[slices.IndexFunc(definition.Collections, func(c schema.CollectionDefinition) bool { return c.Name == name })])
	text, err = json.Marshal(definition)
	requireNoError(f.t, err)
	f.mustWrite(f.admin, proofjoin.SetSchema(text))
}

func TestIndexIsBackfilledUnderWritesAndAcrossACrash(t *testing.T) {
	t.Parallel()
	const initialCount, batchSize = 20_000, 1000
	f := startFixture(t, cluster.InitOptions{})
	var postCount atomic.Int64
	writePosts := func(session *proofjoin.Session, count int) {
		var operations []proofjoin.Operation
		for range count {
			// The multiplier puts new ids on both sides of the backfill's cursor.
			number := postCount.Add(1)
			operations = append(operations, social.PutPost(social.Draft{ID: fmt.Sprint(number * 7919 % 1_000_003), Owner: fmt.Sprint("u", number%50), Topic: "t"}))
		}
		if _, err := session.Write(t.Context(), f.admin, operations...); err != nil {
			t.Error(err)
		}
	}
	// All batches must execute within one call's timeout, and their speed is not the subject of this test.
	loader, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{Timeout: 25 * time.Second})
	var writers sync.WaitGroup
	for range initialCount / batchSize {
		writers.Go(func() { writePosts(loader.NewSession(), batchSize) })
	}
	writers.Wait()

	// This client has the old schema when the new one arrives.
	oldClient, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{})
	oldSession := oldClient.NewSession()
	writePosts(oldSession, 1)
	ctx, stopWriter := context.WithCancel(t.Context())
	writers.Go(func() {
		for ctx.Err() == nil {
			writePosts(oldSession, 10)
		}
	})
	defer writers.Wait()
	defer stopWriter()

	f.changeCollection("posts", func(posts *schema.CollectionDefinition) {
		posts.Fields = append(posts.Fields, schema.FieldDefinition{Name: "language", Type: "string", Optional: true, MaxBytes: 8})
		posts.Indexes = append(posts.Indexes, schema.IndexDefinition{Name: "by_time", Fields: []string{"created_at"}, Countable: true})
	})
	countAtChange := postCount.Load()
	f.Replicas[1].Kill()
	clustertest.StartAll(t, f.Cluster)
	byTime := proofjoin.From("posts").UseIndex("by_time").Count().Build()
	clustertest.WaitUntil(t, "the new index serves queries", func() error {
		_, err := f.session.Query(t.Context(), byTime)
		return err
	})
	stopWriter()
	writers.Wait()
	if postCount.Load() == countAtChange {
		t.Error("no write ran during the backfill")
	}
	result, err := oldSession.Query(t.Context(), byTime)
	requireNoError(t, err)
	if count := result.Page().Count(); int64(count) != postCount.Load() {
		t.Errorf("the new index has %d entries, expected %d", count, postCount.Load())
	}
	f.checkReplica(1)
}

func TestExactlyOneOfConflictingWritesApplies(t *testing.T) {
	clustertest.IncludeInShortMode(t)
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.changeCollection("profiles", func(profiles *schema.CollectionDefinition) {
		profiles.Fields = append(profiles.Fields, schema.FieldDefinition{Name: "handle", Type: "string", Optional: true, MaxBytes: 32})
		profiles.Indexes = append(profiles.Indexes, schema.IndexDefinition{Name: "by_handle", Fields: []string{"handle"}, Unique: true, Sparse: true})
	})
	newProfile := func(owner, name string, handle any) proofjoin.Fields {
		return proofjoin.Fields{"id": owner, "owner": owner, "name": name, "bio": "", "handle": handle}
	}
	f.mustWrite(f.admin, proofjoin.Put("profiles", newProfile("shared", "initial", nil)))
	for expectedReason, newOperation := range map[string]func(name string) proofjoin.Operation{
		"unique_violation": func(name string) proofjoin.Operation {
			return proofjoin.Put("profiles", newProfile(name, name, "taken"))
		},
		"condition_failed": func(name string) proofjoin.Operation {
			return proofjoin.Put("profiles", newProfile("shared", name, nil)).IfUnchanged(newProfile("shared", "initial", nil))
		},
	} {
		var appliedCount atomic.Int64
		var writers sync.WaitGroup
		for number := range 8 {
			client, _ := clustertest.OpenClient(t, f.Cluster, proofjoin.Options{})
			writers.Go(func() {
				if _, err := client.NewSession().Write(t.Context(), f.admin, newOperation(fmt.Sprint("u", number))); err == nil {
					appliedCount.Add(1)
				} else if getReason(err) != expectedReason {
					t.Errorf("error is %v, expected the rejection %q", err, expectedReason)
				}
			})
		}
		writers.Wait()
		if appliedCount.Load() != 1 {
			t.Errorf("%d writes applied, expected 1 and otherwise %q", appliedCount.Load(), expectedReason)
		}
	}
}

func TestRegistrarWriteLimitAndAdminKeyRotation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	registrar := f.createAccount(f.admin, "signup", "registrar")
	user := f.createAccount(registrar, "ann")
	f.requireRejection("permission_denied", registrar, social.Like("ann", "p"))

	nextAdmin := proofjoin.GenerateKey(f.admin.Account)
	f.mustWrite(f.admin, proofjoin.ReplaceKeys(f.admin.Account, nextAdmin.PublicKey()))
	f.requireRejection("unknown_key", f.admin, proofjoin.SetWriteLimit("ann", 1))
	f.mustWrite(nextAdmin, proofjoin.SetWriteLimit("ann", 1))
	f.requireRejection("write_limit_exceeded", user, social.Like("ann", "p"), social.Like("ann", "q"))
	f.mustWrite(user, social.Like("ann", "p"))
}
