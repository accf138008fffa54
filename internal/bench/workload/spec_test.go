package workload

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/workloads"
)

func TestBundledFilesLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d workload files: %v", len(paths), err)
	}
	for _, path := range paths {
		spec, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if spec.Name+".json" != filepath.Base(path) {
			t.Errorf("%s has the name %q", path, spec.Name)
		}
	}
}

func TestParseAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	spec, err := Parse([]byte("\ufeff" + strings.ReplaceAll(workloads.Social, "\n", "\r\n")))
	if err != nil || !reflect.DeepEqual(spec, Default()) {
		t.Fatalf("the workload is %+v and the error %v, expected the default workload", spec, err)
	}
}

func TestParseNamesFieldAndValue(t *testing.T) {
	const followsFormat = `"follows": {"follower_count": %d, "follow_count": {"median": 5, "sigma": 1, "max": %d},
		"followed_skew": {"exponent": 1, "offset_ratio": 0}}, "history_days"`
	for _, test := range []struct{ original, replacement, expected string }{
		{`"seed": 7321,`, ``, `field "seed": a value is required`},
		{`"seed": 7321`, `"seed": null`, `field "seed": a value is required`},
		{`"seed": 7321`, `"seed": 9007199254740992`, "seed is 9007199254740992"},
		{`"seed": 7321,`, `"seed": 7321`, "line 4"},
		{`"history_days"`, `"History_Days"`, `field "dataset.History_Days": unknown key`},
		{`"user_count": 100000`, `"user_count": 1.5`, `field "dataset.user_count": found number 1.5`},
		{`"user_count": 100000`, `"user_count": 0`, "dataset.user_count is 0"},
		{`"moderation_count": 15000`, `"moderation_count": 1000001`, "dataset.moderation_count is 1000001"},
		{`"exponent": 0.95, `, ``, `field "dataset.liked_post_skew.exponent": a value is required`},
		{`"median": 100`, `"median": 2801`, "dataset.post_text_bytes.median is 2801"},
		{`"page_sizes": [100]`, `"page_sizes": []`, "reads.page_sizes is []"},
		{`"page_sizes": [100]`, `"page_sizes": [101]`, "reads.page_sizes is [101]"},
		{`"next_page_probability": 0.3`, `"next_page_probability": 1`, "reads.next_page_probability is 1"},
		{`"unlike": 2`, `"unlike": -2`, "Unlike:-2"},
		{`"profile_skew": {"exponent": 0.7, "offset_ratio": 0}`, `"profile_skew": 3`, `field "writes.profile_skew": expected an object`},
		{`"seed": 7321,`, `"seed": 1, "seed": 2,`, `line 3: field "seed": duplicate key`},
		{`"like_target"`, `"history_unlike_probability": 2, "like_target"`, "writes.history_unlike_probability is 2"},
		{`"like_target"`, `"history_delete_probability": -1, "like_target"`, "writes.history_delete_probability is -1"},
		{`"like_target"`, `"history_delete_probability": null, "like_target"`, `field "writes.history_delete_probability": a value is required`},
		{`"liked_posts": 7`, `"liked_posts": 7, "following_timeline": 1`, "reads.mix.following_timeline is 1, expected 0 without dataset.follows"},
		{`"page_sizes"`, `"session_pause_seconds": 0, "page_sizes"`, "reads.session_pause_seconds is 0"},
		{`"history_days"`, `"follows": {"follower_count": 1}, "history_days"`, `field "dataset.follows.follow_count": a value is required`},
		{`"history_days"`, fmt.Sprintf(followsFormat, 100001, 9), "dataset.follows.follower_count is 100001"},
		{`"history_days"`, fmt.Sprintf(followsFormat, 1, 10001), "dataset.follows.follow_count.max is 10001, expected <= 10000"},
		{`"post_count": 2`, `"post_count": 1001`, "viral.post_count is 1001"},
	} {
		_, err := Parse([]byte(strings.Replace(workloads.Social, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("replacing %s with %s: error is %v, expected it to contain %q", test.original, test.replacement, err, test.expected)
		}
	}
}

// FuzzParse checks that every accepted file generates documents and traffic without a panic.
func FuzzParse(f *testing.F) {
	f.Add([]byte(workloads.Social))
	for _, extreme := range []string{"0", "1e-300", "1e300"} {
		for _, value := range []string{": 1.1,", ": 0.002}", ": 5000}", ": 0.85,", ": 120,", ": 12000,", ": 240,"} {
			f.Add([]byte(strings.ReplaceAll(workloads.Social, value, ": "+extreme+value[len(value)-1:])))
		}
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		spec, err := Parse(data)
		if err != nil {
			return
		}
		d, err := NewDataset(spec, 1e-4)
		if err != nil {
			return
		}
		reads, writes, likers := d.NewReads(Process{Count: 1}), d.NewWrites(Process{Count: 1}, 1000), d.NewUserListGenerator()
		for index := range 200 {
			elapsed := time.Duration(index) * time.Second
			d.PostText(index)
			likers.ListLikers(index)
			likers.ListFollowedUsers(d.UserAtRank(index))
			reads.DrawSession(elapsed).Query()
			writes.RecordAcknowledgement(writes.DrawWrite(testStart, elapsed))
		}
	})
}
