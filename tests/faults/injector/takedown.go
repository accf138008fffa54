package injector

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/social"
)

// takeDownPosts writes two versions of some posts, which others pin, and takes them down. If kills is set, all replicas crash while
// they may be purging. The result waits until no state has a text of those posts.
func takeDownPosts(r *round, kills bool) (func() error, error) {
	const postCount = 20
	restore, err := r.speedUpMaintenance(r.order)
	if err != nil {
		return restore, err
	}
	heavy, err := r.getHeavyClient()
	if err != nil {
		return restore, err
	}
	r.duration /= 4
	ids, quotingIDs := heavy.newIDs(postCount), heavy.newIDs(postCount)
	var texts []string
	for version := range 2 {
		operations := newPosts(quotingIDs, ids, referrerTopic, 0)
		texts = append(texts, rand.Text()) // Its first copy in a record does not compress, so a search of the files finds it.
		for _, id := range ids {
			operations = append(operations, social.PutPost(social.Draft{ID: id, Owner: heavyAccount, Topic: fmt.Sprint(targetTopic, version), Text: texts[version]}))
		}
		if _, err := heavy.tryWrite(r.ctx, operations...); err != nil {
			return restore, err
		}
		if err := r.waitForTexts(texts[version:], true); err != nil {
			return restore, err
		}
	}
	var takedowns []proofjoin.Operation
	for _, id := range ids {
		takedowns = append(takedowns, proofjoin.Takedown("posts", proofjoin.Fields{"id": id}))
	}
	if _, err := heavy.admin.tryWrite(r.ctx, takedowns...); err != nil {
		return restore, err
	}
	start := r.killAfterDelay(r.order, kills, 3*time.Second)
	return func() error {
		return errors.Join(start(), r.waitForTexts(texts, false), heavy.applyAll(r.ctx, newDeletes("posts", quotingIDs), postCount), restore())
	}, nil
}

// waitForTexts waits until the state of each replica has one of texts, or until none has any.
func (r *round) waitForTexts(texts []string, isExpected bool) error {
	for _, process := range r.cluster.Replicas {
		if err := pollUntil(r.ctx, 500*time.Millisecond, func() error {
			path, err := findSegmentWithText(process, texts)
			if err == nil && (path != "") != isExpected {
				err = fmt.Errorf("in %s, the segment with a text of the posts is %q, expected its presence to be %t", process.Directory, path, isExpected)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// findSegmentWithText fails if a segment disappears during the search, because its content may have moved.
func findSegmentWithText(process *cluster.Process, texts []string) (path string, err error) {
	for _, path := range listSegments(process) {
		content, err := os.ReadFile(path)
		if err != nil || slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(content, []byte(text)) }) {
			return path, err
		}
	}
	return "", nil
}
