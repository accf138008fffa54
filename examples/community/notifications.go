package main

import (
	"context"
	"fmt"
	"io"

	pj "github.com/proofjoin/proofjoin"
)

var notificationsQuery = selectNewest(pj.From("notifications").Where("recipient", pj.Equal, pj.Parameter("viewer")), pageSize).Build()

// watchNotifications prints the posts of the viewer's newest notifications whenever they change, until ctx ends.
func watchNotifications(ctx context.Context, output io.Writer, session *pj.Session, viewer string) error {
	for result, err := range session.Watch(ctx, notificationsQuery.Bind("viewer", viewer)) {
		if err != nil {
			return fmt.Errorf("watch the notifications: %w", err)
		}
		var posts []string
		for row := range result.Page().All() {
			posts = append(posts, row.GetString("post"))
		}
		if _, err := fmt.Fprintf(output, "notifications: %q\n", posts); err != nil {
			return err
		}
	}
	return nil
}
