package main

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/tool/demo"
)

func newDemoCommand() *cobra.Command {
	var serve bool
	var address string
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, read a verified feed, and see tampered ones refused",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, output := command.Context(), command.OutOrStdout()
			run := func(running *demo.Demo) error { return running.RunTour(ctx, output) }
			if serve {
				listener, err := net.Listen("tcp", address)
				if err != nil {
					return fmt.Errorf("--listen: %w", err)
				}
				defer listener.Close()
				run = func(running *demo.Demo) error { return running.Serve(ctx, listener, output) }
			}
			running, err := demo.Start(ctx, output)
			if err != nil {
				return err
			}
			if err := errors.Join(run(running), running.Close()); err != nil {
				return err
			}
			_, err = fmt.Fprintln(output, "\nStopped the replicas and removed their data.")
			return err
		},
	}
	command.Flags().BoolVar(&serve, "serve", false, "serve a social app that verifies the cluster's answers in the browser")
	command.Flags().StringVar(&address, "listen", "127.0.0.1:0", "address of the page with --serve; port 0 selects a free one")
	return command
}
