// Package terminal formats verified answers and progress for a person at a terminal.
package terminal

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/social"
)

// Escape replaces the control, format and invalid characters of text with Go escapes, so that it
// can neither move the cursor nor forge a line.
func Escape(text string) string {
	quoted := strconv.QuoteToGraphic(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// FormatPost returns the lines of one entry of a feed.
func FormatPost(post social.Post) string {
	if post.Deleted {
		return Escape(post.ID) + "  (deleted)\n"
	}
	text := formatJoinedPost(&post.JoinedPost, "")
	if post.Quoted != nil {
		text += formatJoinedPost(post.Quoted, "    > ")
	} else if post.Quote != "" {
		text += "    > " + Escape(post.Quote) + "  (proven absent)\n"
	}
	return text
}

func formatJoinedPost(post *social.JoinedPost, indent string) string {
	author := post.Owner
	if post.Author != nil {
		author = fmt.Sprintf("%s (%s)", post.Author.Name, post.Owner)
	}
	heading := fmt.Sprintf("%s  %s  #%s  %s  likes: %d", post.ID, author, post.Topic, post.CreatedAt.Format(time.RFC3339), post.LikeCount)
	if post.ViewerLiked {
		heading += " (liked)"
	}
	if post.Moderation != nil {
		heading += fmt.Sprintf("  moderation label: %d", post.Moderation.Label)
	}
	return indent + Escape(heading) + "\n" + indent + "    " + Escape(post.Text) + "\n"
}

// FormatInfo returns one line about the proof of an answer.
func FormatInfo(info proofjoin.Info) string {
	return fmt.Sprintf("verified at height %d (%s) in %v: %s-byte response, of which %s bytes are proof\n",
		info.Height, info.RootTime.Format(time.RFC3339), info.VerificationTime.Round(10*time.Microsecond),
		humanize.Comma(int64(info.ResponseBytes)), humanize.Comma(int64(info.ProofBytes)))
}

// FormatFeed returns the entries of feed, the line about its proof, and its next cursor.
func FormatFeed(feed *social.Feed) string {
	var text strings.Builder
	for _, post := range feed.Posts() {
		text.WriteString(FormatPost(post))
	}
	fmt.Fprintf(&text, "\n%s %s", english.Plural(feed.Len(), "post", ""), FormatInfo(feed.Info))
	if cursor := feed.NextCursor(); cursor != "" {
		fmt.Fprintf(&text, "next page: --cursor %s\n", cursor)
	}
	return text.String()
}
