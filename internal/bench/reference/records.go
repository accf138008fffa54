package reference

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// record is one line of an import file.
type record struct {
	Collection, ID, Owner, Name, Bio, Topic, Text, Quote, Post string
	CreatedAt                                                  time.Time `json:"created_at"`
	Label                                                      int64
}

// ImportRecords writes uncompressed JSON Lines records of the four social collections at the given height.
func (m *Model) ImportRecords(height uint64, input io.Reader) error {
	decoder := json.NewDecoder(input)
	for number := 1; decoder.More(); number++ {
		var r record
		if err := decoder.Decode(&r); err != nil {
			return fmt.Errorf("record %d: %w", number, err)
		}
		switch r.Collection {
		case "profiles":
			m.PutProfile(height, r.Owner, Profile{Name: r.Name, Bio: r.Bio})
		case "posts":
			m.PutPost(height, Post{ID: r.ID, Owner: r.Owner, Topic: r.Topic, Text: r.Text, Quote: r.Quote, CreatedAt: r.CreatedAt.UnixMicro()})
		case "likes":
			m.PutLike(height, Like{Owner: r.Owner, Post: r.Post}, r.CreatedAt.UnixMicro())
		case "moderation":
			m.PutModeration(height, r.Post, r.Label)
		default:
			return fmt.Errorf("record %d: collection is %q, expected profiles, posts, likes or moderation", number, r.Collection)
		}
	}
	return nil
}

// ListWrittenTimelines returns, in sorted order, every timeline to which a write has added an entry.
func (m *Model) ListWrittenTimelines() []Timeline {
	return slices.SortedFunc(maps.Keys(m.timelines), func(a, b Timeline) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Subject, b.Subject))
	})
}
