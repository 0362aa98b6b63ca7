package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
)

func printMigrationStatus(output io.Writer, status migration.Status) {
	for _, warning := range status.Warnings {
		fmt.Fprintln(output, warning)
	}
	fields := newTableWriter(output)
	printField := func(name, value string) {
		if value != "" {
			fmt.Fprintf(fields, "%s:\t%s\n", name, value)
		}
	}
	phase := string(status.Phase)
	if status.Paused {
		phase += " (paused)"
	} else if status.Phase == migration.PhaseUnknown {
		phase += " (the leader is still applying its log)"
	}
	printField("Migration", phase)
	printField("Source", status.Source)
	printField("Load from", status.LoadFrom)
	printField("Databases", formatShortList(status.Databases, ", "))
	printField("Excluded tables", formatShortList(status.ExcludedTables, ", "))
	printField("Applied GTID set", status.AppliedGTIDSet)
	if status.MaxBytesPerSecond > 0 {
		printField("Throttle", progress.FormatBytes(status.MaxBytesPerSecond)+"/s")
	}
	if status.MinBytesPerSecond > 0 {
		printField("Minimum rate", progress.FormatBytes(status.MinBytesPerSecond)+"/s")
	}
	if status.SourceThrottle != nil {
		printField("Source reads", describeSourceThrottle(status.SourceThrottle))
	}
	if status.Load != nil {
		printField("Load", progress.FormatBar(status.Load.Fraction)+"  "+progress.DescribeLoad(status.Load))
		printField("Tables", describeTableCounts(status.Load.Tables))
	}
	// During the load the stream connects only between snapshots.
	if status.Stream != nil && (status.Phase == migration.PhaseLoading || status.IsRecopying) {
		printField("Load position", progress.DescribeLoadProgress(status.Stream))
	} else if status.Stream != nil {
		printField("Stream", progress.DescribeStream(status.Stream))
	}
	if status.Stream != nil && len(status.Stream.BlockingConnectionIDs) > 0 {
		printField("Stream waits for", fmt.Sprintf("LOCK TABLES or FLUSH TABLES WITH READ LOCK of connections %v", status.Stream.BlockingConnectionIDs))
	}
	if status.ReverseStream != nil {
		printField("Reverse stream", describeReverseStream(*status.ReverseStream))
		if status.ReverseStream.HasExtraApplierWorkers {
			printField("Old source", "has more applier workers and syncs its binlog less often, in order to keep up; a rollback restores that first")
		}
	}
	if status.Proxy != nil {
		printField("Proxy", fmt.Sprintf("enabled, %d connections on the source and %d on the cluster", status.Proxy.SourceConnectionCount, status.Proxy.ClusterConnectionCount))
		for _, connection := range status.Proxy.Unmovable {
			printField("Cannot move", fmt.Sprintf("connection %d of %s@%s to %s has %s", connection.ConnectionID, connection.User, connection.Host, connection.Node, connection.Cause))
		}
	}
	if report := status.ShadowValidation; report != nil {
		printField("Rehearsal", fmt.Sprintf("%d distinct statements, %d planned, %d compared, %d findings", report.StatementCount, report.PlannedCount, report.ComparedCount, report.FindingCount))
		if report.PendingCount > 0 {
			printField("Rehearsal is behind", fmt.Sprintf("%d statements are queued, so the findings are incomplete", report.PendingCount))
		}
	}
	if status.Cutover != nil {
		printField("Lost at the promotion", status.Cutover.LostGTIDSet)
	}
	printField("Written only on the source", status.SourceOnlyGTIDSet)
	for _, saved := range status.SavedTables {
		format := "%s has the rows of %s from before they could be overwritten"
		if saved.HasOnlyOverwrittenRows {
			format = "%s has the differing rows of %s that the reverse stream has overwritten"
		}
		printField("Saved on the source", fmt.Sprintf(format, saved.SavedName, saved.OriginalName))
	}
	printField("Unchecked tables", formatShortList(status.UncheckedTables, ", "))
	printField("Reasons to check", formatShortList(status.UncheckedReasons, "; "))
	if status.ComparedRows > 0 {
		printField("Compared so far", humanize.Comma(status.ComparedRows)+" rows")
	}
	printField("Differences", formatShortList(status.Differences, "; "))
	for _, table := range truncateList(status.InvalidTables) {
		printField("Invalid table", fmt.Sprintf("%s.%s (%s): %s", table.Database, table.Name, table.State, table.Cause))
	}
	printField("Invalid tables", describeOmittedItems(len(status.InvalidTables)))
	printField("Repair with", status.RecopyCommand)
	printField("Waiting for", status.WaitingFor)
	printField("Retrying after", status.RetryError)
	printField("Last attempt", status.CutoverFailure)
	printField("Stopped", status.Failure)
	_ = fields.Flush()
	if status.ShadowValidation != nil {
		for _, finding := range status.ShadowValidation.Findings {
			fmt.Fprintf(output, "\n%s: %s\n  %s; %d executions, database %q, digest %s\n", finding.Kind, finding.Statement, finding.Detail, finding.ExecutionCount, finding.Database, finding.Digest)
		}
	}
	if status.Load != nil {
		printTableProgress(output, status.Load.Tables)
	}
}

func printCutoverResult(output io.Writer, result migration.CutoverResult) {
	fmt.Fprintf(output, "The cluster accepts writes. Final GTID set of the source: %s\n", result.FinalGTIDSet)
	if result.FreezeSeconds > 0 {
		fmt.Fprintf(output, "Writes were frozen for %.0f ms.\n", 1000*result.FreezeSeconds)
	}
	if result.ReverseStream {
		fmt.Fprintln(output, "The source follows the cluster: `transload migrate rollback` goes back, `transload migrate finish` ends that.")
	}
	for _, note := range result.Notes {
		fmt.Fprintln(output, note)
	}
}

func printPromotionResult(output io.Writer, status migration.Status) {
	printMigrationStatus(output, status)
	if status.Cutover != nil {
		fmt.Fprintln(output, strings.Join(status.Cutover.Notes, "\n"))
	}
}

func printPreflightReport(output io.Writer, report *preflight.Report) {
	if report.SourceVersion != "" && (len(report.Databases) > 0 || report.Err() == nil) {
		fmt.Fprintf(output, "Source %s: %d tables in %s, about %s rows and %s. Estimated time to load and compare: %s.\n", report.SourceVersion,
			report.TableCount, formatShortList(report.Databases, ", "), humanize.Comma(report.EstimatedRows),
			progress.FormatBytes(report.EstimatedBytes), time.Duration(report.EstimatedSeconds+1)*time.Second)
	}
	if report.StatementCount > 0 {
		fmt.Fprintf(output, "Planned %d statements that the source has recorded.\n", report.StatementCount)
	}
	for _, finding := range report.Findings {
		fmt.Fprintln(output, finding)
	}
	if report.Rollback != nil {
		fmt.Fprintln(output, report.Rollback)
	}
	if report.Err() == nil {
		fmt.Fprintln(output, "The migration can start.")
	}
}

func printVerifyReport(output io.Writer, report *verify.Report) {
	fmt.Fprintf(output, "Compared %s rows (%s) of %d tables in %.1f s, at %s.\n", humanize.Comma(report.ComparedRows),
		progress.FormatBytes(report.ComparedBytes), len(report.Tables), report.Seconds, report.GTIDSet)
	if report.SnapshotCount > 1 {
		fmt.Fprintf(output, "The comparison needed %d snapshots, so some key ranges were compared at earlier GTID sets.\n", report.SnapshotCount)
	}
	for _, difference := range report.ListDifferences() {
		fmt.Fprintln(output, difference)
	}
	for _, name := range report.UncomparedTables {
		fmt.Fprintf(output, "%s was not compared, because it is being copied again.\n", name)
	}
	for _, name := range report.ReplacedObjects {
		fmt.Fprintf(output, "%s was copied again, because its text could not be compared.\n", name)
	}
	for _, sentence := range report.InconclusiveObjects {
		fmt.Fprintf(output, "%s; define it again, on the side that accepts writes, with the text of SHOW CREATE on the source.\n", sentence)
	}
	if report.RecopyCommand != "" {
		fmt.Fprintln(output, "To copy those tables again, run:", report.RecopyCommand)
	}
	if report.IsEqual {
		fmt.Fprintln(output, "The cluster equals the source.")
	}
}

// describeReverseStream omits a lag of zero for a stopped stream, because an unreachable source has no measured lag.
func describeReverseStream(status reverse.Status) string {
	if !status.Running && status.LagTransactions == 0 {
		return "running: false. " + status.Error
	}
	return strings.TrimSpace(fmt.Sprintf("running: %t, %d transactions behind. %s", status.Running, status.LagTransactions, status.Error))
}

func describeSourceThrottle(throttle *source.ThrottleStatus) string {
	cause := "limited to %s/s to protect the application"
	if throttle.IsAtMinimumRate {
		cause = "%s/s, near the minimum rate, because the application has no capacity to spare"
	}
	return fmt.Sprintf(cause+" (%.1f times its latency, %.0f%% of its rate); `transload migrate throttle --min-rate` reads faster",
		progress.FormatBytes(int64(throttle.BytesPerSecond)), throttle.LatencyRatio, 100*throttle.RateRatio)
}
