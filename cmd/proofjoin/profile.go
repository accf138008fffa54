package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func newProfileCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "profile NAME[?QUERY]",
		Short: "Print a profile of a running replica, named as in Go's net/http/pprof",
		Example: `  proofjoin profile --dir /var/lib/proofjoin 'profile?seconds=10' > cpu.pprof
  proofjoin profile --dir /var/lib/proofjoin heap > heap.pprof
  proofjoin profile --dir /var/lib/proofjoin 'goroutine?debug=2'`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			body, err := cluster.OpenAdminPath(command.Context(), directory, api.ProfilePath+arguments[0])
			if err != nil {
				return err
			}
			defer body.Close()
			_, err = io.Copy(command.OutOrStdout(), body)
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` of a replica that runs on this machine")
	requireFlags(command, "dir")
	return command
}
