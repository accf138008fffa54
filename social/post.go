package social

import (
	"encoding/json"
	"time"

	"github.com/proofjoin/proofjoin"
)

// Profile is a user's profile. ID equals Owner.
type Profile struct {
	ID    string `json:"id"`
	Owner string `json:"owner"`
	Name  string `json:"name"`
	Bio   string `json:"bio"`
}

// Moderation is the moderation record of a post.
type Moderation struct {
	Post   string `json:"post"`
	Label  int64  `json:"label"`
	Reason string `json:"reason,omitempty"`
}

// JoinedPost is a post with what is joined to it. A nil pointer is a proven absence.
type JoinedPost struct {
	ID        string    `json:"id"`
	Owner     string    `json:"owner"`
	Topic     string    `json:"topic"`
	CreatedAt time.Time `json:"created_at"`
	Text      string    `json:"text"`
	// Quote is the id of the quoted post, or empty.
	Quote       string      `json:"quote,omitempty"`
	LikeCount   uint64      `json:"like_count"`
	ViewerLiked bool        `json:"viewer_liked"`
	Author      *Profile    `json:"author"`
	Moderation  *Moderation `json:"moderation"`
}

// Post is an entry of a feed.
type Post struct {
	JoinedPost
	// Quoted is nil if the post quotes nothing, or a post that is absent.
	Quoted *JoinedPost `json:"quoted"`
	// Deleted marks a liked post that is absent. Only ID is set then.
	Deleted bool `json:"-"`
}

// MarshalJSON implements json.Marshaler.
func (p Post) MarshalJSON() ([]byte, error) {
	if p.Deleted {
		return json.Marshal(struct {
			ID      string `json:"id"`
			Deleted bool   `json:"deleted"`
		}{p.ID, true})
	}
	type plainPost Post // without this method
	return json.Marshal(plainPost(p))
}

// Entry is a view of one entry of a Feed, which decodes only what is asked for.
type Entry struct {
	// row is the post, or the like of post if isLike.
	row, post proofjoin.Row
	isLike    bool
}

// ID returns the id of the post.
func (e Entry) ID() string {
	if e.isLike {
		return e.row.GetString("post")
	}
	return e.row.GetString("id")
}

// Time returns the time by which the feed is ordered: that of the post, or of the like.
func (e Entry) Time() time.Time { return e.row.GetTime("created_at") }

// ViewerLiked reports whether the post exists and the viewer likes it.
func (e Entry) ViewerLiked() bool { return e.post.GetJoin("viewer_like").Len() > 0 }

// Post returns a copy of the post and of everything that is joined to it.
func (e Entry) Post() Post {
	if !e.post.Exists() {
		return Post{JoinedPost: JoinedPost{ID: e.ID()}, Deleted: true}
	}
	post := Post{JoinedPost: decodeJoinedPost(e.post)}
	if quoted := e.post.GetJoin("quoted").At(0); quoted.Exists() {
		post.Quoted = new(decodeJoinedPost(quoted))
	}
	return post
}

func decodeJoinedPost(row proofjoin.Row) JoinedPost {
	post := JoinedPost{
		ID: row.GetString("id"), Owner: row.GetString("owner"), Topic: row.GetString("topic"),
		CreatedAt: row.GetTime("created_at"), Text: row.GetString("text"), Quote: row.GetString("quote"),
		LikeCount: row.GetJoin("like_count").Count(), ViewerLiked: row.GetJoin("viewer_like").Len() > 0,
	}
	if author := row.GetJoin("author").At(0); author.Exists() {
		post.Author = &Profile{author.GetString("id"), post.Owner, author.GetString("name"), author.GetString("bio")}
	}
	if record := row.GetJoin("moderation").At(0); record.Exists() {
		post.Moderation = &Moderation{post.ID, record.GetInt("label"), record.GetString("reason")}
	}
	return post
}
