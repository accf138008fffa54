package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/schema"
)

func newSchemaCommand() *cobra.Command {
	return newCommandGroup("schema", "Show or change the cluster's schema", newSchemaShowCommand(), newSchemaSetCommand())
}

func newSchemaShowCommand() *cobra.Command {
	var client clientFlags
	command := &cobra.Command{
		Use:   "show --cluster FILE",
		Short: "Print the verified schema",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return client.runSession(func(_ *proofjoin.Client, session *proofjoin.Session) error {
				schemaJSON, err := session.FetchSchema(command.Context())
				if err != nil {
					return err
				}
				return printJSON(command, json.RawMessage(schemaJSON), false)
			})
		},
	}
	client.registerWithSession(command)
	return command
}

func newSchemaSetCommand() *cobra.Command {
	var write writeFlags
	command := &cobra.Command{
		Use:   "set --cluster FILE --key FILE SCHEMA_FILE",
		Short: "Add collections, optional fields or indexes to a running cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			data, err := readInput(command, arguments[0])
			if err != nil {
				return err
			}
			proposed, err := schema.Parse(data)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			return write.runWrite(command, func(session *proofjoin.Session) (proofjoin.Operation, error) {
				// A receipt says only that a change is invalid; the same check here says why.
				current, err := fetchSchema(command, session)
				if err == nil {
					_, err = current.PrepareChange(proposed)
				}
				return proofjoin.SetSchema(proposed.JSON), err
			})
		},
	}
	write.register(command)
	return command
}

func fetchSchema(command *cobra.Command, session *proofjoin.Session) (*schema.Schema, error) {
	schemaJSON, err := session.FetchSchema(command.Context())
	if err != nil {
		return nil, err
	}
	return schema.Parse(schemaJSON)
}
