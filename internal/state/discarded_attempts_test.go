package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/schema/schematest"
)

// Two writes edit the same notes, whose referrers are large. Reading those ends the first attempt, which defers one write, and the
// second, which defers the other. Only the third attempt reaches the index entries of a third write.
func TestKnownIssueCraftedWritesDeferTheirWholeBlock(t *testing.T) {
	const writerCount, targetCount, textBytes = 3, 24, 120_000
	s := schematest.Parse(t, strings.Replace(notesSchemaJSON, `"owner_field": "owner"`, `"roles": ["editor"], "owner_field": "owner"`, 1))
	var accounts []schema.Document
	for number := range writerCount {
		accounts = append(accounts, (&write.Account{Owner: fmt.Sprint(number), Keys: derivePublicKeys(fmt.Sprint(number)), Roles: []string{"editor"}}).Encode(s))
	}
	f := newFixture(t, s, state.Options{}, accounts...)
	var tagRemovals []write.Operation
	for target := range targetCount {
		f.expectStatus(write.Applied, "ann", f.newNote(fmt.Sprint("tagged", target), "ann", 0, 256, nil))
		tagRemovals = append(tagRemovals, f.newNote(fmt.Sprint("tagged", target), "ann", 0, 0, nil))
		f.expectStatus(write.Applied, "ann", f.newNote(fmt.Sprint(target), "ann", 0, 0, nil))
		for referrer := range 16 {
			f.expectStatus(write.Applied, "ann", f.newNote(fmt.Sprint(target, "-", referrer), "ann", textBytes, 0, fmt.Sprint(target)))
		}
	}
	f.meterAsLeader()
	writes := []*write.Signed{f.signWrite("bob", f.newNote("ordinary", "bob", 0, 0, nil)), f.signWrite("0", tagRemovals...)}
	for number := 1; number < writerCount; number++ {
		var edits []write.Operation
		for target := range targetCount {
			edits = append(edits, f.newNote(fmt.Sprint(target), "ann", number, 0, nil))
		}
		writes = append(writes, f.signWrite(fmt.Sprint(number), edits...))
	}
	allowance := state.SharedAllowance
	for _, signed := range writes {
		allowance += f.getAllowance(signed)
	}
	effects := f.executeBlock(writes...)
	if len(effects.Deferred) != len(writes) || effects.Work < 2*allowance {
		t.Fatalf("the block deferred %d of %d writes and has %d units, expected all and over twice its allowance of %d", len(effects.Deferred), len(writes), effects.Work, allowance)
	}
	f.executeUntilDecided(writes...)
	f.requireApplied(writes[0])
}
