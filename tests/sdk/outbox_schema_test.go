package sdk

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// expectNotes returns the options of an app whose schema file has these fields after "id".
func expectNotes(fields string) proofjoin.Options {
	return proofjoin.Options{ExpectedSchema: []byte(`{"version":1,"collections":[{"name":"notes","primary_key":["id"],"fields":[{"name":"id","type":"string","max_bytes":8}` + fields + `]}]}`)}
}

func TestOutboxEncodesEachKindOfOperationByTheProvenSchema(t *testing.T) {
	const otherFields = `,{"name":"data","type":"json","optional":true},{"name":"tags","type":"string_array","optional":true},` +
		`{"name":"time","type":"timestamp","optional":true},{"name":"flag","type":"bool","optional":true}`
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(cluster.declareNotes("", otherFields+cityField+scoreField+bioField))
		cluster.disconnect()
		storage := newMemoryStorage()
		outbox := getOutbox(t, cluster.startApp(storage, expectNotes(bioField+scoreField+cityField+otherFields+`,{"name":"later","type":"int","optional":true}`)))
		note := proofjoin.Fields{
			"id": "a", "bio": "", "city": "Oslo", "data": json.RawMessage(`{ "n": 0.12345678901234567890 }`), "tags": []string{}, "time": time.UnixMicro(1), "flag": false,
		}
		enqueue(t, outbox, "put", proofjoin.Put("notes", note), proofjoin.Put("notes", proofjoin.Fields{"id": "b", "bio": "b"}))
		enqueue(t, outbox, "update", proofjoin.Update("notes", proofjoin.Fields{"id": "a", "city": nil, "bio": "Sailor"}).IfUnchanged(note))
		enqueue(t, outbox, "changed", proofjoin.Delete("notes", proofjoin.Fields{"id": "a"}).IfUnchanged(note))
		enqueue(t, outbox, "undeclared", proofjoin.Check("notes", proofjoin.Fields{"id": "a"}), proofjoin.Update("notes", proofjoin.Fields{"id": "a", "later": 1}))
		enqueue(t, outbox, "increment", proofjoin.Increment("notes", proofjoin.Fields{"id": "a", "score": -3}))
		enqueue(t, outbox, "delete", proofjoin.Delete("notes", proofjoin.Fields{"id": "b"}).IfUnchanged(proofjoin.Fields{"id": "b", "bio": "b"}))
		cluster.intercept(nil)
		requireOutcomes(t, getOutbox(t, cluster.startApp(storage, proofjoin.Options{})), cluster.admin,
			"put  0", "update  0", "changed condition_failed 0", "undeclared invalid_document 1", "increment  0", "delete  0")
		note["city"], note["bio"], note["score"] = nil, "Sailor", -3
		requireNote(cluster, note)
		cluster.apply(proofjoin.Check("notes", proofjoin.Fields{"id": "b"}).IfAbsent())
	})
}

func TestOutboxReadsAChangedSchemaBeforeItGivesUpAnEntry(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(cluster.declareNotes("", scoreField))
		outbox := getOutbox(t, cluster.startApp(newMemoryStorage(), proofjoin.Options{}))
		enqueue(t, outbox, "a", proofjoin.Increment("notes", proofjoin.Fields{"id": "a", "score": 1}))
		cluster.apply(cluster.declareNotes(dropScore, ""))
		cluster.apply(cluster.declareNotes("", scoreField))
		enqueue(t, outbox, "b", proofjoin.Increment("notes", proofjoin.Fields{"id": "a", "score": 2}))
		requireOutcomes(t, outbox, cluster.admin, "a  0", "b  0")
		requireNote(cluster, proofjoin.Fields{"id": "a", "score": 3})
	})
}

func TestEntryThatAppliedInAnotherEncodingDoesNotApplyAgain(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.apply(cluster.declareNotes("", scoreField+cityField))
		storage := newMemoryStorage()
		outbox := getOutbox(t, cluster.startApp(storage, proofjoin.Options{}))
		enqueue(t, outbox, "a", proofjoin.Increment("notes", proofjoin.Fields{"id": "a", "score": 1}), proofjoin.Update("notes", proofjoin.Fields{"id": "a", "city": "Oslo"}))
		cluster.loseWriteResponses()
		requireClass(t, outbox.Flush(t.Context(), cluster.admin, nil), proofjoin.ErrUnavailable)
		cluster.intercept(nil)
		cluster.apply(cluster.declareNotes(`"drop":["notes.city"],`, scoreField))
		cluster.apply(cluster.declareNotes("", scoreField+cityField))
		requireOutcomes(t, getOutbox(t, cluster.startApp(storage, proofjoin.Options{})), cluster.admin, "a  0")
		requireNote(cluster, proofjoin.Fields{"id": "a", "score": 1})
	})
}

// The fixture has the records of an app of release 39b53940, and the cluster's positions then. The app had read the profile of "ada"
// while notes had only a city, and had the ExpectedSchema below. The entry "applied" had applied, but its outcome was not delivered.
func TestStorageOfRelease39b53940OpensAndApplies(t *testing.T) {
	var fixture struct{ Records, Positions map[string][]byte }
	data, err := os.ReadFile("testdata/storage-39b53940.json")
	requireSuccess(t, err)
	requireSuccess(t, json.Unmarshal(data, &fixture))
	for name, fields := range map[string]string{"a field was added": cityField + bioField, "a restore has moved the fields": scoreField + cityField + bioField} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				time.Sleep(time.Minute)
				cluster.apply(cluster.declareNotes("", fields))
				for name, value := range fixture.Positions {
					cluster.apply(proofjoin.NewEncodedOperation(write.NewSetPosition(name, nil, value)))
				}
				session := cluster.startApp((&memoryStorage{values: fixture.Records}).clone(), expectNotes(bioField+cityField))
				requireName(t, session.Cached(time.Hour), "Ada")
				requireName(t, session, "")
				outbox := getOutbox(t, session)
				requirePending(t, outbox, "applied", "stored", "condition", "expected put", "expected update", "canceled")
				// That release stored only the hash of the document of a condition.
				conditionOutcome := "condition  0"
				if fields != cityField+bioField {
					conditionOutcome = "condition invalid_document 0"
				}
				requireOutcomes(t, outbox, cluster.admin, "applied  0", "stored  0", conditionOutcome, "expected put  0", "expected update  0", "canceled canceled 0")
				requireNote(cluster, proofjoin.Fields{"id": "a", "bio": "Sailor"})
				cluster.apply(proofjoin.Check("notes", proofjoin.Fields{"id": "applied"}).IfAbsent(),
					proofjoin.Check("notes", proofjoin.Fields{"id": "b"}).IfUnchanged(proofjoin.Fields{"id": "b", "city": "Rome", "bio": ""}))
			})
		})
	}
}
