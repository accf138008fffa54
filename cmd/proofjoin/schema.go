package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/state"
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
	var isDryRun, shouldWait bool
	command := &cobra.Command{
		Use:   "set --cluster FILE --key FILE SCHEMA_FILE",
		Short: "Change the schema of a running cluster",
		Long:  "Change the schema of a running cluster. Backfills continue in the background; `proofjoin status` shows their progress.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			schemaJSON, err := readInput(command, arguments[0])
			if err != nil {
				return err
			}
			key, err := proofjoin.LoadKey(write.keyPath)
			if err != nil {
				return err
			}
			return write.runSession(func(_ *proofjoin.Client, session *proofjoin.Session) error {
				if err := printSchemaPlan(command, session, schemaJSON); err != nil || isDryRun {
					return err
				}
				if err := write.sendWrite(command, session, key, proofjoin.SetSchema(schemaJSON)); err != nil || !shouldWait {
					return err
				}
				return session.WaitForSchemaChange(command.Context())
			})
		},
	}
	write.register(command)
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "check the change and list its tasks, without applying it")
	command.Flags().BoolVar(&shouldWait, "wait", false, "return when all tasks are finished, and fail if an index did not become unique")
	command.MarkFlagsMutuallyExclusive("dry-run", "wait")
	return command
}

// printSchemaPlan lists the tasks of a change on standard error, or returns why the cluster would reject it.
func printSchemaPlan(command *cobra.Command, session *proofjoin.Session, schemaJSON []byte) error {
	plan, err := session.PlanSchemaChange(command.Context(), schemaJSON)
	if err != nil {
		return err
	}
	current, err := fetchSchema(command, session)
	if err != nil {
		return err
	}
	proposed, err := schema.Parse(schemaJSON)
	if err == nil {
		err = state.CheckDeletionWork(current, proposed)
	}
	if err != nil {
		return err
	}
	for _, task := range plan.Tasks {
		command.PrintErrln("task:", task)
	}
	return nil
}

func fetchSchema(command *cobra.Command, session *proofjoin.Session) (*schema.Schema, error) {
	schemaJSON, err := session.FetchSchema(command.Context())
	if err != nil {
		return nil, err
	}
	return schema.Parse(schemaJSON)
}
