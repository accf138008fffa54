package main

import (
	"context"
	"fmt"
	"io"

	pj "github.com/proofjoin/proofjoin"
)

// deleteUser deletes the account of a user with its profile, posts, likes, follows, blocks and tips. In an app, the
// user's own key or recovery key signs this.
func deleteUser(ctx context.Context, output io.Writer, session *pj.Session, key *pj.Key, user string) error {
	height, err := session.DeleteAccount(ctx, key, user)
	if err != nil {
		return fmt.Errorf("delete user %q: %w", user, err)
	}
	_, err = fmt.Fprintf(output, "user %s owns no document at height %d\n", user, height)
	return err
}
