package replica

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// blockMicroseconds is the time between the roots of these tests.
const blockMicroseconds = 100_000

func newTestRoot(height uint64, snapshot *store.Snapshot) *Root {
	return &Root{Header: certificate.Header{Height: height, Timestamp: int64(height) * blockMicroseconds}, Snapshot: snapshot}
}

// newServingReplica returns a replica whose window holds heights.
func newServingReplica(heights ...uint64) *Replica {
	r := &Replica{config: &config.Replica{}, window: newWindow(time.Hour, 1)}
	r.setCondition(api.Serving, "")
	r.pipeline.Store(&pipeline{checkpointer: &checkpointer{}})
	for _, height := range heights {
		r.window.publish(newTestRoot(height, &store.Snapshot{}))
	}
	return r
}

func TestSelectRoot(t *testing.T) {
	for name, test := range map[string]struct {
		selector       api.RootSelector
		expectedHeight uint64
		expectedCode   api.Code
		expectedWait   time.Duration
	}{
		"newest":                {api.RootSelector{KnownHeight: 10}, 13, 0, 0},
		"bounds are inclusive":  {api.RootSelector{MinHeight: 13, MinTimestamp: 13 * blockMicroseconds}, 13, 0, 0},
		"retained height":       {api.RootSelector{Height: 11}, 11, 0, 0},
		"uncertified height":    {api.RootSelector{Height: 12}, 0, api.NotRetained, 0},
		"dropped height":        {api.RootSelector{Height: 9}, 0, api.NotRetained, 0},
		"height below minimum":  {api.RootSelector{Height: 11, MinHeight: 12}, 0, api.BadRequest, 0},
		"known root":            {api.RootSelector{PreferKnown: true, KnownHeight: 10}, 10, 0, 0},
		"known root is too old": {api.RootSelector{PreferKnown: true, KnownHeight: 10, MinTimestamp: 10*blockMicroseconds + 1}, 13, 0, 0},
		"known root is too low": {api.RootSelector{PreferKnown: true, KnownHeight: 10, MinHeight: 11}, 13, 0, 0},
		"next height":           {api.RootSelector{MinHeight: 14}, 14, 0, maxRootWait / 2},
		"next timestamp":        {api.RootSelector{MinTimestamp: 13*blockMicroseconds + 1}, 14, 0, maxRootWait / 2},
		"height that is late":   {api.RootSelector{MinHeight: 15}, 0, api.Lagging, maxRootWait},
		"distant height":        {api.RootSelector{MinHeight: 1000}, 0, api.Lagging, 0},
		"distant timestamp":     {api.RootSelector{MinTimestamp: 1000 * blockMicroseconds}, 0, api.Lagging, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, start := newServingReplica(10, 11, 13), time.Now()
				defer time.AfterFunc(maxRootWait/2, func() { r.window.publish(newTestRoot(14, &store.Snapshot{})) }).Stop()
				var height uint64
				var code api.Code
				root, err := r.SelectRoot(&test.selector, Client{})
				if refusal, isRefusal := errors.AsType[*api.Refusal](err); isRefusal {
					code = refusal.Code
				} else {
					height = root.Header.Height
				}
				if height != test.expectedHeight || code != test.expectedCode || time.Since(start) != test.expectedWait {
					t.Errorf("got height %d and error %v after %s, expected height %d and code %d after %s",
						height, err, time.Since(start), test.expectedHeight, test.expectedCode, test.expectedWait)
				}
			})
		})
	}
}

func TestSelectRootAllocatesNothing(t *testing.T) {
	r := newServingReplica(10, 11)
	if count := testing.AllocsPerRun(100, func() { _, _ = r.SelectRoot(&api.RootSelector{MinHeight: 11}, Client{}) }); count != 0 {
		t.Errorf("SelectRoot makes %v allocations, expected 0", count)
	}
}

func TestWindowIsBoundedByTimeAndByMemory(t *testing.T) {
	store, err := store.Open("", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	const valueBytes = 100_000
	byTime, byMemory, tight := newWindow(time.Second, 1<<40), newWindow(time.Hour, 5*valueBytes), newWindow(0, 0)
	for height := range uint64(30) {
		batch := store.NewBatch()
		batch.Tree("tree", trie.Plain).Put([]byte("key"), trie.NewValue(append(make([]byte, valueBytes), byte(height))))
		snapshot, err := batch.Commit()
		if err != nil {
			t.Fatal(err)
		}
		for _, w := range []*window{byTime, byMemory, tight} {
			w.publish(newTestRoot(height, snapshot))
		}
	}
	for w, expectedLength := range map[*window]int{byTime: 11, byMemory: 5, tight: minWindowLength} {
		if current := w.current.Load(); len(current.roots) != expectedLength || current.getNewest().Header.Height != 29 {
			t.Errorf("window with limits %s and %d has %d roots, expected the newest %d", w.retention, w.maxSupersededBytes, len(current.roots), expectedLength)
		}
	}
}
