package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
)

func newMemberCommand() *cobra.Command {
	return newCommandGroup("member", "Add, promote, replace or remove a replica of a running cluster",
		newMemberAddCommand(),
		newMemberRoleCommand("promote", "Make a non-voting replica a voter", "a voter", membership.Voter),
		newMemberReplaceCommand(),
		newMemberRoleCommand("remove", "Remove a replica permanently", "removed", membership.Removed),
	)
}

// addAdminFlags defines the cluster's flags and --key, and returns the function that connects with them.
func addAdminFlags(command *cobra.Command) func() (*cluster.Admin, error) {
	var target clusterFlags
	target.register(command)
	keyPath := command.Flags().String("key", "", "key `file` of an admin")
	requireFlags(command, "key")
	return func() (*cluster.Admin, error) {
		remote, err := target.openRemote()
		if err != nil {
			return nil, err
		}
		key, err := proofjoin.LoadKey(*keyPath)
		if err != nil {
			return nil, err
		}
		return remote.NewAdmin(command.Context(), key)
	}
}

func newMemberAddCommand() *cobra.Command {
	var options cluster.AddOptions
	command := &cobra.Command{Use: "add", Short: "Add a non-voting replica and write its directory", Args: cobra.NoArgs}
	openAdmin := addAdminFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		admin, err := openAdmin()
		if err != nil {
			return err
		}
		member, err := admin.AddMember(command.Context(), options)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Added replica %d at %s as a non-voter. Start it with `proofjoin serve --dir %s`.\n", member.Index, member.Endpoint, options.Directory)
		return nil
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "the new replica's `directory`; keys are generated unless it holds an identity.json")
	flags.StringVar(&options.Host, "host", "", "the new replica's `host` (default: loopback)")
	flags.IntVar(&options.BasePort, "base-port", 0, fmt.Sprintf("first of its three ports (default: %d with --host, else free ports)", cluster.DefaultBasePort))
	addSettingsFlags(command, &options.Settings)
	requireFlags(command, "dir")
	return command
}

func newMemberRoleCommand(name, description, outcome string, role membership.Role) *cobra.Command {
	command := &cobra.Command{Use: name + " INDEX", Short: description, Args: cobra.ExactArgs(1)}
	openAdmin := addAdminFlags(command)
	quorum := command.Flags().Int("quorum", 0, "quorum after the change (default: a majority; required for an odd number of voters, including 1)")
	isForced := addForceFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		index, err := parseReplicaIndex(arguments[0])
		if err != nil {
			return err
		}
		admin, err := openAdmin()
		if err != nil {
			return err
		}
		newQuorum, err := admin.SetRole(command.Context(), index, role, *quorum, *isForced)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Replica %d is %s, and the quorum is %d.\n", index, outcome, newQuorum)
		return nil
	}
	return command
}

func newMemberReplaceCommand() *cobra.Command {
	command := &cobra.Command{Use: "replace OLD_INDEX NEW_INDEX", Short: "Remove a voter and promote a non-voting replica in one step", Args: cobra.ExactArgs(2)}
	openAdmin, isForced := addAdminFlags(command), addForceFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		oldIndex, oldErr := parseReplicaIndex(arguments[0])
		newIndex, newErr := parseReplicaIndex(arguments[1])
		if err := errors.Join(oldErr, newErr); err != nil {
			return err
		}
		admin, err := openAdmin()
		if err != nil {
			return err
		}
		if err := admin.ReplaceVoter(command.Context(), oldIndex, newIndex, *isForced); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Replica %d is a voter, replica %d is removed, and the quorum is %d.\n", newIndex, oldIndex, admin.Current.Quorum)
		return nil
	}
	return command
}

func addForceFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("force", false, "do not check that a quorum of the new voters is serving")
}

func parseReplicaIndex(argument string) (uint32, error) {
	index, err := strconv.ParseUint(argument, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("the replica index is %q, expected a number from `proofjoin status`", argument)
	}
	return uint32(index), nil
}
