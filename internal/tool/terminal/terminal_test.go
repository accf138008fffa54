package terminal_test

import (
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/social"
)

func TestUserTextStaysText(t *testing.T) {
	const text, escaped = "é \"q\" \x1b[2J\n\u009b\u202e\\", `é "q" \x1b[2J\n\u009b\u202e\\`
	joined := social.JoinedPost{ID: text, Owner: text, Topic: text, Text: text, Author: &social.Profile{Name: text}}
	for expectedCount, post := range map[int]social.Post{10: {JoinedPost: joined, Quoted: &joined}, 1: {JoinedPost: joined, Deleted: true}} {
		if output := terminal.FormatPost(post); strings.Count(output, escaped) != expectedCount || strings.Contains(output, "\x1b") {
			t.Errorf("output is %q, expected %d times %s", output, expectedCount, escaped)
		}
	}
}
