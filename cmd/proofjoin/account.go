package main

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/terminal"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// accountChange describes a command that changes the account named by its first argument.
type accountChange struct {
	name, operands, summary string
	checkArguments          cobra.PositionalArgs
	build                   func(owner string, operands []string) (proofjoin.Operation, error)
}

func newAccountCommand() *cobra.Command {
	group := newCommandGroup("account", "Create and delete accounts, and manage their keys, roles and limits",
		newAccountCreateCommand(), newAccountRolesCommand(), newAccountDeleteCommand(), newAccountKeygenCommand(), newAccountShowCommand())
	for _, change := range []accountChange{
		{"add-key", "PUBLIC_KEY...", "Let more keys sign for an account", cobra.MinimumNArgs(2), withPublicKeys(proofjoin.AddKeys)},
		{"revoke-key", "PUBLIC_KEY...", "Remove keys from an account", cobra.MinimumNArgs(2), withPublicKeys(proofjoin.RevokeKeys)},
		{"replace-keys", "PUBLIC_KEY...", "Replace all keys of an account, to rotate them or to recover it", cobra.MinimumNArgs(2), withPublicKeys(proofjoin.ReplaceKeys)},
		{"set-recovery-key", "[PUBLIC_KEY]", "Set or remove the key that can only replace an account's keys", cobra.RangeArgs(1, 2), withPublicKeys(buildRecoveryKeyChange)},
		{"set-limit", "OPERATIONS_PER_MINUTE", "Limit the writes of an account; 0 removes the limit", cobra.ExactArgs(2), buildLimitChange},
		{"suspend", "", "Reject every write of an account", cobra.ExactArgs(1), withSuspension(true)},
		{"reinstate", "", "End the suspension of an account", cobra.ExactArgs(1), withSuspension(false)},
	} {
		group.AddCommand(change.newCommand())
	}
	return group
}

func (c accountChange) newCommand() *cobra.Command {
	var write writeFlags
	command := &cobra.Command{
		Use:   c.name + " --cluster FILE --key FILE OWNER " + c.operands,
		Short: c.summary,
		Args:  c.checkArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			return write.runWrite(command, func(*proofjoin.Session) (proofjoin.Operation, error) { return c.build(arguments[0], arguments[1:]) })
		},
	}
	write.register(command)
	return command
}

func parsePublicKeys(texts []string) ([]proofjoin.PublicKey, error) {
	keys := make([]proofjoin.PublicKey, len(texts))
	for index, text := range texts {
		if err := keys[index].UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

func withPublicKeys(build func(string, ...proofjoin.PublicKey) proofjoin.Operation) func(string, []string) (proofjoin.Operation, error) {
	return func(owner string, operands []string) (proofjoin.Operation, error) {
		keys, err := parsePublicKeys(operands)
		return build(owner, keys...), err
	}
}

func withSuspension(isSuspended bool) func(string, []string) (proofjoin.Operation, error) {
	return func(owner string, _ []string) (proofjoin.Operation, error) {
		return proofjoin.SetSuspended(owner, isSuspended), nil
	}
}

func buildRecoveryKeyChange(owner string, keys ...proofjoin.PublicKey) proofjoin.Operation {
	if len(keys) == 0 {
		return proofjoin.SetRecoveryKey(owner, nil)
	}
	return proofjoin.SetRecoveryKey(owner, &keys[0])
}

func buildLimitChange(owner string, operands []string) (proofjoin.Operation, error) {
	limit, err := strconv.ParseUint(operands[0], 10, 31)
	if err != nil {
		return proofjoin.Operation{}, fmt.Errorf("the limit is %q, expected a number of operations per minute", operands[0])
	}
	return proofjoin.SetWriteLimit(owner, int(limit)), nil
}

func newAccountCreateCommand() *cobra.Command {
	var write writeFlags
	var outputPath string
	var publicKeys, roles []string
	command := &cobra.Command{
		Use:     "create --cluster FILE --key FILE OWNER (--out FILE | --public-key KEY)",
		Short:   "Create an account, as an admin or a registrar",
		Example: "  proofjoin account create --cluster c/cluster.json --key c/admin.key alice --out alice.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return write.runWrite(command, func(session *proofjoin.Session) (proofjoin.Operation, error) {
				keys, err := parsePublicKeys(publicKeys)
				if err == nil {
					err = checkRoles(command, session, roles)
				}
				if err == nil && outputPath != "" {
					var key *proofjoin.Key
					if key, err = loadOrCreateKey(outputPath, arguments[0]); err == nil {
						keys = append(keys, key.PublicKey())
					}
				}
				return proofjoin.CreateAccount(proofjoin.Account{Owner: arguments[0], Keys: keys, Roles: roles}), err
			})
		},
	}
	write.register(command)
	command.Flags().StringVar(&outputPath, "out", "", "key file of the new account, which is generated unless it exists")
	command.Flags().StringSliceVar(&publicKeys, "public-key", nil, "public key that the account's user generated")
	command.Flags().StringSliceVar(&roles, "role", nil, "role of the account, such as moderator, registrar or admin")
	command.MarkFlagsOneRequired("out", "public-key")
	return command
}

func newAccountDeleteCommand() *cobra.Command {
	var write writeFlags
	command := &cobra.Command{
		Use:   "delete --cluster FILE --key FILE OWNER",
		Short: "Delete an account with all its documents, and wait until that is done",
		Long: "Delete an account with all its documents, and wait until that is proven done. The name can never be used again.\n" +
			"The key is that of an admin, the account's recovery key, or its own key if it has no recovery key.\n" +
			"The cluster continues after an interrupt, and the same command waits again.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := proofjoin.LoadKey(write.keyPath)
			if err != nil {
				return err
			}
			return write.runSession(func(_ *proofjoin.Client, session *proofjoin.Session) error {
				defer terminal.ScheduleDeletionNotice(func(message string) { command.PrintErrln(message) }).Stop()
				height, err := session.DeleteAccount(command.Context(), key, arguments[0])
				if err != nil {
					return err
				}
				if write.isJSON {
					return printJSON(command, map[string]uint64{"height": height}, true)
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "account %q and all its documents are proven deleted at height %d\n", arguments[0], height)
				return err
			})
		},
	}
	write.register(command)
	return command
}

// loadOrCreateKey saves a new key before the account exists, so that no account can lose its key,
// and reuses it when the command is repeated.
func loadOrCreateKey(path, owner string) (*proofjoin.Key, error) {
	key, err := proofjoin.LoadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		key = proofjoin.GenerateKey(owner)
		return key, key.Save(path)
	}
	if err == nil && key.Account != owner {
		err = fmt.Errorf("%s is a key of account %q, expected %q", path, key.Account, owner)
	}
	return key, err
}

func newAccountKeygenCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "keygen OWNER --out FILE",
		Short: "Write a new key file and print its public key, without contacting a cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key := proofjoin.GenerateKey(arguments[0])
			if err := key.Save(outputPath); err != nil {
				return err
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), key.PublicKey())
			return err
		},
	}
	command.Flags().StringVar(&outputPath, "out", "", "the new key file")
	requireFlags(command, "out")
	return command
}

func newAccountShowCommand() *cobra.Command {
	var read readFlags
	command := &cobra.Command{
		Use:   "show --cluster FILE OWNER",
		Short: "Print a verified account as JSON",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return read.runQuerier(func(querier proofjoin.Querier) error {
				result, err := querier.Query(command.Context(), proofjoin.From(schema.AccountsName).Where("owner", proofjoin.Equal, arguments[0]).Build())
				if err != nil {
					return err
				}
				if result.Page().Len() == 0 {
					return fmt.Errorf("account %q is proven absent at height %d", arguments[0], result.Height)
				}
				return printJSON(command, result.Page().At(0).Fields(), false)
			})
		},
	}
	read.register(command)
	return command
}
