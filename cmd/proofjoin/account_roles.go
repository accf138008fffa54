package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

func newAccountRolesCommand() *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:   "set-roles --cluster FILE --key FILE OWNER [ROLE...]",
		Short: "Replace the roles of an account",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWrite(command, func(session *proofjoin.Session) (proofjoin.Operation, error) {
				return proofjoin.SetRoles(arguments[0], arguments[1:]...), checkRoles(command, session, arguments[1:])
			})
		},
	}
	flags.register(command)
	return command
}

// checkRoles refuses a role that grants nothing. A misspelled one would replace the role that was meant.
func checkRoles(command *cobra.Command, session *proofjoin.Session, roles []string) error {
	if len(roles) == 0 {
		return nil
	}
	current, err := fetchSchema(command, session)
	if err != nil {
		return err
	}
	knownRoles := []string{write.RoleAdmin, write.RoleModerator, write.RoleRegistrar}
	for _, collection := range current.Collections {
		knownRoles = slices.Concat(knownRoles, collection.WriteRoles, collection.TakedownRoles)
	}
	slices.Sort(knownRoles)
	for _, role := range roles {
		if !slices.Contains(knownRoles, role) {
			return fmt.Errorf("role is %q, expected a built-in one or one that the schema names: %s", role, strings.Join(slices.Compact(knownRoles), ", "))
		}
	}
	return nil
}
