package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func newFeedCommand() *cobra.Command {
	var read watchFlags
	var feedQuery social.FeedQuery
	var isJSON bool
	command := &cobra.Command{
		Use:     "feed --cluster FILE (--topic T | --author A | --liked --viewer V)",
		Short:   "Print a verified page of posts with their likes, authors, quotes and moderation records",
		Example: "  proofjoin feed --cluster c/cluster.json --topic t1 --viewer u1 --limit 20",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if feedQuery.Limit < 1 || feedQuery.Limit > social.MaxFeedLimit {
				return fmt.Errorf("--limit is %d, expected 1 to %d", feedQuery.Limit, social.MaxFeedLimit)
			}
			query, err := feedQuery.Build()
			if err != nil {
				return err
			}
			return read.printAnswers(command.Context(), query, func(result *proofjoin.Result) error {
				feed, err := feedQuery.NewCheckedFeed(result)
				if err != nil {
					return err
				}
				if isJSON {
					return printJSON(command, feed, true)
				}
				_, err = io.WriteString(command.OutOrStdout(), terminal.FormatFeed(feed))
				return err
			})
		},
	}
	read.register(command)
	read.options.ExpectedSchema = []byte(socialschema.JSON)
	flags := command.Flags()
	flags.StringVar(&feedQuery.Topic, "topic", "", "show the posts of this topic")
	flags.StringVar(&feedQuery.Author, "author", "", "show the posts of this user")
	flags.BoolVar(&feedQuery.Liked, "liked", false, "show the posts that --viewer likes")
	flags.StringVar(&feedQuery.Viewer, "viewer", "", "the user whose likes are shown")
	flags.IntVar(&feedQuery.Limit, "limit", social.MaxFeedLimit, "number of posts")
	flags.StringVar(&feedQuery.Cursor, "cursor", "", "continue at the cursor of an earlier page")
	flags.BoolVar(&feedQuery.BypassJoinIndex, "bypass-join-index", false, "prove each join from its own tree")
	flags.BoolVar(&isJSON, "json", false, "print one JSON object")
	command.MarkFlagsOneRequired("topic", "author", "liked")
	command.MarkFlagsMutuallyExclusive("topic", "author", "liked")
	return command
}
