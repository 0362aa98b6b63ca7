package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/admin"
)

func newMemberCommand() *cobra.Command {
	return newGroupCommand("member", "List and change the members of a cluster",
		newRemoteCommand(&cobra.Command{Use: "list", Short: "List the members"}, listMembers),
		newRemoteCommand(&cobra.Command{Use: "check", Short: "Have every member hash its data at one log index, and compare the hashes"}, checkReplicas),
		newMemberChangeCommand(admin.AddMember, &cobra.Command{
			Use:     "add PEER_ADDRESS",
			Short:   "Admit an empty node, which votes once it has caught up",
			Example: "  transload member add db6:4010 --cluster db1:4000",
			Args:    cobra.ExactArgs(1),
		}),
		newMemberChangeCommand(admin.RemoveMember, &cobra.Command{
			Use:     "remove ADDRESS",
			Short:   "Remove the member with a peer or SQL address",
			Example: "  transload member remove db5:4000 --cluster db1:4000",
			Args:    cobra.ExactArgs(1),
		}),
		newMemberChangeCommand(admin.TransferLeadership, &cobra.Command{
			Use:   "transfer-leader [ADDRESS]",
			Short: "Move leadership to a member, by default the most current one",
			Args:  cobra.MaximumNArgs(1),
		}),
	)
}

func newMemberChangeCommand(operation admin.Operation[admin.MemberRequest, admin.Empty], command *cobra.Command) *cobra.Command {
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		var request admin.MemberRequest
		if len(session.arguments) > 0 {
			request.Address = session.arguments[0]
		}
		if _, err := operation.Call(ctx, session.client, request); err != nil {
			return err
		}
		if _, err := session.client.WaitForLeader(ctx); err != nil {
			return err
		}
		return listMembers(ctx, session)
	})
}

func listMembers(ctx context.Context, session *remote) error {
	status, err := session.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	return printResult(session, status.Nodes, printMembers)
}

func checkReplicas(ctx context.Context, session *remote) error {
	hashes, err := session.client.CheckReplicas(ctx)
	if hashes == nil {
		return err
	}
	return errors.Join(err, printResult(session, hashes, func(output io.Writer, hashes []admin.ReplicaHash) {
		table := newTableWriter(output)
		defer table.Flush()
		fmt.Fprintln(table, "SQL ADDRESS\tLOG INDEX\tKEYS\tHASH")
		for _, replica := range hashes {
			if replica.Error == "" {
				fmt.Fprintf(table, "%s\t%d\t%d\t%016x\n", replica.Address, replica.Hash.Index, replica.Hash.KeyCount, replica.Hash.Digest)
			}
		}
	}))
}
