package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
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
		Short: "Print the verified schema, with its revision",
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

// printExpiries names each expiry of a valid schema file, because one deletes stored documents without a task.
func printExpiries(command *cobra.Command, schemaJSON []byte) {
	if proposed, err := schema.Parse(schemaJSON); err == nil {
		for _, index := range proposed.ListExpiryIndexes() {
			command.PrintErrf("expiry: each document of %s, stored ones too, is deleted %v after its %s\n", index.Collection.Name, *index.ExpireAfter, index.Columns[0].Field.Name)
		}
	}
}

func newSchemaSetCommand() *cobra.Command {
	var write writeFlags
	var isDryRun, shouldWait bool
	var revision string
	command := &cobra.Command{
		Use:   "set --cluster FILE --key FILE SCHEMA_FILE",
		Short: "Change the schema of a running cluster",
		Long: "Change the schema of a running cluster. The file must have the current revision, as `proofjoin schema show` prints it, " +
			"unless it changes nothing. Backfills continue in the background; `proofjoin status` shows their progress.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			schemaJSON, err := readInput(command, arguments[0])
			if err == nil && command.Flags().Changed("revision") {
				schemaJSON, err = proofjoin.WithRevision(schemaJSON, revision)
			}
			if err != nil {
				return err
			}
			key, err := proofjoin.LoadKey(write.keyPath)
			if err != nil {
				return err
			}
			return write.runSession(func(_ *proofjoin.Client, session *proofjoin.Session) error {
				plan, err := planSchemaChange(command, session, schemaJSON)
				if err != nil {
					return err
				}
				for _, task := range plan.Tasks {
					command.PrintErrln("task:", task)
				}
				printExpiries(command, schemaJSON)
				if isDryRun {
					return nil
				}
				if err := write.sendWrite(command, session, key, proofjoin.SetSchema(schemaJSON)); err != nil || !shouldWait {
					return err
				}
				return session.WaitForSchemaChangeSince(command.Context(), plan.Revision)
			})
		},
	}
	write.register(command)
	command.Flags().StringVar(&revision, "revision", "", "the `revision` that the file was edited from (default: the file's key \"revision\")")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "check the change and list its tasks, without applying it")
	command.Flags().BoolVar(&shouldWait, "wait", false, "return when all tasks are finished, and fail if an index did not become unique")
	command.MarkFlagsMutuallyExclusive("dry-run", "wait")
	return command
}

// planSchemaChange returns the plan of a change, or why the cluster would reject it.
func planSchemaChange(command *cobra.Command, session *proofjoin.Session, schemaJSON []byte) (proofjoin.SchemaChange, error) {
	plan, err := session.PlanSchemaChange(command.Context(), schemaJSON)
	if errors.Is(err, catalog.ErrMissingRevision) || errors.Is(err, catalog.ErrOutdatedRevision) {
		return plan, fmt.Errorf("%w; if the file has every change that `proofjoin schema show` prints, pass that revision as --revision", err)
	} else if err != nil {
		return plan, err
	}
	current, err := fetchSchema(command, session)
	if err != nil {
		return plan, err
	}
	proposed, err := schema.Parse(schemaJSON)
	if err != nil {
		return plan, err
	}
	return plan, state.CheckDeletionWork(current, proposed)
}

func fetchSchema(command *cobra.Command, session *proofjoin.Session) (*schema.Schema, error) {
	schemaJSON, err := session.FetchSchema(command.Context())
	if err != nil {
		return nil, err
	}
	return schema.Parse(schemaJSON)
}
