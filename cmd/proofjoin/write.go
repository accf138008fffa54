package main

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
)

// writeFlags are the flags of the commands that send one signed write.
type writeFlags struct {
	clientFlags
	keyPath string
	isJSON  bool
}

func (f *writeFlags) register(command *cobra.Command) {
	f.registerWithSession(command)
	command.Flags().StringVar(&f.keyPath, "key", "", "key file of the account that signs")
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the receipt as JSON")
	requireFlags(command, "key")
}

// runWrite calls sendWrite with the operation that build returns.
func (f *writeFlags) runWrite(command *cobra.Command, build func(*proofjoin.Session) (proofjoin.Operation, error)) error {
	key, err := proofjoin.LoadKey(f.keyPath)
	if err != nil {
		return err
	}
	return f.runSession(func(_ *proofjoin.Client, session *proofjoin.Session) error {
		operation, err := build(session)
		if err != nil {
			return err
		}
		return f.sendWrite(command, session, key, operation)
	})
}

// sendWrite signs operation and prints its receipt. After a timeout it waits for the final outcome.
func (f *writeFlags) sendWrite(command *cobra.Command, session *proofjoin.Session, key *proofjoin.Key, operation proofjoin.Operation) error {
	receipt, err := session.Write(command.Context(), key, operation)
	var unknown *proofjoin.UnknownOutcomeError
	if errors.As(err, &unknown) {
		command.PrintErrf("%v\nwaiting for the final outcome; `proofjoin resolve` also finds it by that id\n", err)
		receipt, err = session.Resolve(command.Context(), unknown.ID)
	}
	if err != nil {
		return err
	}
	return printReceipt(command, receipt, f.isJSON)
}

func printReceipt(command *cobra.Command, receipt proofjoin.Receipt, isJSON bool) error {
	if isJSON {
		return printJSON(command, receipt, true)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "applied at height %d, with a verified receipt\n", receipt.Height)
	return err
}

const documentSyntax = "The fields are FIELD=VALUE arguments, one JSON object, or - for a JSON object on standard input."

func newPutCommand() *cobra.Command {
	var write writeFlags
	var ifAbsent, ifPresent bool
	command := &cobra.Command{
		Use:     "put --cluster FILE --key FILE COLLECTION FIELD=VALUE...",
		Short:   "Create or replace a whole document",
		Long:    "Create or replace a whole document; `update` keeps the fields that it is not given. " + documentSyntax,
		Example: "  proofjoin put --cluster c/cluster.json --key alice.key posts id=p1 owner=alice topic=go text=hello",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return write.runWrite(command, func(session *proofjoin.Session) (proofjoin.Operation, error) {
				fields, err := parseFields(command, session, arguments[0], arguments[1:])
				operation := proofjoin.Put(arguments[0], fields)
				if ifAbsent {
					operation = operation.IfAbsent()
				} else if ifPresent {
					operation = operation.IfPresent()
				}
				return operation, err
			})
		},
	}
	write.register(command)
	command.Flags().BoolVar(&ifAbsent, "if-absent", false, "fail if the document exists")
	command.Flags().BoolVar(&ifPresent, "if-present", false, "fail unless the document exists")
	command.MarkFlagsMutuallyExclusive("if-absent", "if-present")
	return command
}

func newUpdateCommand() *cobra.Command {
	var write writeFlags
	var removed []string
	var isUpsert bool
	command := &cobra.Command{
		Use:   "update --cluster FILE --key FILE COLLECTION FIELD=VALUE...",
		Short: "Change some fields of a document, and keep the others",
		Long: "Change some fields of a document, and keep the others. " + documentSyntax +
			"\nThey include the primary key. A null in JSON removes an optional field, as --remove does.",
		Example: "  proofjoin update --cluster c/cluster.json --key alice.key posts id=p1 text=edited --remove quote",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return write.runWrite(command, func(session *proofjoin.Session) (proofjoin.Operation, error) {
				fields, err := parseFields(command, session, arguments[0], arguments[1:])
				if err != nil {
					return proofjoin.Operation{}, err
				}
				for _, name := range removed {
					if fields[name] != nil {
						return proofjoin.Operation{}, fmt.Errorf("field %q is both set and in --remove", name)
					}
					fields[name] = nil
				}
				if isUpsert {
					return proofjoin.Upsert(arguments[0], fields), nil
				}
				return proofjoin.Update(arguments[0], fields), nil
			})
		},
	}
	write.register(command)
	command.Flags().StringSliceVar(&removed, "remove", nil, "optional `fields` to remove")
	command.Flags().BoolVar(&isUpsert, "upsert", false, "create the document if it does not exist")
	return command
}

func newIncrementCommand() *cobra.Command {
	var write writeFlags
	var ifPresent bool
	command := &cobra.Command{
		Use:   "increment --cluster FILE --key FILE COLLECTION FIELD=VALUE...",
		Short: "Add to some int fields of a document",
		Long: "Add to some int fields of a document, and create it if it does not exist. " + documentSyntax +
			"\nThey are the primary key, and the integers to add, which may be negative.",
		Example: "  proofjoin increment --cluster c/cluster.json --key admin.key views post=p1 total=1",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return write.runWrite(command, func(session *proofjoin.Session) (proofjoin.Operation, error) {
				fields, err := parseFields(command, session, arguments[0], arguments[1:])
				operation := proofjoin.Increment(arguments[0], fields)
				if ifPresent {
					operation = operation.IfPresent()
				}
				return operation, err
			})
		},
	}
	write.register(command)
	command.Flags().BoolVar(&ifPresent, "if-present", false, "fail unless the document exists")
	return command
}

func newDeleteCommand() *cobra.Command {
	var write writeFlags
	var ifPresent, isTakedown bool
	command := &cobra.Command{
		Use:     "delete --cluster FILE --key FILE COLLECTION FIELD=VALUE...",
		Short:   "Delete a document by its primary key",
		Long:    "Delete a document by its primary key. " + documentSyntax,
		Example: "  proofjoin delete --cluster c/cluster.json --key alice.key likes owner=alice post=p1",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return write.runWrite(command, func(session *proofjoin.Session) (proofjoin.Operation, error) {
				fields, err := parseFields(command, session, arguments[0], arguments[1:])
				operation := proofjoin.Delete(arguments[0], fields)
				if isTakedown {
					operation = proofjoin.Takedown(arguments[0], fields)
				}
				if ifPresent {
					operation = operation.IfPresent()
				}
				return operation, err
			})
		},
	}
	write.register(command)
	command.Flags().BoolVar(&ifPresent, "if-present", false, "fail unless the document exists")
	command.Flags().BoolVar(&isTakedown, "takedown", false, "delete permanently, as a moderator: the key can never be written again")
	return command
}

// parseFields reads a document in one of the forms of documentSyntax.
func parseFields(command *cobra.Command, session *proofjoin.Session, collectionName string, arguments []string) (proofjoin.Fields, error) {
	current, err := fetchSchema(command, session)
	if err != nil {
		return nil, err
	}
	collection, err := current.FindCollection(collectionName)
	if err != nil {
		return nil, err
	}
	object := []byte(arguments[0])
	if len(arguments) > 1 || arguments[0] != "-" && !isJSONObject(arguments[0]) {
		return jsonl.ParseAssignments(collection, arguments)
	}
	if arguments[0] == "-" {
		if object, err = readInput(command, "-"); err != nil {
			return nil, err
		}
	}
	values, err := jsonl.ParseObject(bytes.TrimPrefix(object, []byte("\ufeff")))
	if err != nil {
		return nil, err
	}
	return jsonl.DecodeFields(collection, values)
}

func newResolveCommand() *cobra.Command {
	var client clientFlags
	var isJSON bool
	command := &cobra.Command{
		Use:   "resolve --cluster FILE WRITE_ID",
		Short: "Print the final outcome of a write that timed out",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var id proofjoin.WriteID
			if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
				return err
			}
			return client.runSession(func(_ *proofjoin.Client, session *proofjoin.Session) error {
				receipt, err := session.Resolve(command.Context(), id)
				if err != nil {
					return err
				}
				return printReceipt(command, receipt, isJSON)
			})
		},
	}
	client.registerWithSession(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the receipt as JSON")
	return command
}
