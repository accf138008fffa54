package history

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
)

const (
	blockCount    = 600
	blockInterval = 100 * time.Millisecond
	testScale     = 0.002
	origin        = Time(workload.HistoryEnd + 1)
)

func getBlockTime(height int) Time { return origin.Add(time.Duration(height) * blockInterval) }

// newValidHistory returns the history of a correct cluster. Block h holds Writes[h-1], which is in turn
// a new post, a like of it and an unlike. Reads[h-1] is the newest page of their topic at height h.
// Each call has its own session. ChangePages[h-1] has the change of block h.
func newValidHistory(t testing.TB) *History {
	t.Helper()
	dataset, err := workload.NewDataset(workload.Default(), testScale)
	if err != nil {
		t.Fatal(err)
	}
	base := dataset.NewIndex()
	model := reference.NewModel(base)
	valid := &History{Header: Header{Version, dataset.Spec, testScale}, Audit: &Audit{Time: getBlockTime(blockCount + 1), Changes: Documents{}}}
	for height := 1; height <= blockCount; height++ {
		blockTime := getBlockTime(height)
		call := Call{Replica: AnyReplica, Session: 2 * height, Start: blockTime - 10_000, End: blockTime + 10_000, Height: uint64(height), BlockTime: blockTime}
		write := workload.Write{
			Kind: []workload.WriteKind{workload.CreatePost, workload.Like, workload.Unlike}[(height-1)%3],
			Post: dataset.PostNumber(dataset.PostCount-1) + workload.PostNumber(1<<30+(height-1)/3),
		}
		valid.Writes = append(valid.Writes, Write{Call: call, Write: write, Signed: call.Start + 1, Outcome: Applied})
		dataset.ApplyWrite(model, call.Height, int64(blockTime), write)
		effect := computeEffect(dataset, base, write)
		if valid.Audit.Changes[effect.key] = effect.written; effect.written == effect.initial {
			delete(valid.Audit.Changes, effect.key)
		}
		change := Change{call.Height, effect.key, effect.written != "", effect.written}
		valid.ChangePages = append(valid.ChangePages, ChangePage{Number: height, End: call.End, Height: call.Height, Changes: []Change{change}})
		call.Session, call.Start, call.End = call.Session+1, blockTime+20_000, blockTime+30_000
		request := workload.Request{PageSize: 5}
		valid.Reads = append(valid.Reads, Read{
			Call: call, Request: request, MaxAge: 5 * time.Second, StateRoot: call.Height, HasMore: true,
			Digest: reference.ComputeDigest(model.ReadFeed(call.Height, request.Query()).Entries),
		})
	}
	return valid
}

// repeatRead adds a read that returns the answer of height right after the block at laterHeight.
func repeatRead(h *History, height, laterHeight int) *Read {
	repeated := h.Reads[height-1]
	repeated.Start, repeated.End = getBlockTime(laterHeight)+40_000, getBlockTime(laterHeight)+50_000
	h.Reads = append(h.Reads, repeated)
	return &h.Reads[len(h.Reads)-1]
}

// delayCalls makes every call after height end later by delay, as if their blocks came that much later.
func delayCalls(h *History, height int, delay time.Duration) {
	for index := height; index < blockCount; index++ {
		for _, call := range []*Call{&h.Reads[index].Call, &h.Writes[index].Call} {
			call.Start, call.End = call.Start.Add(delay), call.End.Add(delay)
		}
		h.Writes[index].Signed = h.Writes[index].Signed.Add(delay)
	}
}

func failReads(h *History, count int) {
	for range count {
		repeatRead(h, 100, 100).Error = "unavailable"
	}
}

func newFault(firstHeight, lastHeight int, isQuorumLost bool, isolated ...int) Fault {
	start, end := getBlockTime(firstHeight), getBlockTime(lastHeight)
	return Fault{Kind: "partition", Start: start, Injected: start, Healing: end, End: end, IsQuorumLost: isQuorumLost, Isolated: isolated}
}

// addInvalidResponse adds a lie of the endpoint "liar" from height 100 to 110, and a response of endpoint at height.
func addInvalidResponse(h *History, endpoint string, height int) {
	h.Faults = []Fault{{Start: getBlockTime(100), End: getBlockTime(110), LyingEndpoint: "liar"}}
	h.InvalidResponses = []InvalidResponse{{Time: getBlockTime(height), Endpoint: endpoint}}
}

// addLateRead adds a read that returns the answer of height 110 at laterHeight. The timestamps of the reads at heights
// up to 110 are late by lag, and so differ from those of the receipts. The leader took recordedLag off that of height 110.
func addLateRead(h *History, laterHeight int, lag, recordedLag time.Duration) {
	for index := range 110 {
		h.Reads[index].BlockTime = h.Reads[index].BlockTime.Add(-lag)
	}
	if blockTime := repeatRead(h, 110, laterHeight).BlockTime; recordedLag != 0 {
		h.FalseTimestamps = []FalseTimestamp{{BlockTime: blockTime, Proposed: blockTime.Add(recordedLag)}}
	}
}

// postponeChange moves the change of height to the next page.
func postponeChange(h *History, height int, hasMore bool) {
	page, next := &h.ChangePages[height-1], &h.ChangePages[height]
	page.Changes, next.Changes, page.HasMore = nil, append(page.Changes, next.Changes...), hasMore
}

func addChange(h *History, height int, key string, isPut bool) {
	h.ChangePages[height-1].Changes = append(h.ChangePages[height-1].Changes, Change{Height: uint64(height), Key: key, IsPut: isPut})
}

// addWatch adds a watch that yields at heights.
func addWatch(h *History, heights ...int) {
	for _, height := range heights {
		read := repeatRead(h, height, height)
		read.Session, read.IsWatched = -1, true
	}
}

// addAccountDeletion adds an account with one post, which is deleted from height 100 to 110.
func addAccountDeletion(h *History) *AccountDeletion {
	addChange(h, 90, "posts/ann-1", true)
	addChange(h, 105, "posts/ann-1", false)
	h.AccountDeletions = []AccountDeletion{{Account: "ann", Height: 100, LastWriteHeight: 100, DocumentCount: 1, Reads: []AccountRead{
		{Height: 99, Present: []string{"posts"}}, {Height: 100, State: DeletionRunning, Present: []string{"posts"}}, {Height: 110, State: DeletionDone, Absent: []string{"posts"}},
	}}}
	return &h.AccountDeletions[0]
}

// Each case alters a valid history, and names exactly the rules that it then violates. A case without
// rules is the nearest history that is still valid.
func TestCheckFindsEachSeededViolation(t *testing.T) {
	steady, drifting := []float64{100, 100, 100}, []float64{100, 70, 100}
	for _, test := range []struct {
		name     string
		expected []Rule
		alter    func(h *History)
	}{
		{"unaltered", nil, func(*History) {}},
		{"acknowledged post is lost", []Rule{RuleDurability}, func(h *History) { delete(h.Audit.Changes, "posts/"+h.Writes[0].Write.Post.ID()) }},
		{"acknowledged unlike is lost", []Rule{RuleDurability}, func(h *History) { h.Audit.Changes["likes/u0/"+h.Writes[0].Write.Post.ID()] = "1" }},
		{"unsigned write applied", []Rule{RuleDurability}, func(h *History) { h.Audit.Changes["posts/forged"] = "1" }},
		{"rejected write applied", []Rule{RuleDurability, RuleAnswer, RuleChangeStream}, func(h *History) { h.Writes[0].Outcome = "superseded" }},
		{"write visible after 2.9 s", nil, func(h *History) { h.Reads = slices.Delete(h.Reads, 100, 129) }},
		{"write visible after 3 s", []Rule{RuleVisibility}, func(h *History) { h.Reads = slices.Delete(h.Reads, 100, 130) }},
		{"write never visible", []Rule{RuleVisibility}, func(h *History) { h.Reads = h.Reads[:blockCount-1] }},
		{"5.1 s since the first sight, whatever the leader records", []Rule{RuleFreshness}, func(h *History) { addLateRead(h, 161, 0, time.Second) }},
		{"4.9 s, dated 1.5 s late by a lying leader", []Rule{RuleOneHistory}, func(h *History) { addLateRead(h, 159, 1500*time.Millisecond, 1500*time.Millisecond) }},
		{"5.1 s, dated 1.3 s late and first seen after 0.2 s", []Rule{RuleOneHistory, RuleFreshness}, func(h *History) { addLateRead(h, 159, 1500*time.Millisecond, 1300*time.Millisecond) }},
		{"4.9 s, dated 2.5 s late by a lying leader", []Rule{RuleOneHistory, RuleFreshness}, func(h *History) { addLateRead(h, 159, 2500*time.Millisecond, 2500*time.Millisecond) }},
		{"4.9 s, dated 1.5 s late without a lie", []Rule{RuleOneHistory, RuleFreshness}, func(h *History) { addLateRead(h, 159, 1500*time.Millisecond, 0) }},
		{"memory is twice its setting", nil, func(h *History) { h.Faults = []Fault{{PeakMemory: 200, MemorySetting: 100}} }},
		{"memory is over twice its setting", []Rule{RuleMemory}, func(h *History) { h.Faults = []Fault{{PeakMemory: 201, MemorySetting: 100}} }},
		{"answer omits a post", []Rule{RuleAnswer}, func(h *History) { h.Reads[99].Digest = h.Reads[98].Digest }},
		{"answer hides a like", []Rule{RuleAnswer}, func(h *History) { h.Reads[100].Digest = h.Reads[99].Digest }},
		{"answer is another viewer's", []Rule{RuleAnswer}, func(h *History) { h.Reads[100].Request.Viewer = 1 }},
		{"answer ends the timeline early", []Rule{RuleAnswer}, func(h *History) { h.Reads[100].HasMore = false }},
		{"answer continues an ended timeline", []Rule{RuleAnswer}, func(h *History) {
			read := repeatRead(h, 100, 100)
			read.Request.Before, read.Digest = workload.Position{Time: 1, Post: 1}, reference.ComputeDigest(nil)
		}},
		{"liar's proof is invalid", nil, func(h *History) { addInvalidResponse(h, "liar", 105) }},
		{"proof is invalid beside a liar", []Rule{RuleHonestProof}, func(h *History) { addInvalidResponse(h, "honest", 105) }},
		{"proof is invalid long after a lie", []Rule{RuleHonestProof}, func(h *History) { addInvalidResponse(h, "liar", 300) }},
		{"two roots at one height", []Rule{RuleOneHistory}, func(h *History) { repeatRead(h, 100, 100).StateRoot++ }},
		{"two timestamps at one height", []Rule{RuleOneHistory}, func(h *History) { h.Reads[99].BlockTime++ }},
		{"timestamp does not increase", []Rule{RuleOneHistory}, func(h *History) {
			h.Reads[101].BlockTime, h.Writes[101].BlockTime = getBlockTime(101), getBlockTime(101)
		}},
		{"two writes at one position", []Rule{RuleOneHistory}, func(h *History) { h.Writes = append(h.Writes, h.Writes[101]) }},
		{"receipt predates its write", []Rule{RuleReceipt}, func(h *History) { h.Writes[99].Start = getBlockTime(101) }},
		{"outcome stays unknown", []Rule{RuleReceipt}, func(h *History) { h.Writes = append(h.Writes, Write{Outcome: Unknown}) }},
		{"root is 4.95 s old", nil, func(h *History) { repeatRead(h, 100, 149) }},
		{"root is 5.15 s old", []Rule{RuleFreshness}, func(h *History) { repeatRead(h, 100, 151) }},
		{"root is older than a strict bound", []Rule{RuleFreshness}, func(h *History) { repeatRead(h, 100, 111).MaxAge = time.Second }},
		{"root is from the future", []Rule{RuleFreshness}, func(h *History) {
			h.Reads[blockCount-1].BlockTime, h.Writes[blockCount-1].BlockTime = getBlockTime(blockCount+10), getBlockTime(blockCount+10)
		}},
		{"stale root has a fresh timestamp", []Rule{RuleFreshness}, func(h *History) {
			delayCalls(h, 0, -400*time.Millisecond)
			repeatRead(h, 100, 149)
		}},
		{"height falls below an answer", []Rule{RuleSessionRead}, func(h *History) { repeatRead(h, 100, 101).Session = h.Reads[100].Session }},
		{"height falls below a receipt", []Rule{RuleSessionRead}, func(h *History) { repeatRead(h, 100, 101).Session = h.Writes[100].Session }},
		{"delayed like overrides an unlike", []Rule{RuleSessionWrite}, func(h *History) {
			h.Writes[2].Session, h.Writes[2].Start, h.Writes[2].Signed = h.Writes[1].Session, origin, origin+1
		}},
		{"receipt without a quorum", []Rule{RuleMinority}, func(h *History) { h.Faults = []Fault{newFault(100, 110, true)} }},
		{"receipt from the majority", nil, func(h *History) { h.Faults, h.Writes[104].Replica = []Fault{newFault(100, 110, false, 2)}, 1 }},
		{"receipt from an isolated replica", []Rule{RuleMinority}, func(h *History) {
			h.Faults, h.Writes[104].Replica = []Fault{newFault(100, 110, false, 2)}, 2
		}},
		{"1 of 1,201 calls fails", nil, func(h *History) { failReads(h, 1) }},
		{"2 of 1,202 calls fail", []Rule{RuleAvailability}, func(h *History) { failReads(h, 2) }},
		{"calls fail without a quorum", nil, func(h *History) {
			failReads(h, 2)
			h.Faults = []Fault{newFault(100, 101, true)}
		}},
		{"writes fail beyond the capacity", nil, func(h *History) {
			h.Writes[100].Error, h.Writes[101].Error = "overloaded", "overloaded"
			h.Faults = []Fault{{Start: getBlockTime(99), End: getBlockTime(110), IsOverCapacity: true}}
		}},
		{"reads fail while writes exceed the capacity", []Rule{RuleAvailability}, func(h *History) {
			failReads(h, 2)
			h.Faults = []Fault{{Start: getBlockTime(99), End: getBlockTime(110), IsOverCapacity: true}}
		}},
		{"calls take 11 s", []Rule{RuleAvailability}, func(h *History) { h.Reads[200].Start, h.Writes[200].Start = getBlockTime(90), getBlockTime(90) }},
		{"failover takes 2.9 s", nil, func(h *History) { delayCalls(h, 100, 2800*time.Millisecond) }},
		{"failover takes 3.1 s", []Rule{RuleFailover}, func(h *History) { delayCalls(h, 100, 3*time.Second) }},
		{"certificates end", []Rule{RuleFailover}, func(h *History) { repeatRead(h, blockCount, blockCount+40) }},
		{"goodput is 80%", nil, addOverload(steady, steady, 80, 80)},
		{"goodput is 79%", []Rule{RuleOverload}, addOverload(steady, steady, 79, 79)},
		{"goodput is 79% in one phase", []Rule{RuleOverload}, addOverload(steady, steady, 100, 79)},
		{"goodput follows a drifting capacity", nil, addOverload(drifting, drifting, 75, 90)},
		{"goodput is 79% of a drifting capacity", []Rule{RuleOverload}, addOverload(drifting, drifting, 71, 71)},
		{"overload lowers the capacity permanently", []Rule{RuleOverload}, addOverload([]float64{100, 79, 79}, steady, 79, 79)},
		{"goodput is 79% beside a slower reference", []Rule{RuleOverload}, addOverload(steady, drifting, 79, 79)},
		{"overload has no phase", []Rule{RuleOverload}, addOverload(steady, steady)},
		{"overload causes an election", []Rule{RuleOverload}, func(h *History) {
			addOverload(steady, steady, 100, 100)(h)
			h.Faults[0].Overload.ElectionCount = 1
		}},
		{"stream omits a change", []Rule{RuleChangeStream}, func(h *History) { h.ChangePages[99].Changes, h.ChangePages[99].HasMore = nil, true }},
		{"stream repeats a change", []Rule{RuleChangeStream}, func(h *History) { h.ChangePages = append(h.ChangePages, h.ChangePages[blockCount-1]) }},
		{"stream has another height", []Rule{RuleChangeStream}, func(h *History) { h.ChangePages[99].Changes[0].Height-- }},
		{"stream has another document", []Rule{RuleChangeStream}, func(h *History) { h.ChangePages[99].Changes[0].Value = "1" }},
		{"stream lacks its end", []Rule{RuleChangeStream}, func(h *History) { h.ChangePages = h.ChangePages[:blockCount-1] }},
		{"page leaves a change to the next", nil, func(h *History) { postponeChange(h, 99, true) }},
		{"page hides that a change follows", []Rule{RuleChangeStream}, func(h *History) { postponeChange(h, 99, false) }},
		{"put has a document that is gone at its page's height", []Rule{RuleChangeStream}, func(h *History) { postponeChange(h, 101, true) }},
		{"change arrives after 21.9 s", nil, func(h *History) { h.ChangePages[99].End = getBlockTime(319) }},
		{"change arrives after 22.1 s", []Rule{RuleChangeDelay}, func(h *History) { h.ChangePages[99].End = getBlockTime(321) }},
		{"stream puts a document without a receipt", []Rule{RuleChangeStream}, func(h *History) { addChange(h, 100, "posts/other", true) }},
		{"stream deletes an absent document", []Rule{RuleChangeStream}, func(h *History) { addChange(h, 100, "posts/other", false) }},
		{"watch yields after 22 s", nil, func(h *History) { addWatch(h, 200, 420, 600) }},
		{"watch yields after 23 s", []Rule{RuleWatch}, func(h *History) { addWatch(h, 200, 430, 600) }},
		{"watch stops yielding", []Rule{RuleWatch}, func(h *History) { addWatch(h, 200) }},
		{"account is deleted", nil, func(h *History) { addAccountDeletion(h) }},
		{"deleted account writes", []Rule{RuleAccountDeletion}, func(h *History) { addAccountDeletion(h).LastWriteHeight++ }},
		{"account loses a document early", []Rule{RuleAccountDeletion}, func(h *History) { addAccountDeletion(h).Reads[0].Absent = []string{"posts"} }},
		{"deleted account has no state", []Rule{RuleAccountDeletion}, func(h *History) { addAccountDeletion(h).Reads[1].State = "" }},
		{"deletion leaves a document", []Rule{RuleAccountDeletion}, func(h *History) { addAccountDeletion(h).Reads[2].Present = []string{"posts"} }},
		{"deletion runs again", []Rule{RuleAccountDeletion}, func(h *History) { addAccountDeletion(h).Reads[1].Height = 111 }},
		{"deletion never ends", []Rule{RuleAccountDeletion}, func(h *History) { addAccountDeletion(h).Reads[2].State = DeletionRunning }},
		{"stream omits a delete of an account", []Rule{RuleAccountDeletion}, func(h *History) { addAccountDeletion(h).DocumentCount++ }},
		{"new index is complete", nil, func(h *History) { h.IndexReads = []IndexRead{{Built: "1", Existing: "1"}} }},
		{"new index is incomplete", []Rule{RuleSchemaChange}, func(h *History) { h.IndexReads = []IndexRead{{Built: "1", Existing: "2"}} }},
		{"replica does not recover", []Rule{RuleRun}, func(h *History) { h.Failures = []Failure{{Message: "no recovery"}} }},
		{"audit is missing", []Rule{RuleRun}, func(h *History) { h.Audit = nil }},
		{"history is empty", []Rule{RuleRun}, func(h *History) { *h = History{Header: h.Header, Audit: &Audit{}} }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			altered := newValidHistory(t)
			test.alter(altered)
			report, err := Check(altered)
			if err != nil {
				t.Fatal(err)
			}
			if violated := slices.Sorted(maps.Keys(report.ViolationCounts)); !slices.Equal(violated, test.expected) {
				t.Errorf("violated rules are %q, expected %q:\n%s", violated, test.expected, report)
			}
		})
	}
}

func TestViolationNamesItsFaultAndStalls(t *testing.T) {
	altered := newValidHistory(t)
	delayCalls(altered, 100, 3*time.Second)
	altered.Faults = []Fault{newFault(100, 110, false)}
	altered.Stalls = []Stall{{"disk", getBlockTime(105), getBlockTime(125)}}
	report, err := Check(altered)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"fault partition", "disk:2s", "FAIL"} {
		if !strings.Contains(report.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, report)
		}
	}
}

func TestLateChangesDoNotHideAWrongOne(t *testing.T) {
	altered := newValidHistory(t)
	for index := range maxExampleCount {
		altered.ChangePages[99+index].End = getBlockTime(400)
	}
	altered.ChangePages[200].Changes[0].Value = "1"
	report, err := Check(altered)
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(report.String(), "the page at height") {
		t.Errorf("the report lacks the wrong change:\n%s", report)
	}
}

func TestLoadReturnsWhatWasRecorded(t *testing.T) {
	valid, path := newValidHistory(t), filepath.Join(t.TempDir(), "history.jsonl")
	valid.Reads, valid.Writes = valid.Reads[:1], valid.Writes[:1]
	valid.Faults, valid.Stalls, valid.Failures = []Fault{newFault(1, 2, true, 3)}, []Stall{{"disk", 1, 2}}, []Failure{{3, "exited"}}
	addAccountDeletion(valid)
	valid.ChangePages, valid.IndexReads = valid.ChangePages[:1], []IndexRead{{5, 6, "a", "b"}}
	valid.InvalidResponses = []InvalidResponse{{4, "client", "endpoint", "invalid proof"}}
	recorder, err := Create(path, valid.Header)
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range []Event{
		{Read: &valid.Reads[0]}, {Write: &valid.Writes[0]}, {Fault: &valid.Faults[0]}, {Stall: &valid.Stalls[0]}, {Failure: &valid.Failures[0]}, {Audit: valid.Audit},
		{InvalidResponse: &valid.InvalidResponses[0]}, {ChangePage: &valid.ChangePages[0]}, {AccountDeletion: &valid.AccountDeletions[0]}, {IndexRead: &valid.IndexReads[0]},
	} {
		recorder.Record(event)
	}
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded, valid) {
		t.Errorf("loaded %+v with error %v, expected %+v", loaded, err, valid)
	}
}

func TestLoadFaultsAppliesTheMargin(t *testing.T) {
	loadText := func(content string) ([]Fault, error) {
		path := filepath.Join(t.TempDir(), "faults.json")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return LoadFaults(path, time.Second)
	}
	faults, err := loadText(`[{"kind": "cut", "start": 10, "end": 20.5, "quorum_connected": false, "isolated": [1]}]`)
	expected := []Fault{{Kind: "cut", Start: 9e6, Injected: 11e6, Healing: 19.5e6, End: 21.5e6, IsQuorumLost: true, Isolated: []int{1}}}
	if err != nil || !reflect.DeepEqual(faults, expected) {
		t.Errorf("loaded %+v with error %v, expected %+v", faults, err, expected)
	}
	for _, invalid := range []string{`[{"start": 1, "end": 2}]`, `[{"start": 2, "end": 1, "quorum_connected": true}]`, `[{"begin": 1}]`, `{`} {
		if _, err := loadText(invalid); err == nil {
			t.Errorf("%s was accepted, expected an error", invalid)
		}
	}
}

func addOverload(capacities, referenceCapacities []float64, goodputs ...float64) func(*History) {
	return func(h *History) {
		overload := &Overload{Capacities: capacities, ReferenceCapacities: referenceCapacities}
		for _, goodput := range goodputs {
			overload.Phases = append(overload.Phases, OverloadPhase{Goodput: goodput})
		}
		h.Faults = []Fault{{Overload: overload}}
	}
}
