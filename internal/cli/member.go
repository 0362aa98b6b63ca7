package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/node/admin"
)

func newMemberCommand() *cobra.Command {
	return newGroupCommand("member", "List and change the members of a cluster",
		newRemoteCommand(&cobra.Command{Use: "list", Short: "List the members"}, listMembers),
		newRemoteCommand(&cobra.Command{Use: "check", Short: "Have every member hash its data at one log index, and compare the hashes"}, checkReplicas),
		newMemberAddCommand(),
		newPreferZonesCommand(),
		newProceedWithoutCommand(),
		newMemberChangeCommand(removeMember, &cobra.Command{
			Use:     "remove ADDRESS",
			Short:   "Remove the member with a peer or SQL address",
			Example: "  transload member remove db5:4000 --cluster db1:4000",
			Args:    cobra.ExactArgs(1),
		}),
		newMemberChangeCommand(admin.TransferLeadership.Call, &cobra.Command{
			Use:   "transfer-leader [ADDRESS]",
			Short: "Move leadership to a member, by default the most current one",
			Args:  cobra.MaximumNArgs(1),
		}),
	)
}

func newMemberAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add PEER_ADDRESS",
		Short:   "Admit an empty node, which by default votes once it has caught up",
		Example: "  transload member add db6:4010 --cluster db1:4000",
		Args:    cobra.ExactArgs(1),
	}
	isNonVoter := command.Flags().Bool("non-voter", false, "add a replica that serves clients, and never votes or leads")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		if err := rejectSQLAddress(ctx, session, session.arguments[0]); err != nil {
			return err
		}
		if *isNonVoter {
			return changeMember(ctx, session, admin.AddNonVoter.Call)
		}
		return changeMember(ctx, session, admin.AddMember.Call)
	})
}

// rejectSQLAddress fails if a node serves SQL at address, which would become a member that is never reachable.
// It probes only a port on which a member serves SQL, because a peer port would not respond before the timeout.
func rejectSQLAddress(ctx context.Context, session *remote, address string) error {
	status, err := session.client.WaitForLeader(ctx)
	_, port, _ := net.SplitHostPort(address)
	if err != nil || !slices.ContainsFunc(status.Nodes, func(member consensus.MemberStatus) bool { return strings.HasSuffix(member.SQLAddress, ":"+port) }) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	endpoint := session.endpoints[0]
	endpoint.Address = address
	if _, err := admin.GetStatus.CallNode(ctx, endpoint, admin.Empty{}); err == nil {
		return fmt.Errorf("%s is the SQL address of a node; pass its peer address, which is its --peer-advertise or --peer-listen", address)
	}
	return nil
}

func newPreferZonesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "prefer-zones [ZONE...]",
		Short:   "Keep the leader in the first of these zones that has a healthy voter",
		Example: "  transload member prefer-zones east-1 east-2 --cluster db1:4000",
		Args:    cobra.ArbitraryArgs,
	}
	clearsPreference := command.Flags().Bool("none", false, "remove the preference")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		if *clearsPreference == (len(session.arguments) > 0) {
			return errors.New("pass either zones or --none")
		}
		if _, err := admin.SetPreferredZones.Call(ctx, session.client, session.arguments); err != nil {
			return err
		}
		return showStatus(ctx, session)
	})
}

type memberChange func(context.Context, *admin.Client, admin.MemberRequest) (admin.Empty, error)

// removeMember first takes leadership from the member, which would otherwise exit before it has answered.
func removeMember(ctx context.Context, client *admin.Client, request admin.MemberRequest) (admin.Empty, error) {
	status, err := client.WaitForLeader(ctx)
	if err == nil && len(status.Nodes) > 1 && slices.ContainsFunc(status.Nodes, func(member consensus.MemberStatus) bool {
		return member.SQLAddress == status.Leader && (request.Address == member.SQLAddress || request.Address == member.PeerAddress)
	}) {
		_, err = admin.TransferLeadership.Call(ctx, client, admin.MemberRequest{})
	}
	if err != nil {
		return admin.Empty{}, err
	}
	return admin.RemoveMember.Call(ctx, client, request)
}

func newMemberChangeCommand(change memberChange, command *cobra.Command) *cobra.Command {
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error { return changeMember(ctx, session, change) })
}

func changeMember(ctx context.Context, session *remote, change memberChange) error {
	var request admin.MemberRequest
	if len(session.arguments) > 0 {
		request.Address = session.arguments[0]
	}
	if _, err := change(ctx, session.client, request); err != nil {
		return err
	}
	if _, err := session.client.WaitForLeader(ctx); err != nil {
		return err
	}
	return listMembers(ctx, session)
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
