package conformance_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/query/querytest"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func generateFeedVectors(t *testing.T) *vectorFile {
	s := newSocialState(t)
	topic := newFeedCall(socialschema.TopicTimeline, "go", 4)
	first := s.addHonestQuery("topic", topic)
	second := s.addHonestQuery("next page", topic.withCursor(first.NextCursor))
	s.addHonestQuery("previous page", topic.withCursor(second.PreviousCursor))
	s.addHonestQuery("no newer posts", topic.withCursor(first.PreviousCursor))
	s.addHonestQuery("last page, with a quote of an absent post", newFeedCall(socialschema.TopicTimeline, "ts", 0))
	s.addHonestQuery("unknown topic", newFeedCall(socialschema.TopicTimeline, "none", 0))
	s.addHonestQuery("author, beyond the pin limit", newFeedCall(socialschema.AuthorTimeline, "ann", 0))
	s.addHonestQuery("liked, with an absent post", newFeedCall(socialschema.LikedTimeline, "bob", 4))
	s.addQuery("revealed schema", topic, encodeResponse(s.certify(), must(s.prove(topic, trie.AllParts))), "")
	s.addQuery("proof that opens more than needed", topic, encodeResponse(s.certify(), must(s.prove(newFeedCall(socialschema.TopicTimeline, "go", 0), 0))), "")
	topic.Template = string(socialschema.GetFeedTemplate(socialschema.TopicTimeline, true))
	s.addHonestQuery("bypassed join index", topic)
	anonymous := newFeedCall(socialschema.TopicTimeline, "go", 2)
	anonymous.Parameters["viewer"] = []string{}
	s.addHonestQuery("no viewer", anonymous)
	s.addHonestQuery("exclusion through a join, of the quotes of existing posts with a profile", call{Template: `{"collection":"posts","exclude":[` +
		`{"collection":"posts","where":[{"field":"id","parent":"quote"}],"join":[{"name":"a","collection":"profiles","where":[{"field":"owner","parent":"owner"}]}]}]}`})
	s.addHonestQuery("sibling with limit 10,000", call{Template: `{"collection":"profiles","siblings":[{"name":"s","collection":"likes","limit":10000}]}`})
	skipping := call{Template: `{"collection":"likes","order_by":["post"],"offset":2,"limit":2}`}
	skipped := s.addHonestQuery("rows before an offset", skipping.withCursor(s.addHonestQuery("rows at an offset", skipping).PreviousCursor))
	emptyPage := s.addHonestQuery("no rows before those", skipping.withCursor(skipped.PreviousCursor))
	s.addHonestQuery("cursor that ignores the offset", skipping.withCursor(emptyPage.NextCursor))
	s.addHonestQuery("absent tree", call{Template: `{"collection":"$tombstones"}`})
	s.addHonestQuery("timestamp with an offset", call{Template: `{"collection":"posts","limit":2,"where":[{"field":"topic","value":"go"},` +
		`{"field":"created_at","op":"ge","value":"2027-01-15T13:29:49.49993+05:30"}]}`})
	return s.file
}

// generateOperatorVectors draws random queries over a schema that has every field type and index
// option, and keeps the first few that return data through each feature.
func generateOperatorVectors(t *testing.T) *vectorFile {
	const seed, vectorsPerFeature, maxQueryCount = 4, 3, 5000
	g := querytest.NewGenerator(seed)
	s := newCertifiedState(t, g.Schema, encodeRecords(g.Schema, g.GenerateRecords()), 1)
	for _, feature := range []string{
		`"op":"in"`, `"op":"absent"`, `"op":"present"`, `"op":"prefix"`, `"op":"gt"`, `"op":"ge"`, `"op":"lt"`, `"op":"le"`, `"field":"tags"`,
		`"field":"total"`, `"count"`, `"sum"`, `"offset"`, `"exclude"`, `"scan_limit"`, `"sibling"`, `"parent":"tags"`, `"parent":"to_a"`,
	} {
		for number, count := 0, 0; count < vectorsPerFeature; number++ {
			if number == maxQueryCount {
				t.Fatalf("%d of %d queries return data with %s, expected %d", count, number, feature, vectorsPerFeature)
			}
			if input := newCall(g.GenerateQuery()); s.isIllustrative(input, feature) {
				count++
				name := fmt.Sprintf("%s %d", feature, count)
				if first := s.addHonestQuery(name, input); first.NextCursor != "" && count == 1 {
					second := s.addHonestQuery(name+", next page", input.withCursor(first.NextCursor))
					s.addHonestQuery(name+", previous page", input.withCursor(second.PreviousCursor))
				}
			}
		}
	}
	return s.file
}

// isIllustrative reports whether input is short, has feature in its template, and returns some documents.
func (s *certifiedState) isIllustrative(input call, feature string) bool {
	const maxTemplateBytes, maxProofBytes = 700, 2500
	if len(input.Template) > maxTemplateBytes || !strings.Contains(input.Template, feature) {
		return false
	}
	proof, err := s.prove(input, 0)
	if errors.Is(err, query.ErrInvalidQuery) || len(must(proof, err)) > maxProofBytes {
		return false
	}
	trial := &vector{call: input, Now: rootTimestamp, Responses: map[string]response{api.QueryPath: encodeResponse(s.certify(), proof)}}
	return s.file.run(s.t.(*testing.T), trial)[0].DocumentBytes > 0
}
