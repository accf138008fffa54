package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// signPatternWrite returns a write of putCount puts with distinct texts, each with about 0.1 MiB of pattern work.
func (f *fixture) signPatternWrite(owner string, putCount int) *write.Signed {
	var operations []write.Operation
	for index := range putCount {
		operations = append(operations, f.newPut("posts", fields{"id": owner, "owner": owner, "text": owner + strings.Repeat(string(rune('a'+index)), 100)}))
	}
	return f.signWrite(owner, operations...)
}

func (f *fixture) expectBlockStatuses(writes []*write.Signed, expected ...write.Status) {
	f.Helper()
	var statuses []write.Status
	for _, outcome := range f.executeBlock(writes...).Outcomes {
		statuses = append(statuses, outcome.Result.Status)
	}
	if !slices.Equal(statuses, expected) {
		f.Errorf("the statuses are %v, expected %v", statuses, expected)
	}
}

func TestDiscardedMatchesCountTowardTheLimitOfABlock(t *testing.T) {
	t.Parallel()
	f := newRulesFixture(t, replyRules, state.Options{MaxBlockWork: 1 << 20 / state.WorkUnitBytes})
	writes := []*write.Signed{f.signPatternWrite("ann", 20), f.signWrite("admin", f.newReply("a", "admin", "root")), f.signPatternWrite("moderator", 20)}
	writes = append(writes, f.signPatternWrite("bob", 9), f.signPatternWrite("cat", 9), f.signWrite("admin", newKeyOperation(write.Check, "posts", "root")))
	f.expectBlockStatuses(writes, write.TooExpensive, write.Applied, write.TooExpensive, write.Applied, write.Pending, write.Applied)
	f.expectBlockStatuses(writes[4:5], write.Applied)
}

func TestSplitDoesNotRepeatMatches(t *testing.T) {
	t.Parallel()
	f := newRulesFixture(t, replyRules, state.Options{MaxBlockWork: 1 << 20 / state.WorkUnitBytes})
	f.expectBlockStatuses([]*write.Signed{f.signPatternWrite("ann", 9), f.signPatternWrite("bob", 9)}, write.Applied, write.Applied)
}

func TestDiscardedKeyValidationsCountTowardTheLimitOfABlock(t *testing.T) {
	t.Parallel()
	f := newRulesFixture(t, "", state.Options{MaxBlockWork: 256})
	var writes []*write.Signed
	for _, owner := range []string{"ann", "bob", "cat", "admin"} {
		var operations []write.Operation
		for index := range 8 {
			account := &write.Account{Owner: owner}
			for keyIndex := range write.MaxKeyCount {
				account.Keys = append(account.Keys, derivePublicKeys(fmt.Sprint(owner, index, keyIndex))...)
			}
			operations = append(operations, write.Operation{Kind: write.ReplaceKeys, Account: account})
		}
		writes = append(writes, f.signWrite(owner, operations...))
	}
	f.expectBlockStatuses(writes, write.TooExpensive, write.TooExpensive, write.TooExpensive, write.Pending)
	f.expectBlockStatuses(writes[3:], write.TooExpensive)
}

func TestSmallWriteDoesNotDeferTheMatchesOfALargeOne(t *testing.T) {
	t.Parallel()
	for putCount, expected := range map[int]write.Status{9: write.Applied, 20: write.TooExpensive} {
		f := newRulesFixture(t, replyRules, state.Options{MaxBlockWork: 1 << 20 / state.WorkUnitBytes})
		f.expectBlockStatuses([]*write.Signed{f.signPatternWrite("ann", 2), f.signPatternWrite("bob", putCount)}, write.Applied, expected)
	}
}

func TestMatchesWithinTheWorkLimitOfABlockDeferNoWrite(t *testing.T) {
	t.Parallel()
	f := newRulesFixture(t, replyRules, state.Options{MaxBlockWork: 1 << 20 / state.WorkUnitBytes})
	writes := []*write.Signed{f.signPatternWrite("ann", 4), f.signPatternWrite("bob", 4), f.signPatternWrite("cat", 4), f.signPatternWrite("admin", 6)}
	f.expectBlockStatuses(writes, write.Applied, write.Applied, write.Applied, write.Applied)
}

func TestSurrogateMatchesTheReplacementCharacterOnlyUnderEarlierRules(t *testing.T) {
	t.Parallel()
	s := schematest.Parse(t, `{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"],
		"fields": [{"name": "id", "type": "string", "max_bytes": 8}], "write": {"rules": [{"field": "id", "pattern": "\\x{D800}"}]}}]}`)
	for rules, expected := range map[state.RulesVersion]write.Status{state.RulesVersion2: write.Applied, state.RulesVersion3: write.PatternRuleFailed} {
		f := newFixture(t, s, state.Options{})
		f.rules = rules
		f.expectBlockStatuses([]*write.Signed{f.signWrite("admin", f.newPut("posts", fields{"id": "\ufffd"}))}, expected)
	}
}
