package social

import (
	"cmp"
	"fmt"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// NewCheckedFeed is NewFeed for a cluster whose schema may lack a field that Entry reads, on which a getter would panic.
func (q FeedQuery) NewCheckedFeed(result *proofjoin.Result) (*Feed, error) {
	feed := q.NewFeed(result)
	entry := feed.GetEntry(0) // An absent row has its collection too.
	author, moderation := entry.post.GetJoin("author").At(0), entry.post.GetJoin("moderation").At(0)
	if err := cmp.Or(
		checkFields(entry.row, schema.Timestamp, "created_at"), checkFields(entry.post, schema.Timestamp, "created_at"),
		checkFields(entry.post, schema.String, "id", "owner", "topic", "text", "quote"), checkFields(author, schema.String, "id", "name", "bio"),
		checkFields(moderation, schema.Int, "label"), checkFields(moderation, schema.String, "reason"),
	); err != nil {
		return nil, err
	}
	return feed, nil
}

func checkFields(row proofjoin.Row, expected schema.Type, names ...string) error {
	for _, name := range names {
		if field, err := row.Collection().FindStoredField(name); err != nil || field.Type != expected {
			return fmt.Errorf("%w: collection %q has no field %q of type %v, expected that of the bundled schema", proofjoin.ErrInvalidRequest, row.Collection().Name, name, expected)
		}
	}
	return nil
}
