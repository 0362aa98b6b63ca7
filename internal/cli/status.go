package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/node/admin"
)

func newStatusCommand() *cobra.Command {
	return newRemoteCommand(&cobra.Command{
		Use:     "status",
		Short:   "Show the nodes and the migration",
		Example: "  transload status --cluster 127.0.0.1:4000 --json",
	}, showStatus)
}

func showStatus(ctx context.Context, session *remote) error {
	status, err := session.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	return printResult(session, status, printStatus)
}

func printStatus(output io.Writer, status admin.Status) {
	reporter := status.Reporter
	if status.Leader == "" {
		fmt.Fprintf(output, "No leader. This is the view of %s, which is %s.\n", reporter.SQLAddress, reporter.Role)
		fmt.Fprintf(output, "Its last log entry has term %d and index %d.\n", reporter.LastLogTerm, reporter.LastLogIndex)
	} else {
		fmt.Fprintf(output, "Leader %s, term %d, %s of data.\n", status.Leader, reporter.Term, progress.FormatBytes(reporter.DataBytes))
	}
	if reporter.IsCorrupt {
		fmt.Fprintln(output, "It has found corrupt data that is not repaired yet; its log names the file.")
	}
	if reporter.DiskProblem != "" {
		fmt.Fprintln(output, reporter.DiskProblem)
	}
	printAwaitedMembers(output, reporter.AwaitedMembers)
	if reporter.WaitingFor != "" {
		fmt.Fprintln(output, "It is waiting for:", reporter.WaitingFor)
	}
	if len(status.PreferredZones) > 0 {
		fmt.Fprintf(output, "Preferred leader zones: %s.\n", strings.Join(status.PreferredZones, ", "))
	}
	for _, warning := range status.Warnings {
		fmt.Fprintf(output, "Warning: %s.\n", warning)
	}
	printRestrictions(output, status)
	fmt.Fprintln(output)
	if len(reporter.AwaitedMembers) == 0 { // A node that awaits members has no reports, so it would list running ones as unreachable.
		printMembers(output, status.Nodes)
		fmt.Fprintln(output)
	}
	for _, change := range status.SchemaChanges {
		fmt.Fprintf(output, "Schema change of %s: %s\n", change.Table, change.State)
	}
	printMigrationStatus(output, status.Migration)
	if status.Archive != nil {
		fmt.Fprintln(output)
		printArchiveStatus(output, status.Archive)
	}
}

func printRestrictions(output io.Writer, status admin.Status) {
	for _, throttle := range status.Throttles {
		fmt.Fprintf(output, "Throttled %s: %s.\n", throttle.Target, throttle.Cause)
	}
	for _, pin := range status.Pins {
		var size string
		if pin.LimitBytes > 0 {
			size = fmt.Sprintf(", %s of at most %s", progress.FormatBytes(pin.Bytes), progress.FormatBytes(pin.LimitBytes))
		}
		fmt.Fprintf(output, "Pinned %s%s: %s.\n", pin.Resource, size, pin.Cause)
	}
}

func printMembers(output io.Writer, members []consensus.MemberStatus) {
	table := newTableWriter(output)
	defer table.Flush()
	hasZones := slices.ContainsFunc(members, func(member consensus.MemberStatus) bool { return member.Zone != "" })
	printRow := func(cells, zoneCell string) {
		if hasZones {
			cells += "\t" + zoneCell
		}
		fmt.Fprintln(table, cells)
	}
	printRow("SQL ADDRESS\tPEER ADDRESS\tROLE\tLOG INDEX\tAPPLIED INDEX", "ZONE")
	for _, member := range members {
		role := string(member.Role)
		if member.NeverVotes {
			role += " (non-voter)"
		}
		printRow(fmt.Sprintf("%s\t%s\t%s\t%d\t%d", member.SQLAddress, member.PeerAddress, role, member.LastIndex, member.AppliedIndex), member.Zone)
	}
}

func newTableWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}
