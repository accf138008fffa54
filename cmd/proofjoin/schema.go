package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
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
			return write.runWrite(command, func(*proofjoin.Session) (proofjoin.Operation, error) {
				schemaJSON, err := readInput(command, arguments[0])
				return proofjoin.SetSchema(schemaJSON), err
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
