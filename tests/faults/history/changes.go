package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
)

// maxNotificationDelay is the longest wait for a replica that never answers, and the timeout of the read after it.
const maxNotificationDelay = 12*time.Second + maxCallDuration

// ChangePage is one page of the change stream of the social collections. Each page starts where the previous one ended.
type ChangePage struct {
	// Number counts the pages.
	Number  int      `json:"number"`
	End     Time     `json:"end"`
	Height  uint64   `json:"height"`
	HasMore bool     `json:"has_more,omitempty"`
	Changes []Change `json:"changes,omitempty"`
}

// Change is a put or a delete. Key and Value are those of Documents, and Value is "" if the change has no document.
type Change struct {
	Height uint64 `json:"height"`
	Key    string `json:"key"`
	IsPut  bool   `json:"put,omitempty"`
	Value  string `json:"value,omitempty"`
}

// listExpectedChanges returns the applied writes that change a document, each with the value that it writes. versions
// has the same changes by key, and an entry for each written key.
func (c *checker) listExpectedChanges() (expected []Change, writes []*Write, versions map[string][]Change) {
	versions = map[string][]Change{}
	for _, write := range c.applied {
		effect := computeEffect(c.dataset, c.base, write.Write)
		earlier, previous := versions[effect.key], effect.initial
		if len(earlier) > 0 {
			previous = earlier[len(earlier)-1].Value
		}
		if versions[effect.key] = earlier; effect.written != previous {
			change := Change{write.Height, effect.key, effect.written != "", effect.written}
			expected, writes, versions[effect.key] = append(expected, change), append(writes, write), append(earlier, change)
		}
	}
	return expected, writes, versions
}

// checkChangeStream requires that the stream has exactly the changes of the applied writes, in order and in time, each put
// with its document at the page's height. Any other document must be put before it is deleted, and be deleted at the end.
func (c *checker) checkChangeStream() {
	expected, writes, versions := c.listExpectedChanges()
	slices.SortFunc(c.ChangePages, func(a, b ChangePage) int { return cmp.Compare(a.Number, b.Number) })
	unrecorded, index := map[string]Time{}, 0
	for _, page := range c.ChangePages {
		addViolation := func(format string, arguments ...any) {
			c.addViolation(RuleChangeStream, page.End, page.End, "the page at height %d "+format, append([]any{page.Height}, arguments...)...)
		}
		for _, change := range page.Changes {
			keyVersions, isRecorded := versions[change.Key]
			if !isRecorded {
				if _, isPresent := unrecorded[change.Key]; !isPresent && !change.IsPut {
					addViolation("deletes %s, which is absent", change.Key)
				}
				if delete(unrecorded, change.Key); change.IsPut {
					unrecorded[change.Key] = page.End
				}
				continue
			}
			if index == len(expected) {
				addViolation("has %+v, expected no further change", change)
				return
			}
			next := expected[index]
			if count := sort.Search(len(keyVersions), func(i int) bool { return keyVersions[i].Height > page.Height }); next.IsPut && count > 0 {
				next.Value = keyVersions[count-1].Value
			}
			if change != next {
				addViolation("has %+v, expected %+v", change, next)
				return // Every later change would differ too.
			}
			c.checkChangeDelay(change.Height, page.End)
			index++
		}
		if !page.HasMore && index < len(expected) && expected[index].Height <= page.Height {
			addViolation("ends the stream without %+v", expected[index])
			return
		}
	}
	if index < len(expected) {
		c.addViolation(RuleChangeStream, writes[index].Start, writes[index].End, "the stream lacks the last %d changes, from %+v", len(expected)-index, expected[index])
	}
	for _, key := range slices.Sorted(maps.Keys(unrecorded)) {
		c.addViolation(RuleChangeStream, unrecorded[key], unrecorded[key], "the stream puts %s, and has neither a write with a receipt nor a delete for it", key)
	}
}

// checkChangeDelay bounds the time from the first call that saw height until the follower got its change at end.
func (c *checker) checkChangeDelay(height uint64, end Time) {
	first := c.seen.findFirstAtHeight(height)
	if first == nil || c.isQuorumLost(first.End, end) {
		return
	}
	delay := max(end.Sub(first.End), 0)
	if c.report.ChangeDelay.add(delay); delay > maxNotificationDelay {
		c.addViolation(RuleChangeDelay, first.End, end, "the follower got the change at height %d after %v, expected at most %v", height, delay, maxNotificationDelay)
	}
}

// checkWatches requires that a watch yields again in time, once its feed differs from its last answer at a height that a client has seen.
func (c *checker) checkWatches(model *reference.Model) {
	watches := map[int][]*Read{}
	for _, read := range c.answers {
		if read.IsWatched {
			watches[read.Session] = append(watches[read.Session], read)
		}
	}
	for _, session := range slices.Sorted(maps.Keys(watches)) {
		for index, read := range watches[session] {
			end := c.answers[len(c.answers)-1].End
			if index+1 < len(watches[session]) {
				end = watches[session][index+1].End
			}
			// A change that is undone before the next read need not be reported, so only one that lasts is looked for.
			if height := c.seen.getHeightBefore(end.Add(-maxNotificationDelay)); height > read.Height && !c.isQuorumLost(read.End, end) &&
				len(listDifferences(model, read, height)) > 0 && len(listDifferences(model, read, c.seen.getHeightBefore(end))) > 0 {
				c.addViolation(RuleWatch, read.End, end, "the watch of %+v yielded nothing after height %d, although its feed differs at height %d", read.Request, read.Height, height)
			}
			c.report.WatchedCount++
		}
	}
}
