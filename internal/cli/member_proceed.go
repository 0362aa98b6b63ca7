package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
)

const waiverRisk = "Nothing is lost if each remaining node has the data directory with which it last ran.\n" +
	"If one has an old copy, such as a restored disk snapshot, acknowledged writes that only it and the dead machines had are lost.\n" +
	"In that case, the dead machines and any non-voter that is down must not return with their data."

func newProceedWithoutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "proceed-without ADDRESS...",
		Short:   "After a power loss, let the intact majority serve without dead machines",
		Long:    "Lets a majority of the voters stop waiting for the dead or empty members with these peer or SQL addresses.\n" + waiverRisk,
		Example: "  transload member proceed-without db5:4000 --cluster db1:4000 --accept-risk",
		Args:    cobra.MinimumNArgs(1),
	}
	isConfirmed := command.Flags().Bool("accept-risk", false, "confirm that no remaining data directory is an old copy; without it the command only checks")
	return newRemoteCommand(command, func(ctx context.Context, session *remote) error {
		results, err := session.client.ProceedWithout(ctx, consensus.WaiverRequest{Addresses: session.arguments, IsConfirmed: *isConfirmed})
		if err != nil {
			return err
		}
		if err := printResult(session, results, printWaiverResults); err != nil {
			return err
		}
		if fmt.Fprintln(session.progressOutput, waiverRisk); !*isConfirmed {
			return errors.New("nothing was changed; to proceed, pass --accept-risk")
		}
		var delay time.Duration
		for _, result := range results {
			delay = max(delay, time.Duration(result.DelaySeconds*float64(time.Second)))
		}
		if delay > 0 {
			fmt.Fprintf(session.progressOutput, "The nodes proceed within %s, when no earlier copy of their data directories can vote.\n", delay.Round(time.Second))
		}
		if err := poll.Sleep(ctx, delay); err != nil {
			return err
		}
		status, err := session.client.WaitForLeader(ctx)
		if err == nil {
			fmt.Fprintf(session.progressOutput, "%s leads. Replace any dead machines, or remove them with `transload member remove`.\n", status.Leader)
		}
		return err
	})
}

func printWaiverResults(output io.Writer, results []consensus.WaiverResult) {
	table := newTableWriter(output)
	defer table.Flush()
	fmt.Fprintln(table, "REMAINING VOTER\tLOG TERM\tLOG INDEX")
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%d\t%d\n", result.SQLAddress, result.LastLogTerm, result.LastLogIndex)
	}
}

func printAwaitedMembers(output io.Writer, members []consensus.AwaitedMember) {
	if len(members) == 0 {
		return
	}
	fmt.Fprintln(output, "\nIt awaits these members, because they may have the only current copy of an acknowledged write:")
	command := "transload member proceed-without"
	for _, member := range members {
		fmt.Fprintf(output, "  %s: %s\n", member.PeerAddress, member.Error)
		command += " " + member.PeerAddress
	}
	fmt.Fprintf(output, "Start them. If they are dead and a majority of the voters is intact, run `%s`.\n", command)
}
