package sdk

import (
	"errors"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

const cityField, bioField = `,{"name":"city","type":"string","optional":true}`, `,{"name":"bio","type":"string","optional":true}`

// openBeforeRestore returns a session whose cached schema has city before bio. The cluster's has bio before city.
func openBeforeRestore(t *testing.T, cluster *fakeCluster) *proofjoin.Session {
	cluster.apply(cluster.declareNotes("", cityField+bioField))
	session := cluster.openSession(proofjoin.Options{})
	_, err := session.Write(t.Context(), cluster.admin, proofjoin.Put("notes", proofjoin.Fields{"id": "a", "city": "Oslo"}))
	requireSuccess(t, err)
	cluster.restoreGenesis()
	cluster.produceBlock()
	cluster.apply(cluster.declareNotes("", bioField+cityField))
	cluster.apply(proofjoin.Put("notes", proofjoin.Fields{"id": "a", "bio": "Sailor"}))
	return session
}

func requireNote(cluster *fakeCluster, expected proofjoin.Fields) {
	cluster.t.Helper()
	cluster.apply(proofjoin.Check("notes", proofjoin.Fields{"id": "a"}).IfUnchanged(expected))
}

func TestIdleClientEncodesByTheRestoredSchema(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		session := openBeforeRestore(t, cluster)
		time.Sleep(12 * time.Second)
		_, err := session.Write(t.Context(), cluster.admin, proofjoin.Update("notes", proofjoin.Fields{"id": "a", "city": "Bergen"}))
		requireSuccess(t, err)
		requireNote(cluster, proofjoin.Fields{"id": "a", "bio": "Sailor", "city": "Bergen"})
	})
}

func TestWriteEncodedByADiscardedSchemaIsRejected(t *testing.T) {
	for name, operation := range map[string]proofjoin.Operation{
		"put":       proofjoin.Put("notes", proofjoin.Fields{"id": "a", "city": "Bergen"}),
		"update":    proofjoin.Update("notes", proofjoin.Fields{"id": "a", "city": "Bergen"}),
		"removal":   proofjoin.Update("notes", proofjoin.Fields{"id": "a", "city": nil}),
		"condition": proofjoin.Delete("notes", proofjoin.Fields{"id": "a"}).IfUnchanged(proofjoin.Fields{"id": "a", "city": "Sailor"}),
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				session := openBeforeRestore(t, cluster)
				_, err := session.Write(t.Context(), cluster.admin, operation)
				if rejected, _ := errors.AsType[*proofjoin.RejectedError](err); rejected == nil || rejected.Reason != "invalid_document" {
					t.Fatalf("error is %v, expected invalid_document", err)
				}
				_, err = session.Write(t.Context(), cluster.admin, proofjoin.Update("notes", proofjoin.Fields{"id": "a", "city": "Bergen"}))
				requireSuccess(t, err)
				requireNote(cluster, proofjoin.Fields{"id": "a", "bio": "Sailor", "city": "Bergen"})
			})
		})
	}
}

func TestCachedSchemaOutlastsChangesToUnusedFields(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(cluster.declareNotes("", scoreField+cityField))
		session := cluster.openSession(proofjoin.Options{})
		for _, change := range []struct{ drop, fields string }{{dropScore, cityField}, {"", bioField + scoreField + cityField}} {
			_, err := session.FetchSchema(t.Context())
			requireSuccess(t, err)
			cluster.apply(cluster.declareNotes(change.drop, change.fields))
			_, err = session.Write(t.Context(), cluster.admin, proofjoin.Put("notes", proofjoin.Fields{"id": "a", "score": nil, "city": "Oslo"}))
			requireSuccess(t, err)
		}
		requireNote(cluster, proofjoin.Fields{"id": "a", "city": "Oslo"})
	})
}

// The SDKs of cc41a0b and bbfbd88 send operations without a layout. The fake cluster forwards them to execution.
func TestWriteWithoutALayoutCannotSetAnotherField(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(cluster.declareNotes("", cityField+bioField))
		notes, err := cluster.getBlock(0).schema.FindCollection("notes")
		requireSuccess(t, err)
		document, err := notes.Encode(proofjoin.Fields{"id": "a", "city": "Bergen"})
		requireSuccess(t, err)
		cluster.restoreGenesis()
		cluster.produceBlock()
		cluster.apply(cluster.declareNotes("", bioField+cityField))
		put := proofjoin.NewEncodedOperation(write.Operation{Kind: write.Put, Collection: "notes", Key: document.Key, Body: document.Body})
		_, err = cluster.openSession(proofjoin.Options{}).Write(t.Context(), cluster.admin, put)
		if rejected, _ := errors.AsType[*proofjoin.RejectedError](err); rejected == nil || rejected.Reason != "invalid_document" {
			t.Fatalf("error is %v, expected invalid_document", err)
		}
		cluster.apply(proofjoin.Check("notes", proofjoin.Fields{"id": "a"}).IfAbsent())
	})
}
