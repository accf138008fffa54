package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	pj "github.com/proofjoin/proofjoin"
)

// searchIndex finds posts by their words. The change stream keeps it equal to the cluster's posts.
type searchIndex struct {
	// words maps the id of a post to the words of its text.
	words map[string][]string
	// position is where the next update resumes. A persistent index would store it with words.
	position pj.Position
}

// newSearchIndex returns an empty index, which starts at the first block. An index of a cluster that is older than
// its retention would first read all posts from a snapshot, and start after that height.
func newSearchIndex() *searchIndex {
	return &searchIndex{words: map[string][]string{}, position: pj.AfterHeight(0)}
}

// update applies the changes of the posts up to now.
func (s *searchIndex) update(ctx context.Context, session *pj.Session) error {
	for hasMore := true; hasMore; {
		page, err := session.ReadChanges(ctx, pj.ChangeQuery{After: s.position, Collections: []string{"posts"}})
		if err != nil {
			return fmt.Errorf("update the search index: %w", err)
		}
		for _, change := range page.Changes {
			id, _ := change.Key["id"].(string)
			if text, exists := change.Document["text"].(string); exists {
				s.words[id] = strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) })
			} else {
				delete(s.words, id)
			}
		}
		s.position, hasMore = page.Position, page.HasMore
	}
	return nil
}

// findPosts returns the sorted ids of the posts that have word.
func (s *searchIndex) findPosts(word string) (ids []string) {
	for id, words := range s.words {
		if slices.Contains(words, strings.ToLower(word)) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func printSearch(ctx context.Context, output io.Writer, session *pj.Session, word string) error {
	index := newSearchIndex()
	if err := index.update(ctx, session); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "posts with %q: %v\n", word, index.findPosts(word))
	return err
}
