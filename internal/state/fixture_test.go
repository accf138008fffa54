package state_test

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	_ "embed"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/statetest"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// testSchemaJSON has every kind of index, embedded value and pin path.
//
//go:embed testdata/schema.json
var testSchemaJSON string

const (
	testClusterID = "test cluster"
	blockInterval = 200 * time.Millisecond
	writeLifetime = 10 * time.Second
)

var testVerifier = write.NewVerifier([]byte(testClusterID), 1<<20)

type fields = map[string]any

// fixture is a machine on an in-memory store, with the accounts admin, moderator, registrar, ann, bob and cat.
type fixture struct {
	testing.TB
	store      *store.Store
	machine    *state.Machine
	height     uint64
	timestamp  int64
	writeCount uint64
	// rules is the version that blocks propose. 0 selects the current one.
	rules state.RulesVersion
	// jobRandom, unless nil, makes half of the blocks skip the jobs.
	jobRandom *rand.Rand
	// skipsJobs makes all blocks skip them.
	skipsJobs bool
	// getAllowance, unless nil, meters the writes of each block.
	getAllowance func(*write.Signed) work.Units
	// jobAllowance, unless 0, meters the jobs. minJobAllowance raises it for one step, as a leader does.
	jobAllowance, minJobAllowance work.Units
	// onBlock, if not nil, receives each executed block.
	onBlock func(state.Input, *state.Effects)
}

// deriveKey returns the key with this name. An account starts with the key that has its own name.
func deriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func derivePublicKeys(names ...string) (keys []write.PublicKey) {
	for _, name := range names {
		keys = append(keys, write.GetPublicKey(deriveKey(name)))
	}
	return keys
}

func newFixture(t testing.TB, s *schema.Schema, options state.Options, documents ...schema.Document) *fixture {
	t.Helper()
	for _, role := range []string{write.RoleAdmin, write.RoleModerator, write.RoleRegistrar} {
		documents = append(documents, (&write.Account{Owner: role, Keys: derivePublicKeys(role), Roles: []string{role}}).Encode(s))
	}
	for _, owner := range []string{"ann", "bob", "cat"} {
		documents = append(documents, (&write.Account{Owner: owner, Keys: derivePublicKeys(owner)}).Encode(s))
	}
	f := &fixture{TB: t, store: statetest.NewStore(t, s, documents), timestamp: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()}
	f.restartMachine(options)
	return f
}

func newDefaultFixture(t testing.TB) *fixture {
	return newFixture(t, schematest.Parse(t, testSchemaJSON), state.Options{})
}

func (f *fixture) restartMachine(options state.Options) {
	f.Helper()
	var err error
	if f.machine, err = state.NewMachine(f.store, options); err != nil {
		f.Fatal(err)
	}
}

// addLayouts returns a copy of operations in which each that lacks a layout has that of the current schema.
func (f *fixture) addLayouts(operations []write.Operation) []write.Operation {
	operations = slices.Clone(operations)
	for index := range operations {
		operation := &operations[index]
		collection, err := f.machine.GetSchema().FindCollection(operation.Collection)
		if err != nil || !operation.LacksLayout() {
			continue
		}
		if operation.Layout, err = write.NewLayout(collection, operation.Removed, schema.Document{Key: operation.Key, Body: operation.Body}); err != nil {
			// A malformed document must be rejected for its encoding, and not for its layout.
			operation.Layout = write.NewFieldLayout(collection, nil)
		}
	}
	return operations
}

// newWrite adds layouts to operations if the fixture's rules version requires them.
func (f *fixture) newWrite(account string, operations ...write.Operation) *write.Write {
	if cmp.Or(f.rules, state.CurrentRulesVersion) >= state.RulesVersion4 {
		operations = f.addLayouts(operations)
	}
	unsigned := &write.Write{Account: account, Expiry: f.timestamp + writeLifetime.Microseconds(), Operations: operations}
	f.writeCount++
	binary.BigEndian.PutUint64(unsigned.ID[:], f.writeCount)
	return unsigned
}

func (f *fixture) signWith(keyName string, unsigned *write.Write) *write.Signed {
	f.Helper()
	signed, err := write.Sign(unsigned, []byte(testClusterID), deriveKey(keyName))
	if err != nil {
		f.Fatal(err)
	}
	return signed
}

func (f *fixture) signWrite(account string, operations ...write.Operation) *write.Signed {
	f.Helper()
	return f.signWith(account, f.newWrite(account, operations...))
}

func (f *fixture) executeBlock(writes ...*write.Signed) *state.Effects {
	f.Helper()
	f.height++
	f.timestamp += blockInterval.Microseconds()
	input := state.Input{Height: f.height, Timestamp: f.timestamp, Rules: cmp.Or(f.rules, state.CurrentRulesVersion), Writes: writes}
	input.SkipsJobs = f.skipsJobs || f.jobRandom != nil && f.jobRandom.IntN(2) == 0
	if f.jobRandom != nil && input.Rules >= state.RulesVersion3 {
		input.StepDivisor = uint8(f.height % 3)
	}
	for index := 0; index < len(writes) && f.getAllowance != nil; index++ {
		input.Allowances = append(input.Allowances, f.getAllowance(writes[index]))
	}
	if f.jobAllowance != 0 && !input.SkipsJobs {
		input.JobAllowance = max(f.jobAllowance, f.minJobAllowance)
	}
	snapshot, effects, err := f.machine.ExecuteBlock(input)
	if err != nil {
		f.Fatal(err)
	}
	if !input.SkipsJobs {
		f.minJobAllowance = effects.MinJobAllowance
	}
	if f.onBlock != nil {
		f.onBlock(input, effects)
	}
	f.store.ExpireBefore(snapshot)
	return effects
}

// expectOutcome executes signed in a block of its own and checks its status.
func (f *fixture) expectOutcome(expected write.Status, signed *write.Signed) state.Outcome {
	f.Helper()
	outcome := f.executeBlock(signed).Outcomes[0]
	if outcome.Result.Status != expected {
		f.Fatalf("status is %v (%v), expected %v", outcome.Result.Status, outcome.Reason, expected)
	}
	return outcome
}

// expectStatus is expectOutcome for a new write that account signs with its first key.
func (f *fixture) expectStatus(expected write.Status, account string, operations ...write.Operation) {
	f.Helper()
	f.expectOutcome(expected, f.signWrite(account, operations...))
}

func (f *fixture) encodeDocument(collection string, content fields) schema.Document {
	f.Helper()
	document, err := f.machine.GetSchema().Encode(schema.Record{Collection: collection, Fields: content})
	if err != nil {
		f.Fatal(err)
	}
	return document
}

func (f *fixture) newPut(collection string, content fields) write.Operation {
	f.Helper()
	document := f.encodeDocument(collection, content)
	return write.Operation{Kind: write.Put, Collection: collection, Key: document.Key, Body: document.Body}
}

func newPost(id, owner string) fields {
	return fields{"id": id, "owner": owner, "text": "", "score": 0}
}

func encodeKey(components ...string) (key []byte) {
	for _, component := range components {
		key = schema.String.AppendComponent(key, schema.Value(component))
	}
	return key
}

func newKeyOperation(kind write.Kind, collection string, keyComponents ...string) write.Operation {
	return write.Operation{Kind: kind, Collection: collection, Key: encodeKey(keyComponents...)}
}

// readBody returns the stored body of a document, or nil.
func (f *fixture) readBody(collection string, keyComponents ...string) []byte {
	f.Helper()
	value, _, err := f.store.Latest().Tree(collection).Get(encodeKey(keyComponents...))
	if err != nil {
		f.Fatal(err)
	}
	return value.GetPart(schema.BodyPart).Data
}

// readFields returns the fields of a document that exists.
func (f *fixture) readFields(collection string, keyComponents ...string) fields {
	f.Helper()
	document := schema.Document{Collection: collection, Key: encodeKey(keyComponents...), Body: f.readBody(collection, keyComponents...)}
	record, err := f.machine.GetSchema().Decode(document)
	if err != nil {
		f.Fatal(err)
	}
	return record.Fields
}

// readResult returns what a receipt under the latest block proves about signed.
func (f *fixture) readResult(signed *write.Signed) write.Result {
	f.Helper()
	var prover store.Prover
	prover.Reset(f.store.Latest())
	results, err := write.ReadResults(&prover, []write.ResultKey{signed.GetResultKey()}, f.timestamp)
	if err != nil {
		f.Fatal(err)
	}
	return results[0]
}

func (f *fixture) loadCatalog() *catalog.Catalog {
	f.Helper()
	loaded, err := state.LoadCatalog(f.store.Latest())
	if err != nil {
		f.Fatal(err)
	}
	return loaded
}

func (f *fixture) checkRoot() {
	f.Helper()
	if err := statetest.CheckRoot(f.store.Latest()); err != nil {
		f.Fatalf("height %d: %v", f.height, err)
	}
}

// finishJobs executes empty blocks until no job remains.
func (f *fixture) finishJobs() {
	f.Helper()
	for lastHeight := f.height + 1000; f.countLeaves(state.JobsTree) > 0; f.executeBlock() {
		if f.height == lastHeight {
			f.Fatalf("the jobs do not finish; the tasks are %v", f.loadCatalog().ListTasks())
		}
	}
}
