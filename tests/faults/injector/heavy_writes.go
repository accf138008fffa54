package injector

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// pinLimit is the most referrers of one target that carry a copy of it, in any schema of getSchemaJSON.
const pinLimit = 16

// getSchemaJSON returns the bundled schema for an even seed. For an odd one it has pinLimit on each path and pins in the primary
// index, so that a write rewrites more.
func getSchemaJSON(seed uint32) string {
	if seed%2 == 0 {
		return socialschema.JSON
	}
	return strings.Replace(
		regexp.MustCompile(`"pin_limit": \d+`).ReplaceAllLiteralString(socialschema.JSON, fmt.Sprint(`"pin_limit": `, pinLimit)),
		`"indexes": ["by_topic"`, `"indexes": ["primary", "by_topic"`, 1)
}

// largeNoteBytes gives a note with the most tags 17 MB of entries.
const largeNoteBytes = 66_000

// notesCollection has 257 entries for each document, which all carry a copy of the note that it quotes.
const notesCollection = `{
  "name": "notes",
  "fields": [
    {"name": "id", "type": "string", "min_bytes": 1, "max_bytes": 32},
    {"name": "owner", "type": "string", "min_bytes": 1, "max_bytes": 32},
    {"name": "created_at", "type": "timestamp", "block_time": true},
    {"name": "text", "type": "string", "max_bytes": 128000},
    {"name": "tags", "type": "string_array", "optional": true, "max_items": 256, "max_bytes": 8},
    {"name": "quote", "type": "string", "optional": true, "min_bytes": 1, "max_bytes": 32, "references": "notes"}
  ],
  "primary_key": ["id"],
  "write": {"owner_field": "owner"},
  "indexes": [{"name": "by_tag", "fields": ["tags", "created_at"]}],
  "pins": {"order_by": "created_at", "indexes": ["primary", "by_tag"], "paths": [{"path": "quote", "pin_limit": 16}]}
}`

// displaceLargeReferrers stores large posts that quote few targets. It then writes and deletes empty posts that quote
// the same targets, each of which moves a large post across the pin limit, and so rewrites it.
func displaceLargeReferrers(r *round) (func() error, error) {
	const targetCount = 250
	heavy, err := r.getHeavyClient()
	if err != nil {
		return nil, err
	}
	targets, large := heavy.newIDs(targetCount), heavy.newIDs(targetCount*pinLimit)
	r.fault.Detail = fmt.Sprintf("%d posts of %d bytes", len(large), maxPostBytes)
	heal := func() error {
		return heavy.applyAll(r.ctx, newDeletes("posts", slices.Concat(large, targets)), write.MaxOperationCount)
	}
	if err := heavy.applyAll(r.ctx, slices.Concat(newPosts(targets, heavy.newIDs(1), targetTopic, 0), newPosts(large, targets, referrerTopic, maxPostBytes)), largePostsPerWrite); err != nil {
		return heal, err
	}
	for range 2 {
		empty := heavy.newIDs(len(large))
		if err := heavy.applyAll(r.ctx, newPosts(empty, targets, referrerTopic, 0), write.MaxOperationCount); err != nil {
			return heal, err
		}
		if err := heavy.applyAll(r.ctx, newDeletes("posts", empty), write.MaxOperationCount); err != nil {
			return heal, err
		}
	}
	r.duration /= 4
	return heal, nil
}

// pinInManyEntries sends one write below 1 MiB whose short notes each pin a large note of the same write. It
// may be rejected. Otherwise every note must be deletable.
func pinInManyEntries(r *round) (func() error, error) {
	const targetCount, targetBytes = 5, 128_000
	heavy, err := r.getHeavyClientWithNotes()
	if err != nil {
		return nil, err
	}
	var ids []string
	var operations []proofjoin.Operation
	for _, target := range heavy.newIDs(targetCount) {
		referrers := heavy.newIDs(pinLimit)
		for _, id := range referrers {
			operations = append(operations, newTaggedNote(id, heavyAccount, target, 0))
		}
		operations = append(operations, proofjoin.Put("notes", proofjoin.Fields{"id": target, "owner": heavyAccount, "text": strings.Repeat("x", targetBytes)}))
		ids = append(append(ids, target), referrers...)
	}
	_, err = heavy.tryWrite(r.ctx, operations...)
	r.fault.Detail, r.duration = fmt.Sprintf("the write's error is %v", err), r.duration/4
	if _, isRejected := errors.AsType[*proofjoin.RejectedError](err); isRejected {
		err = nil
	}
	return func() error { return heavy.applyAll(r.ctx, newDeletes("notes", ids), write.MaxOperationCount) }, err
}

// deletePinnedNote quotes a note from large notes, one in each write, and deletes it. That one operation rewrites all their entries.
func deletePinnedNote(r *round) (func() error, error) {
	heavy, err := r.getHeavyClientWithNotes()
	if err != nil {
		return nil, err
	}
	target, referrers := heavy.newIDs(1), heavy.newIDs(pinLimit)
	r.fault.Detail, r.duration = fmt.Sprintf("%d referrers of %d bytes", pinLimit, largeNoteBytes), r.duration/4
	if _, err := heavy.tryWrite(r.ctx, proofjoin.Put("notes", proofjoin.Fields{"id": target[0], "owner": heavyAccount, "text": ""})); err != nil {
		return nil, err
	}
	var operations []proofjoin.Operation
	for _, id := range referrers {
		operations = append(operations, newTaggedNote(id, heavyAccount, target[0], largeNoteBytes))
	}
	heal := func() error { return heavy.applyAll(r.ctx, newDeletes("notes", referrers), 1) }
	if err := heavy.applyAll(r.ctx, operations, 1); err != nil {
		return heal, err
	}
	return heal, heavy.applyAll(r.ctx, newDeletes("notes", target), 1)
}

// fillBlocksFromManyAccounts has several accounts write large notes at once, and then delete them. One account gets only
// a part of a block's work, and together they get all of it.
func fillBlocksFromManyAccounts(r *round) (func() error, error) {
	const accountCount, notesPerWrite = 8, 2
	heavy, err := r.getHeavyClientWithNotes()
	if err != nil {
		return nil, err
	}
	r.fault.Detail, r.duration = fmt.Sprintf("%d accounts", accountCount), r.duration/4
	var group errgroup.Group
	for _, owner := range heavy.newIDs(accountCount) {
		account, ids := writer{heavy.Client, proofjoin.GenerateKey(owner)}, heavy.newIDs(notesPerWrite)
		var puts []proofjoin.Operation
		for _, id := range ids {
			puts = append(puts, newTaggedNote(id, owner, id, largeNoteBytes))
		}
		group.Go(func() error {
			err := heavy.createAccount(r.ctx, account.key)
			for _, operations := range [][]proofjoin.Operation{puts, newDeletes("notes", ids)} {
				if err == nil {
					_, err = account.tryWrite(r.ctx, operations...)
				}
			}
			return err
		})
	}
	return nil, group.Wait()
}

// newTaggedNote returns the put of a note with the most tags, which quotes target.
func newTaggedNote(id, owner, target string, textBytes int) proofjoin.Operation {
	tags := make([]string, 256)
	for index := range tags {
		tags[index] = fmt.Sprint(index)
	}
	return proofjoin.Put("notes", proofjoin.Fields{"id": id, "owner": owner, "text": strings.Repeat("x", textBytes), "tags": tags, "quote": target})
}

// getHeavyClientWithNotes extends the schema of the running cluster, unless it has done so before.
func (r *round) getHeavyClientWithNotes() (*heavyClient, error) {
	heavy, err := r.getHeavyClient()
	if err != nil {
		return nil, err
	}
	schemaJSON := getSchemaJSON(r.Seed)
	end := strings.LastIndex(schemaJSON, "]")
	extended, err := catalog.ParsePublic([]byte(schemaJSON[:end] + "," + notesCollection + schemaJSON[end:]))
	if err != nil || extended.Hash == heavy.schema.Hash {
		return heavy, err
	}
	r.schema, heavy.schema = extended, extended
	return heavy, heavy.changeSchema(r.ctx, extended)
}
