package conformance_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/delta"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/query/querytest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// answer is the Upstream of an honest replica. An invalid query gets the proof of the schema.
func (s *certifiedState) answer(request api.QueryRequest) (api.ProofResponse, error) {
	var encoder delta.Encoder
	var prover store.Prover
	prover.HeldParts = encoder.Reset(&request.Held)
	prover.PacksBodies = request.Root.AcceptsCompact
	prover.Reset(s.snapshot)
	must(0, prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, 0))
	if plan, err := query.NewPlan(s.schema, request.Template); err == nil {
		_ = s.newExecutor(request.Root.AcceptsCompact).Prove(plan, request.Arguments, request.Cursor, &prover) // The client reaches the same error.
	}
	proof, err := prover.AppendProof(nil)
	return api.ProofResponse{Certificate: s.certify(), Proof: encoder.Encode(proof, 0)}, err
}

// newRecordedStep returns a call that s answers, through attack unless that is nil.
func (s *certifiedState) newRecordedStep(name string, input call, attack tamper.Attack) *vector {
	return &vector{Name: name, call: input, record: func(request api.QueryRequest) response {
		reply := must(s.answer(request))
		if attack != nil {
			reply = must(attack(request, s.answer))
		}
		return encodeResponse(reply.Certificate, reply.Proof)
	}}
}

// editDelta returns the attack that changes the bytes after the certificate.
func editDelta(edit func([]byte) []byte) tamper.Attack {
	return func(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
		reply, err := upstream(request)
		reply.Proof = edit(reply.Proof)
		return reply, err
	}
}

// hideChanges returns the attack that sends the delta of earlier under the honest certificate.
func hideChanges(earlier *certifiedState) tamper.Attack {
	return func(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
		return editDelta(func([]byte) []byte { return must(earlier.answer(request)).Proof })(request, upstream)
	}
}

func generateDeltaVectors(t *testing.T) *vectorFile {
	createdAt := time.UnixMicro(rootTimestamp)
	before, after := newSocialState(t), newSocialState(t,
		schema.Record{Collection: "likes", Fields: map[string]any{"owner": "bob", "post": "p16", "created_at": createdAt}},
		schema.Record{Collection: "posts", Fields: map[string]any{"id": "p24", "owner": "ann", "topic": "go", "created_at": createdAt, "text": "A post that is newer than the first read."}},
	)
	after.header.Height++
	feed := newFeedCall(socialschema.TopicTimeline, "go", 6)
	add := func(name string, classes []string, steps ...*vector) outcome {
		first := before.newRecordedStep(name, feed, nil)
		first.Then = steps
		return before.add(first, append([]string{""}, classes...)...)
	}
	first := add("refreshes", []string{"", "", ""},
		before.newRecordedStep("unchanged", feed, nil), after.newRecordedStep("changed", feed, nil), after.newRecordedStep("of a delta", feed, nil))
	add("other pages", []string{"", ""}, before.newRecordedStep("next page", feed.withCursor(first.NextCursor), nil), after.newRecordedStep("first page again", feed, nil))
	add("whole proof", []string{""}, after.newRecordedStep("in place of a delta", feed, tamper.EditProof(func(*tamper.Proof) {})))
	for _, lie := range []struct {
		name   string
		attack tamper.Attack
	}{
		{"hidden changes", hideChanges(before)},
		{"swapped parts", tamper.SwapHeldParts()},
		{"swapped subtrees", tamper.SwapHeldNodes()},
		{"truncated", editDelta(func(data []byte) []byte { return data[:len(data)-1] })},
		{"trailing byte", editDelta(func(data []byte) []byte { return append(data, 0) })},
		{"more copies than named subtrees", editDelta(func([]byte) []byte { return []byte{2, 0xff, 0x7f} })},
		{"index of no named subtree", editDelta(func([]byte) []byte { return []byte{2, 1, 2, 0xff, 0x7f, 1, 1} })},
		{"copy beyond the literal bytes", editDelta(func([]byte) []byte { return []byte{2, 1, 3, 0, 1, 1} })},
		{"delta within a delta", editDelta(func(data []byte) []byte { return append([]byte{2, 0}, data...) })},
	} {
		add(lie.name, []string{invalidProof, ""}, after.newRecordedStep("lie", feed, lie.attack), after.newRecordedStep("next call, which names nothing", feed, nil))
	}
	smaller := func(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
		arguments := query.Arguments{Limit: 2, Parameters: []query.Parameter{{Name: "subject", Value: "go"}, {Name: "viewer", Value: "bob"}}}
		request.Arguments = must(arguments.Append(nil))
		return upstream(request)
	}
	add("delta of a smaller limit", []string{invalidProof}, after.newRecordedStep("lie", feed, smaller))
	before.add(before.newRecordedStep("delta for a request that names nothing", feed, editDelta(func(data []byte) []byte { return append([]byte{2, 0}, data...) })), upgradeRequired)
	return before.file
}

// Each sequence reads pages of one random query from versions of one state, some through a lie. The
// recorded fingerprints make the TypeScript SDK name exactly what the Go SDK has.
func TestSDKsAgreeOnSequencesOfDeltas(t *testing.T) {
	skipWithoutNode(t)
	const versionCount, callCount = 3, 8
	for seed := *firstSeed; seed < *firstSeed+uint64(*schemaCount); seed++ {
		g := querytest.NewGenerator(seed)
		records := g.GenerateRecords()
		var versions []*certifiedState
		for number := range uint64(versionCount) {
			records = slices.DeleteFunc(records, func(schema.Record) bool { return g.IntN(30) == 0 })
			versions = append(versions, newCertifiedState(t, g.Schema, encodeRecords(g.Schema, records), 1))
			versions[number].header.Height += number
		}
		for number := range 2 * sequencesPerSeed {
			input := newCall(g.GenerateQuery())
			trial := versions[0].newRecordedStep("trial", input, nil)
			trial.Now = rootTimestamp
			page := versions[0].file.run(t, trial)[0]
			steps := make([]*vector, callCount)
			for index := range steps {
				cursor := []string{"", "", page.NextCursor, page.PreviousCursor}[g.IntN(4)]
				attack := drawDeltaAttack(g.Rand, versions[g.IntN(versionCount)])
				steps[index] = versions[g.IntN(versionCount)].newRecordedStep(fmt.Sprint("query ", number, ", call ", index), input.withCursor(cursor), attack)
			}
			steps[0].Then = steps[1:]
			versions[0].add(steps[0])
		}
		requireAgreement(t, versions[0].file, "", invalidProof)
	}
}

// drawDeltaAttack returns nil, for an honest answer, two times in three.
func drawDeltaAttack(random *rand.Rand, other *certifiedState) tamper.Attack {
	position, mask := random.Uint32(), byte(1)<<random.IntN(8)
	attacks := [12]tamper.Attack{
		hideChanges(other), tamper.SwapHeldParts(), tamper.SwapHeldNodes(),
		editDelta(func(data []byte) []byte { return flipBits(data, int(position)%len(data), mask) }),
	}
	return attacks[random.IntN(len(attacks))]
}
