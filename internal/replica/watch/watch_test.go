package watch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

var startTime = time.Unix(1_800_000_000, 0)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// addWaiter adds a waiter for the key "k" of the tree "t", and returns whether it has finished.
func addWaiter(t *testing.T, r *Registry, height uint64) *bool {
	t.Helper()
	isFinished := new(false)
	waiter := &Waiter{Height: height, Deadline: startTime.Add(time.Second), Finish: func(error) { *isFinished = true }}
	waiter.Reads.AddKeys("t", []byte("k"))
	requireNoError(t, r.Add(startTime, waiter, 100))
	return isFinished
}

func addBlock(r *Registry, height uint64, key string) {
	keys := r.NewKeySet(startTime)
	keys.Add("t", [][]byte{[]byte(key)})
	r.AddBlock(height, keys)
}

func TestWaiterFinishesOnlyForItsCause(t *testing.T) {
	for name, test := range map[string]struct {
		run        func(*Registry)
		isFinished bool
	}{
		"other key":           {func(r *Registry) { addBlock(r, 6, "x"); r.Release(startTime, 6) }, false},
		"its key":             {func(r *Registry) { addBlock(r, 6, "k"); r.Release(startTime, 6) }, true},
		"earlier change":      {func(r *Registry) { addBlock(r, 5, "k"); addBlock(r, 6, "x"); r.Release(startTime, 6) }, false},
		"uncertified change":  {func(r *Registry) { addBlock(r, 6, "x"); addBlock(r, 7, "k"); r.Release(startTime, 6) }, false},
		"skipped root":        {func(r *Registry) { addBlock(r, 6, "k"); addBlock(r, 7, "x"); r.Release(startTime, 7) }, true},
		"unrecorded block":    {func(r *Registry) { r.AddBlock(6, nil); addBlock(r, 7, "x"); r.Release(startTime, 7) }, true},
		"state sync":          {func(r *Registry) { addBlock(r, 6, "x"); addBlock(r, 9, "x"); r.Release(startTime, 9) }, true},
		"root without blocks": {func(r *Registry) { addBlock(r, 6, "x"); r.Release(startTime, 9) }, true},
		"oversized block":     {func(r *Registry) { addBlock(r, 6, string(make([]byte, 1<<20))); r.Release(startTime, 6) }, true},
		"deadline":            {func(r *Registry) { r.Release(startTime.Add(time.Second), 5) }, true},
	} {
		r := NewRegistry(1 << 20)
		isFinished := addWaiter(t, r, 5)
		if test.run(r); *isFinished != test.isFinished || r.GetWaiterCount() == 0 != test.isFinished {
			t.Errorf("%s: isFinished is %t with %d waiters, expected %t", name, *isFinished, r.GetWaiterCount(), test.isFinished)
		}
	}
}

func TestRegistryBoundsItsMemory(t *testing.T) {
	r := NewRegistry(1 << 20)
	if r.NewKeySet(startTime) != nil {
		t.Fatal("a block records its keys, expected none to while nothing waits")
	}
	for err := error(nil); !errors.Is(err, ErrFull); {
		large := &Waiter{Finish: func(error) {}}
		large.Reads.AddRanges("t", make([]trie.Range, 1000)...)
		err = r.Add(startTime, large, 100)
	}
	addWaiter(t, r, 0)
	if err := r.Add(startTime, &Waiter{}, r.GetWaiterCount()); !errors.Is(err, ErrFull) {
		t.Fatalf("error is %v, expected %v", err, ErrFull)
	}
	for height := range uint64(100) {
		addBlock(r, height, string(make([]byte, 100<<10)))
	}
	if r.ReleaseAll(nil); r.historyBytes > 1<<19 || len(r.history) != 5 || r.waiterBytes != 0 {
		t.Fatalf("the history has %d bytes in %d blocks and the waiters %d bytes, expected 5 blocks and no waiter", r.historyBytes, len(r.history), r.waiterBytes)
	}
}

// TestReadSetCoversEachChangedAnswer also requires a scan or a lookup to end its wait for no other reason.
func TestReadSetCoversEachChangedAnswer(t *testing.T) {
	target, err := store.Open("", store.Options{FS: vfs.NewMem()})
	requireNoError(t, err)
	defer target.Close()
	random := rand.New(rand.NewPCG(3, 4))
	drawKey := func() []byte { return []byte{byte(random.IntN(24))} }
	toggleKey := func(key []byte) {
		batch := target.NewBatch()
		if _, isFound, _ := target.Latest().Tree("t").Get(key); isFound {
			batch.Tree("t", trie.Counted).Delete(key)
		} else {
			batch.Tree("t", trie.Counted).Put(key, trie.NewValue([]byte("v")))
		}
		_, err := batch.Commit()
		requireNoError(t, err)
	}
	for range 4000 {
		keys, isDescending, limit, method := trie.Range{Start: drawKey(), End: drawKey()}, random.IntN(2) == 0, random.IntN(5), random.IntN(4)
		var reads ReadSet
		execute := func(reads *ReadSet) (answer any) {
			var prover store.Prover
			prover.Reset(target.Latest())
			switch reader := NewRecorder(&prover, reads); method {
			case 0:
				answer, err = reader.Scan(nil, "t", keys, isDescending, limit, trie.AllParts)
				requireNoError(t, err)
				expected, _ := prover.Scan(nil, "t", keys, isDescending, limit, trie.AllParts)
				if fmt.Sprint(answer) != fmt.Sprint(expected) {
					t.Fatalf("entries are %v, expected %v", answer, expected)
				}
				if limit > 0 { // A page's HasMore depends on the next entry.
					answer, err = prover.Scan(nil, "t", keys, isDescending, limit+1, trie.AllParts)
				}
			case 1:
				answer, err = reader.Lookup(nil, "t", [][]byte{keys.Start, keys.End}, trie.AllParts)
			case 2:
				answer, err = reader.Aggregate(nil, "t", []trie.Range{keys})
			default:
				answer, err = reader.Select("t", keys, isDescending, uint64(limit))
			}
			requireNoError(t, err)
			return fmt.Sprint(answer)
		}
		before, key, changed := execute(&reads), drawKey(), &KeySet{trees: map[string]*treeKeys{}, maxBytes: 1 << 20}
		changed.Add("t", [][]byte{key})
		toggleKey(key)
		hasChanged := before != execute(&ReadSet{})
		if overlaps := reads.overlaps(changed); overlaps != hasChanged && (hasChanged || method != 3) {
			t.Fatalf("read %d of %v with limit %d: overlaps is %t for key %v, expected %t", method, keys, limit, overlaps, key, hasChanged)
		}
	}
}

// BenchmarkRelease checks 10,000 waiters, each with the read set of a feed, against a block of 2,000 writes.
func BenchmarkRelease(b *testing.B) {
	r, random := NewRegistry(1<<30), rand.New(rand.NewPCG(5, 6))
	drawKeys := func(count int) (keys [][]byte) {
		for range count {
			keys = append(keys, fmt.Appendf(nil, "%032d", random.Int()))
		}
		return keys
	}
	for range 10_000 {
		waiter := &Waiter{Deadline: startTime.Add(time.Hour)}
		waiter.Reads.AddKeys("likes", drawKeys(110)...)
		waiter.Reads.AddRanges("posts/by_owner", trie.NewPrefixRange(drawKeys(1)[0]))
		requireNoError(b, r.Add(startTime, waiter, 10_000))
	}
	changed := drawKeys(2000)
	for height := uint64(1); b.Loop(); height++ {
		keys := r.NewKeySet(startTime)
		for _, name := range []string{"likes", "likes/by_post", "likes/by_owner", "posts", "posts/by_topic", "posts/by_owner"} {
			keys.Add(name, changed)
		}
		r.AddBlock(height, keys)
		r.Release(startTime, height)
	}
}
