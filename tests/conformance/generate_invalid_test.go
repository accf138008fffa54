package conformance_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/internal/verify/trie/trietest"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

const (
	invalidProof    = "invalid_proof"
	staleRoot       = "stale_root"
	upgradeRequired = "upgrade_required"
	invalidRequest  = "invalid_request"
	second          = 1_000_000
)

func flipBits(data []byte, index int, mask byte) []byte {
	flipped := bytes.Clone(data)
	flipped[index] ^= mask
	return flipped
}

func withholdPart(part *tamper.Part) {
	if !part.IsWithheld && len(part.Data) > trie.MaxInlinePartBytes {
		hash := sha256.Sum256(part.Data)
		*part = tamper.Part{Data: hash[:], IsWithheld: true}
	}
}

func generateProofVectors(t *testing.T) *vectorFile {
	s := newSocialState(t)
	feed := newFeedCall(socialschema.TopicTimeline, "go", 3)
	honest := must(s.prove(feed, 0))
	add := func(name string, input call, proof []byte) {
		s.addQuery(name, input, encodeResponse(s.certify(), proof), invalidProof)
	}
	attack := func(name string, input call, attack tamper.Attack) {
		upstream := func(api.QueryRequest) (api.ProofResponse, error) {
			return api.ProofResponse{Proof: must(s.prove(input, 0))}, nil
		}
		add(name, input, must(attack(api.QueryRequest{}, upstream)).Proof)
	}
	s.addHonestQuery("honest", feed)
	attack("post replaced by its hash", feed, tamper.Omit("posts"))
	attack("injected post", feed, tamper.Inject("posts"))
	attack("swapped posts", feed, tamper.Swap("posts"))
	attack("viewer's like replaced by its hash", feed, tamper.Omit("likes"))
	attack("withheld body", feed, tamper.EditProof(func(proof *tamper.Proof) {
		_, rows := proof.FindRows("posts")
		withholdPart(&rows[0].Parts[0])
	}))
	attack("changed like count", feed, tamper.EditProof(func(proof *tamper.Proof) {
		_, rows := proof.FindRows("posts")
		rows[0].Parts[1].Data = []byte{99}
	}))
	count := call{Template: `{"collection":"likes","count":true,"where":[{"field":"post","op":"lt","value":"p15"}]}`}
	s.addHonestQuery("honest count", count)
	attack("changed count of a pruned node", count, tamper.EditProof(func(proof *tamper.Proof) {
		terminals := proof.Trees[len(proof.Trees)-1].Root.ListTerminals()
		terminals[slices.IndexFunc(terminals, func(node *tamper.Node) bool { return node.Type == trie.PrunedNode })].Digest.Count++
	}))
	add("count of another range", count, must(s.prove(call{Template: strings.Replace(count.Template, "p15", "p03", 1)}, 0)))
	const skipping = `{"collection":"likes","offset":20,"limit":%d,"where":[{"field":"post","op":"ge","value":%q}]}`
	add("offset from a bound inside a pruned node", call{Template: fmt.Sprintf(skipping, 1, "p02")}, must(s.prove(call{Template: fmt.Sprintf(skipping, 9, "p")}, 0)))
	add("proof of a smaller limit", feed, must(s.prove(newFeedCall(socialschema.TopicTimeline, "go", 1), 0)))
	add("proof of another topic", feed, must(s.prove(newFeedCall(socialschema.TopicTimeline, "ts", 3), 0)))
	ascending := feed
	ascending.Template = strings.Replace(feed.Template, `"descending":true,`, "", 1)
	add("proof of the other direction", feed, must(s.prove(ascending, 0)))
	add("proof of the schema alone", feed, must(s.prove(call{}, 0)))
	add("root replaced by its hash", feed, append([]byte{1, 0}, s.header.StateRoot[:]...))
	add("empty state", feed, []byte{1, 3})
	add("unknown root type", feed, flipBits(honest, 1, 4))
	add("no proof", feed, nil)
	add("truncated", feed, honest[:len(honest)-1])
	add("trailing byte", feed, append(bytes.Clone(honest), 0))
	add("changed hash", feed, flipBits(honest, len(honest)-1, 1))
	add("uvarint that is not minimal", feed, slices.Concat(honest[:2], []byte{honest[2] | 0x80, 0}, honest[3:]))
	add("crit bit 8,192", feed, binary.AppendUvarint([]byte{1, 1}, 9*8192))
	add("8,192 nested inner nodes", feed, append([]byte{1, 1}, bytes.Repeat([]byte{3}, 8192)...))
	add("reference to a part that does not exist", feed, []byte{1, 2, 2, 't', 0, 0, 2, 1, 'k', 1, 3})
	s.addQuery("proof version 3", feed, encodeResponse(s.certify(), flipBits(honest, 0, 2)), upgradeRequired)
	return s.file
}

func generateCertificateVectors(t *testing.T) *vectorFile {
	s := newSocialState(t)
	input := call{Template: `{"collection":"profiles","where":[{"field":"owner","value":"bob"}]}`}
	proof, valid := must(s.prove(input, 0)), s.certify()
	const bitmapOffset, signatureOffset = 186, 187
	add := func(name string, encoded []byte, class string) {
		s.addQuery(name, input, encodeResponse(encoded, proof), class)
	}
	certifyEdited := func(voters *certificatetest.Voters, edit func(*certificate.Header)) *certificate.Certificate {
		header := s.header
		edit(&header)
		return voters.Certify(header)
	}
	add("quorum", valid, "")
	add("all voters", s.voters.Certify(s.header, 0, 1, 2, 3).Append(nil), "")
	add("one signer less than the quorum", s.voters.Certify(s.header, 1, 2).Append(nil), invalidProof)
	add("bitmap names a voter that did not sign", flipBits(valid, bitmapOffset, 0x08), invalidProof)
	add("bitmap names a position beyond the set", flipBits(valid, bitmapOffset, 0x10), invalidProof)
	add("bitmap ends with a zero byte", slices.Concat(valid[:bitmapOffset-1], []byte{2, 7, 0}, valid[signatureOffset:]), invalidProof)
	add("negated signature", flipBits(valid, signatureOffset, 0x20), invalidProof)
	add("signature without the compression flag", flipBits(valid, signatureOffset, 0x80), invalidProof)
	add("signature is the identity", slices.Concat(valid[:signatureOffset], []byte{0xc0}, make([]byte, 47)), invalidProof)
	add("signature outside the subgroup", slices.Concat(valid[:signatureOffset], []byte{0x80}, make([]byte, 47)), invalidProof)
	add("changed height", flipBits(valid, 48, 8), invalidProof)
	add("changed timestamp", flipBits(valid, 56, 1), invalidProof)
	add("trailing byte", append(bytes.Clone(valid), 0), invalidProof)
	add("no certificate and no known height", nil, invalidProof)
	add("header version 3", flipBits(valid, 0, 2), upgradeRequired)
	add("another cluster", certifyEdited(s.voters, func(header *certificate.Header) { header.ClusterID[0]++ }).Append(nil), invalidProof)
	add("another cluster in a later epoch", certifyEdited(s.voters, func(header *certificate.Header) {
		header.ClusterID[0]++
		header.Epoch++
	}).Append(nil), invalidProof)
	add("another state root", certifyEdited(s.voters, func(header *certificate.Header) { header.StateRoot[0]++ }).Append(nil), invalidProof)
	add("earlier epoch", certifyEdited(s.voters, func(header *certificate.Header) { header.Epoch-- }).Append(nil), staleRoot)

	responses := map[string]response{api.QueryPath: encodeResponse(valid, proof)}
	s.add(&vector{Name: "exactly as old as the bound", call: input, Now: rootTimestamp + 5*second, Responses: responses}, "")
	s.add(&vector{Name: "older than the bound", call: input, Now: rootTimestamp + 5*second + 1, Responses: responses}, staleRoot)
	s.add(&vector{Name: "exactly 1 second in the future", call: input, Now: rootTimestamp - second, Responses: responses}, "")
	s.add(&vector{Name: "further in the future", call: input, Now: rootTimestamp - second - 1, Responses: responses}, "clock_skew")
	s.add(&vector{Name: "at the session's height", call: call{Template: input.Template, SessionHeight: rootHeight}, Responses: responses}, "")
	s.add(&vector{Name: "below the session's height", call: call{Template: input.Template, SessionHeight: rootHeight + 1}, Responses: responses}, staleRoot)

	next := certificatetest.NewVoters(t, 2, 6)
	later := encodeResponse(certifyEdited(next, func(header *certificate.Header) { header.Epoch++ }).Append(nil), proof)
	addTransition := func(name string, last *certificate.Certificate, maxAttempts int, class string) {
		epochs := api.EpochsResponse{Transitions: [][]byte{certificate.NewTransition(last, next.Set).Append(nil)}}
		responses := map[string]response{api.QueryPath: later, api.EpochsPath: {http.StatusOK, epochs.Append(nil)}}
		s.add(&vector{Name: name, call: input, MaxAttempts: maxAttempts, Responses: responses}, class)
	}
	last := certifyEdited(s.voters, func(header *certificate.Header) { header.Height, header.NextSignerSetHash = 3, next.Set.Hash() })
	addTransition("later epoch with its transition", last, 100, "")
	addTransition("transition without a quorum", s.voters.Certify(last.Header, 0, 1), 4, staleRoot)
	addTransition("transition to a set that the header does not name", s.voters.Certify(s.header), 4, staleRoot)
	return s.file
}

// generateRequestVectors answers each invalid query with a proof of the schema alone, so that a
// client that accepts the query reports an invalid proof instead.
func generateRequestVectors(t *testing.T) *vectorFile {
	s := newSocialState(t)
	schemaOnly := encodeResponse(s.certify(), must(s.prove(call{}, 0)))
	const topic = `"where":[{"field":"topic","value":"go"}]`
	const order = `,"order_by":["created_at"]`
	const author = `{"name":"a","collection":"profiles","where":[{"field":"owner","parent":"owner"}]}`
	for _, invalid := range [][2]string{
		{"unknown key", `"limt":3`},
		{"duplicate key", `"limit":3,"limit":4`},
		{"limit 1,001", `"limit":1001`},
		{"sibling with limit 10,001", `"siblings":[{"name":"s","collection":"posts","limit":10001}]`},
		{"join of an exclusion that may find several rows", `"exclude":[{"collection":"posts",` + topic + `,"join":[` + author + `]}]`},
		{"unknown field", `"where":[{"field":"title","value":"x"}]`},
		{"unknown op", `"where":[{"field":"topic","op":"ne","value":"x"}]` + order},
		{"no index", `"where":[{"field":"text","value":"x"}]`},
		{"number for a string", `"where":[{"field":"topic","value":1}]` + order},
		{"two operands", `"where":[{"field":"topic","value":"go","parameter":"p"}]` + order},
		{"operand of 513 bytes", `"where":[{"field":"topic","value":"` + strings.Repeat("x", 513) + `"}]` + order},
		{"timestamp without an offset", `"where":[{"field":"topic","value":"go"},{"field":"created_at","op":"lt","value":"2027-01-01T00:00:00"}]`},
		{"day that the month lacks", `"where":[{"field":"topic","value":"go"},{"field":"created_at","op":"lt","value":"2027-02-30T00:00:00Z"}]`},
		{"absent on a required field", `"where":[{"field":"topic","op":"absent"}]` + order},
		{"parent without a parent", `"where":[{"field":"id","parent":"id"}]`},
		{"unbound parameter", `"where":[{"field":"topic","parameter":"p"}]` + order},
		{"equality in order_by", topic + `,"order_by":["topic"]`},
		{"count without a countable index", topic + `,"count":true`},
		{"offset without a countable index", topic + order + `,"offset":1`},
		{"scan_limit without exclude", topic + order + `,"scan_limit":5`},
		{"limit on a list of keys", `"where":[{"field":"id","op":"in","value":["p01"]}],"limit":1`},
		{"joins with one name", `"join":[` + author + `,` + author + `]`},
		{"cost above 50,000", `"limit":1000,"join":[{"name":"l","collection":"likes","where":[{"field":"post","parent":"id"}]}]`},
	} {
		s.addQuery(invalid[0], call{Template: `{"collection":"posts",` + invalid[1] + `}`}, schemaOnly, invalidRequest)
	}
	posts := call{Template: `{"collection":"posts",` + topic + order + `}`}
	s.addQuery("unknown collection", call{Template: `{"collection":"pages"}`}, schemaOnly, invalidRequest)
	s.addQuery("undeclared parameter", call{Template: posts.Template, Parameters: map[string][]string{"p": {"x"}}}, schemaOnly, invalidRequest)
	s.addQuery("truncated cursor", posts.withCursor("AQGAAA"), schemaOnly, invalidRequest)
	s.addQuery("cursor that is not base64url", posts.withCursor("AQ=="), schemaOnly, invalidRequest)
	s.addQuery("response version 3", posts, response{http.StatusOK, flipBits(schemaOnly.Body, 0, 2)}, upgradeRequired)
	s.addQuery("empty response", posts, response{http.StatusOK, []byte{}}, invalidProof)
	s.addQuery("page of a load balancer", posts, response{http.StatusBadGateway, []byte("<h1>Bad gateway</h1>")}, "unavailable")
	// The last code is unknown.
	for index, class := range []string{invalidRequest, invalidRequest, upgradeRequired, staleRoot, "not_retained", "unavailable", "unavailable", "unavailable", "unavailable"} {
		code := api.Code(index + 1)
		s.addQuery(fmt.Sprint("refusal ", index+1), posts, response{code.HTTPStatus(), api.Refusef(code, "refused").Append(nil)}, class)
	}
	return s.file
}

// generateCursorVectors pages by a nullable bool and a string, whose components have invalid encodings.
func generateCursorVectors(t *testing.T) *vectorFile {
	flags := must(schema.Parse([]byte(`{"version":1,"collections":[{"name":"flags","primary_key":["id"],"indexes":[{"name":"by_flag","fields":["flag"]},` +
		`{"name":"by_topic","fields":["topic","created_at"]}],` +
		`"fields":[{"name":"id","type":"string","max_bytes":8},{"name":"flag","type":"bool","optional":true},` +
		`{"name":"topic","type":"string","max_bytes":8},{"name":"created_at","type":"timestamp"}]}]}`)))
	document := map[string]any{"id": "a", "flag": true, "topic": "go", "created_at": "2020-01-01T00:00:00Z"}
	s := newCertifiedState(t, flags, encodeRecords(flags, []schema.Record{{Collection: "flags", Fields: document}}), 1)
	input := call{Template: `{"collection":"flags","order_by":["flag"]}`}
	reply := encodeResponse(s.certify(), must(s.prove(input, 0)))
	for _, cursor := range []struct{ name, position, class string }{
		{"absent", "\x00a\x00", ""},
		{"false", "\x01\x00a\x00", ""},
		{"true", "\x01\x01a\x00", ""},
		{"bool byte 0x61", "\x01\x61a\x00", invalidRequest},
		{"presence byte 2", "\x02\x00a\x00", invalidRequest},
		{"escaped 0 and 1", "\x00\x01\x01\x01\x02\x00", ""},
		{"unknown escape", "\x00\x01\x03\x00", invalidRequest},
		{"escape before the terminator", "\x00\x01\x00", invalidRequest},
		{"string of 512 bytes", "\x00" + strings.Repeat("\x01\x01", 512) + "\x00", ""},
		{"string of 513 bytes", "\x00" + strings.Repeat("x", 513) + "\x00", invalidRequest},
	} {
		s.addQuery(cursor.name, input.withCursor(base64.RawURLEncoding.EncodeToString([]byte("\x01\x09\x01\x00"+cursor.position))), reply, cursor.class)
	}
	for _, cursor := range []struct{ name, data, class string }{
		{"false of a column that was required", "\x01\x01\x00a\x00", invalidRequest},
		{"another nullable column", "\x01\x09\x00\x01\x00a\x00", invalidRequest},
		{"names of the default layout", "\x01\x0did\x00\x00\x01\x00\x00a\x00", ""},
		{"names of another index", "\x01\x0dnumber\x00id\x00\x00\x01\x00\x00a\x00", invalidRequest},
		{"unknown flag", "\x01\x19\x01\x00\x00a\x00", invalidRequest},
	} {
		s.addQuery(cursor.name, input.withCursor(base64.RawURLEncoding.EncodeToString([]byte(cursor.data))), reply, cursor.class)
	}
	// The index has the implicit columns created_at and id. One without created_at gave this cursor.
	notes := call{Template: `{"collection":"flags","index":"by_topic","where":[{"field":"topic","value":"go"}]}`}
	reply = encodeResponse(s.certify(), must(s.prove(notes, 0)))
	s.addHonestQuery("cursors that name their columns", notes)
	s.addQuery("key of an index with fewer columns", notes.withCursor(base64.RawURLEncoding.EncodeToString([]byte("\x01\x01note-000002\x00"))), reply, invalidRequest)
	s.addHonestQuery("cursors that mark a nullable column", input)
	return s.file
}

func generateReceiptVectors(t *testing.T) *vectorFile {
	s := newSocialState(t)
	newID := func(expiry int64, suffix byte) (id proofjoin.WriteID) {
		binary.BigEndian.PutUint64(id[:], uint64(expiry))
		id[8] = suffix
		return id
	}
	results := trie.TreeContent{Name: "$results"}
	for _, status := range []byte{3, 16, 17, 25, 32, 40, 41, 42, 43} {
		id := newID(rootTimestamp+second, status)
		result := append(binary.AppendUvarint([]byte{status, 5}, 2*second+500), 2, 0)
		results.Leaves = append(results.Leaves, trie.Leaf{Key: id[:], Value: trie.NewValue(result)})
	}
	prover := must(trietest.NewProver(results))
	s.header.StateRoot = prover.Root()
	add := func(name string, id, provenID proofjoin.WriteID, class string) {
		prover.Reset()
		must(prover.Lookup(nil, results.Name, [][]byte{provenID[:]}, trie.AllParts))
		reply := encodeResponse(s.certify(), must(prover.AppendProof(nil)))
		s.add(&vector{Name: name, call: call{WriteID: &id}, Responses: map[string]response{api.ResultsPath: reply}}, class)
	}
	for _, receipt := range []struct {
		name, class string
		id          proofjoin.WriteID
	}{
		{"applied", "", newID(rootTimestamp+second, 16)},
		{"superseded", "write_rejected", newID(rootTimestamp+second, 17)},
		{"condition failed", "write_rejected", newID(rootTimestamp+second, 25)},
		{"too expensive", "write_rejected", newID(rootTimestamp+second, 32)},
		{"immutable rule failed", "write_rejected", newID(rootTimestamp+second, 40)},
		{"out of range", "write_rejected", newID(rootTimestamp+second, 41)},
		{"rate quota exceeded", "write_rejected", newID(rootTimestamp+second, 42)},
		{"storage quota exceeded", "write_rejected", newID(rootTimestamp+second, 43)},
		{"status below 16", "unknown_outcome", newID(rootTimestamp+second, 3)},
		{"absent at its expiry", "write_rejected", newID(rootTimestamp, 0)},
		{"absent 120 seconds after its expiry", "write_rejected", newID(rootTimestamp-120*second, 0)},
		{"absent after the retention", "unknown_outcome", newID(rootTimestamp-120*second-1, 0)},
	} {
		add(receipt.name, receipt.id, receipt.id, receipt.class)
	}
	add("proof of another write", newID(rootTimestamp+second, 16), newID(rootTimestamp+second, 32), "unknown_outcome")
	return s.file
}
