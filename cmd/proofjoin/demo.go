package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin/internal/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, read a verified feed, and see tampered ones refused",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output := command.OutOrStdout()
			running, err := demo.Start(command.Context(), output)
			if err != nil {
				return err
			}
			if err := errors.Join(running.RunTour(command.Context(), output), running.Close()); err != nil {
				return err
			}
			_, err = fmt.Fprintln(output, "\nStopped the replicas and removed their data.")
			return err
		},
	}
}
