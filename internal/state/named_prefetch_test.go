package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/work"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
)

func TestNamedPrefetchLoadsWhatLikesReadAndIgnoresInvalidOperations(t *testing.T) {
	f, disk := newDefaultFixture(t), vfs.NewMem()
	var writes, likes []*write.Signed
	for index := range 3000 {
		post := fmt.Sprint("post", index)
		writes = append(writes, f.signWrite("ann", f.newPut("posts", newPost(post, "ann")), f.newLike("ann", post)))
		if index%300 == 0 {
			likes = append(likes, f.signWrite("bob", f.newLike("bob", post)))
		}
	}
	f.executeBlock(writes...)
	f.saveCopy(t, disk)
	invalid := &write.Signed{Write: write.Write{Account: strings.Repeat("a", 5000), Operations: []write.Operation{
		{Kind: write.Put, Collection: "absent"}, {Kind: write.Put, Collection: "likes"}, {Kind: write.Delete, Collection: "likes", Key: []byte{0xff}},
	}}}
	countExecutionReads := func(allowance work.Units, prefetched ...*write.Signed) uint64 {
		opened, err := store.Open("", store.Options{FS: disk, CacheBytes: 16 << 20})
		if err != nil {
			t.Fatal(err)
		}
		defer opened.Close()
		machine, err := state.NewMachine(opened, state.Options{})
		if err != nil {
			t.Fatal(err)
		}
		machine.PrefetchNamedDocuments(prefetched, allowance)
		initialCount := opened.GetStatistics().PageLoadCount
		input := state.Input{Height: f.height + 1, Timestamp: f.timestamp + 1, Writes: likes}
		if err := machine.Prepare(input, func(*state.PreparedGroup) error { return nil }); err != nil {
			t.Fatal(err)
		}
		machine.Close() // It waits for the loads of the commit, which the count then always includes.
		return uint64(opened.GetStatistics().PageLoadCount - initialCount)
	}
	without, with := countExecutionReads(0), countExecutionReads(state.SharedAllowance, append(likes, nil, invalid)...)
	// Each liked post has its own leaf. The counts vary by about 1 between runs.
	if with+uint64(len(likes)) > without {
		t.Errorf("the execution loaded %d leaves after a prefetch and %d without one, expected a difference of at least %d", with, without, len(likes))
	}
	if limited := countExecutionReads(1, likes...); limited+uint64(len(likes)/2) <= without {
		t.Errorf("the execution loaded %d leaves after a prefetch with an allowance of 1, expected about %d", limited, without)
	}
}

func TestNamedPrefetchLoadsThePinsOfLikedPosts(t *testing.T) {
	t.Parallel()
	authors := []string{"author0", "author1", "author2", "author3"}
	f := newQuotedPostsFixture(t, authors...)
	var likes []*write.Signed
	for _, author := range authors {
		likes = append(likes, f.signWrite("admin", f.newLike("bob", author+"-3")))
	}
	f.reopenOnDisk(t)
	f.machine.PrefetchNamedDocuments(likes, state.SharedAllowance)
	startCount := f.store.GetStatistics().PageLoadCount
	f.executeBlock(likes...)
	// Each post has one more leaf, in by_owner. The others are those of small trees.
	if loadCount := f.store.GetStatistics().PageLoadCount - startCount; loadCount >= int64(2*len(likes)) {
		t.Errorf("the block loaded %d leaves after a prefetch, expected fewer than %d", loadCount, 2*len(likes))
	}
}
