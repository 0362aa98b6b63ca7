package migration

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// Verify compares the cluster with the source at one GTID set, while both keep running. A difference
// blocks cutover and rollback until a later call finds none.
func (m *Manager) Verify(ctx context.Context, request VerifyRequest) (result *verify.Report, err error) {
	err = m.runOperation(ctx, func(ctx context.Context, c *leaderController) error {
		initial := c.machine.State()
		current, err := state.Read(initial)
		if err != nil {
			return err
		}
		if current.Phase != PhaseCompleted || current.Reverse == nil {
			if err := state.CheckStreamIsRunning("verify", &current); err != nil {
				return err
			}
			if err := c.waitForRecopy(ctx, current); err != nil {
				return err
			}
		}
		progress := readVerifyProgress(initial, request)
		replica := ""
		if !request.FromSource && shouldVerifyReplica(initial, &current) {
			replica = current.Replica.String()
		} else {
			current.Replica = nil
			c.verificationCount.Add(1)
			defer c.verificationCount.Add(-1)
		}
		if progress.Replica != replica {
			progress.Replica, progress.Comparison = replica, nil
		}
		revisions := listRowsRevisions(c.machine.State(), &current)
		if result, err = c.runResumableVerification(ctx, current, &progress, revisions); err != nil {
			return err
		}
		if err := c.resolveInconclusiveObjects(ctx, current, result); err != nil {
			return err
		}
		result.Replica = replica
		if current.Reverse == nil {
			result.RecopyCommand = m.formatRecopyCommand(result.DifferingTables)
		}
		return c.recordVerification(progress.InitialResult, revisions, result)
	})
	return result, err
}

// recordVerification records the report of a verification at whose start verifyRecordName was initialResult, and the tables had revisions.
func (c *leaderController) recordVerification(initialResult []byte, revisions map[uint32]string, report *verify.Report) error {
	return c.store.CommitWrites(nil, func(current state.Record, transaction *logentry.Transaction) error {
		applied := c.machine.State()
		if current.Phase == PhaseNone || current.Phase == PhaseLoading {
			return state.ErrNoChange // The compared data has been discarded.
		}
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: verifyProgressRecordName})
		if err := recordEqualRows(transaction, applied, revisions, report); err != nil {
			return err
		}
		if report.Replica == "" || len(report.DifferingObjects) > 0 {
			transaction.Records = append(transaction.Records, txn.MarkDifferingObjects(applied, report.DifferingObjects)...)
		}
		if differences := report.ListDifferences(); len(differences) > 0 {
			for _, name := range report.UnreadableTables {
				if table := applied.Catalog.Table(name.Database, name.Name); table != nil {
					transaction.Records = append(transaction.Records, txn.MarkDifferingTable(table, true))
				}
			}
			transaction.Records = append(transaction.Records, checkRecord{
				Revision: strconv.FormatUint(applied.AppliedIndex, 10), Differences: differences,
				Tables: report.DifferingTables, HasDifferingRoutine: report.HasDifferingRoutine,
			}.encode(verifyRecordName))
			return nil
		}
		if report.Replica != "" {
			return nil
		}
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: checkProgressRecordName})
		// A difference that was recorded in the meantime may be newer than the report.
		if bytes.Equal(applied.Record(verifyRecordName), initialResult) {
			transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: verifyRecordName})
			for name := range applied.ScanRecords(txn.DifferingTableRecordPrefix) {
				transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: name})
			}
		}
		summary, err := summarizeChecks(applied, &current)
		for _, table := range summary.differingTables {
			transaction.Records = append(transaction.Records, checkRecord{}.encode(getCheckRecordName(table)))
		}
		return err
	})
}

// recordEqualRows counts the equal tables of report as scanned at revisions. It omits those with a recorded difference,
// which may be newer than the report, and those that only a freeze can compare.
func recordEqualRows(transaction *logentry.Transaction, applied *statemachine.State, revisions map[uint32]string, report *verify.Report) error {
	for _, result := range report.Tables {
		table := applied.Catalog.TableByID(result.ID)
		if report.Replica != "" || result.DifferenceCount > 0 || table == nil || !table.HasTransactionalEngine() {
			continue
		}
		last, err := readCheckRecord(applied, getCheckRecordName(table))
		if err != nil {
			return err
		}
		if revision := revisions[table.ID]; revision != "" && len(last.Differences) == 0 && (!last.IsCopyCompared || !strings.HasPrefix(last.EqualRowsRevision, revision)) {
			last.EqualRowsRevision, last.IsCopyCompared = revision, true
			transaction.Records = append(transaction.Records, last.encode(getCheckRecordName(table)))
		}
	}
	return nil
}

func (c *leaderController) newVerifyOptions(current state.Record) verify.Options {
	options := verify.Options{Source: current.Source, Selection: current.Selection, Throttle: c.throttle, ViewAt: c.openViewAt, Evaluator: c.manager.config.Evaluator}
	options.MayLackEvents = !current.HasEvents
	options.ReadFreeBytes = func() (uint64, error) {
		usage, err := vfs.Default.GetDiskUsage(c.manager.config.DataDirectory)
		return usage.AvailBytes, err
	}
	if current.Reverse != nil {
		options.IsReverse, options.ViewAt = true, c.reverse.OpenViewAt
		// current may precede the start of the reverse stream, which sets IsUnlogged.
		if latest, _ := c.store.Read(); latest.Reverse != nil && latest.Reverse.IsUnlogged {
			options.Followed = c.machine
		}
	}
	return options
}

func (c *leaderController) openViewAt(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	// During a recopy, the load runs the stream.
	follower := c.follower.Load()
	for ; follower == nil && isRecopying(c.machine.State()) && c.checkCopyIsRunning() == nil; follower = c.follower.Load() {
		if err := poll.Sleep(ctx, poll.MinimumRetryDelay); err != nil {
			return nil, err
		}
	}
	if follower == nil {
		return nil, errStreamNotRunning
	}
	view, err := follower.ViewAt(ctx, openSnapshot)
	if err == nil && view.Record(stream.MissingProgramsRecordName) != nil {
		view.Close()
		return nil, fmt.Errorf("stored programs are being copied again: %w", source.ErrRetry)
	}
	return view, err
}

// openFrozenView is verify.Options.ViewAt while neither side commits.
func (c *leaderController) openFrozenView(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	if _, err := openSnapshot(ctx); err != nil {
		return nil, err
	}
	return c.machine.View(), nil
}
