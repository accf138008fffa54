package main

import (
	"fmt"
	"io"

	pj "github.com/proofjoin/proofjoin"
)

// profile is a user with the joins of the profile screen.
type profile struct {
	Handle, Bio                   string
	FollowerCount, FollowingCount int  `proofjoin:",join"`
	TipCents                      int  `proofjoin:"tips,join"`
	IsFollowed                    bool `proofjoin:"viewer_follow,join"`
}

// renderScreen prints a verified result. Users' text is quoted, so it cannot control the terminal.
func renderScreen(output io.Writer, name string, result *pj.Result) error {
	switch name {
	case "home":
		fmt.Fprintf(output, "following %d users\n", result.Sibling("follows").Len())
	case "topic":
		fmt.Fprintf(output, "%d posts\nmost liked:\n", result.Sibling("post_count").Count())
		renderPosts(output, "  ", result.Sibling("most_liked"))
		fmt.Fprintln(output, "with the hashtag:")
		renderPosts(output, "  ", result.Sibling("tagged"))
	case "profile":
		user, err := pj.DecodeRow[profile](result.Sibling("user").At(0))
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%q %q: %d followers, %d following, %d cents in tips, followed by you: %t\n",
			user.Handle, user.Bio, user.FollowerCount, user.FollowingCount, user.TipCents, user.IsFollowed)
	case "thread":
		fmt.Fprintf(output, "%d views\n", result.Sibling("views").At(0).GetInt("total"))
		renderPosts(output, "", result.Sibling("post"))
		for reply := range result.Page().All() {
			renderPost(output, "  ", reply)
			renderPosts(output, "    ", reply.GetJoin("replies"))
		}
		return nil
	case "likes":
		for like := range result.Page().All() {
			renderPost(output, "", like.GetJoin("liked").At(0))
		}
		return nil
	}
	renderPosts(output, "", result.Page())
	return nil
}

func renderPosts(output io.Writer, indent string, posts pj.Rows) {
	for post := range posts.All() {
		renderPost(output, indent, post)
	}
}

func renderPost(output io.Writer, indent string, post pj.Row) {
	fmt.Fprintln(output, indent+describePost(post))
	if post.GetString("quote") != "" {
		fmt.Fprintln(output, indent+"  > "+describePost(post.GetJoin("quoted").At(0)))
	}
}

func describePost(post pj.Row) string {
	if !post.Exists() {
		return "(proven absent)"
	}
	if record := post.GetJoin("moderation").At(0); record.Exists() {
		return fmt.Sprintf("(moderated: %q)", record.GetString("reason"))
	}
	description := fmt.Sprintf("%q: %q [likes %d, replies %d, quotes %d]", post.GetJoin("author").At(0).GetString("handle"), post.GetString("text"),
		post.GetJoin("like_count").Count(), post.GetJoin("reply_count").Count(), post.GetJoin("quote_count").Count())
	if post.GetJoin("viewer_like").Len() > 0 {
		description += " liked"
	}
	return description
}
