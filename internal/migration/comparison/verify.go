package comparison

import (
	"bytes"
	"context"
	"strconv"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// Verify compares the cluster with the source in full, while both keep running. A difference
// blocks cutover and rollback until a later call finds none.
func (c *Comparer) Verify(ctx context.Context, request VerifyRequest) (result *verify.Report, _ error) {
	initial := c.store.Machine.State()
	current, err := state.Read(initial)
	if err != nil {
		return nil, err
	}
	if current.Phase != state.PhaseCompleted || current.Reverse == nil {
		if err := state.CheckStreamIsRunning("verify", &current); err != nil {
			return nil, err
		}
		if err := c.config.WaitForRecopy(ctx, current); err != nil {
			return nil, err
		}
	}
	c.verificationCount.Add(1)
	defer c.verificationCount.Add(-1)
	position, err := c.readPosition()
	if err != nil {
		return nil, err
	}
	progress := readVerifyProgress(initial, request, position)
	if result, err = c.runResumableVerification(ctx, current, &progress); err != nil {
		return nil, err
	}
	c.requestSaves(current, result)
	defer c.config.WaitForSaves(ctx)
	if err := c.resolveInconclusiveObjects(ctx, current, result); err != nil {
		return nil, err
	}
	if current.Reverse == nil {
		result.RecopyCommand = c.config.FormatRecopyCommand(result.DifferingTables)
	}
	return result, c.recordVerification(progress.InitialResult, position, result)
}

// recordVerification records the report of a verification at whose start verifyRecordName was initialResult.
func (c *Comparer) recordVerification(initialResult []byte, position comparisonstate.Position, report *verify.Report) error {
	return c.store.CommitWrites(nil, func(current state.Record, transaction *logentry.Transaction) error {
		applied := c.store.Machine.State()
		if current.Phase == state.PhaseNone || current.Phase == state.PhaseLoading {
			return state.ErrNoChange // The compared data has been discarded.
		}
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: verifyProgressRecordName})
		var results []comparisonstate.Result
		for _, result := range report.Tables {
			// Only a freeze can compare a table without snapshots.
			if table := applied.Catalog.TableByID(result.ID); result.DifferenceCount == 0 && table != nil && (table.HasTransactionalEngine() || current.SourceIsCluster) {
				results = append(results, comparisonstate.Result{TableID: table.ID, AreRowsEqual: true})
			}
		}
		transaction.Records = append(transaction.Records, comparisonstate.RecordResults(position, results...))
		transaction.Records = append(transaction.Records, txn.MarkDifferingObjects(applied, report.DifferingObjects)...)
		differences := report.ListDifferences()
		if current.Reverse != nil { // Before a cutover, such an object gets the source's definition instead.
			for _, blocker := range report.RollbackBlockers {
				differences = append(differences, blocker+" (define it again on the cluster, or drop it)")
			}
		}
		if len(differences) > 0 {
			for _, name := range report.UnreadableTables {
				if table := applied.Catalog.Table(name.Database, name.Name); table != nil {
					transaction.Records = append(transaction.Records, restrictDifferingTable(table))
				}
			}
			result := verification{
				AppliedIndex: strconv.FormatUint(applied.AppliedIndex, 10), Differences: differences,
				Tables: report.DifferingTables, HasDifferingRoutine: report.HasDifferingRoutine,
			}
			latest, err := readVerification(applied)
			if err != nil {
				return err
			}
			// A concurrent verification may have read a table later than this one.
			if !bytes.Equal(applied.Record(verifyRecordName), initialResult) {
				result = result.addFindings(latest)
			}
			transaction.Records = append(transaction.Records, result.encode())
			return nil
		}
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: checkProgressRecordName})
		// A difference that was recorded in the meantime may be newer than the report.
		if bytes.Equal(applied.Record(verifyRecordName), initialResult) {
			transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: verifyRecordName})
			results = nil
			for _, table := range comparisonstate.ListRestrictedTables(applied) {
				results = append(results, comparisonstate.Result{TableID: table.ID, EndsRestriction: true})
			}
			transaction.Records = append(transaction.Records, comparisonstate.RecordResults(position, results...))
		}
		summary, err := summarizeChecks(applied, &current)
		for _, table := range summary.differingTables {
			transaction.Records = append(transaction.Records, comparisonstate.RequestComparison(table, comparisonstate.Request{Reason: "an earlier difference"}))
		}
		return err
	})
}

func (c *Comparer) newVerifyOptions(current state.Record) verify.Options {
	options := verify.Options{Source: current.Source, Selection: current.Selection, Throttle: c.config.Throttle, ViewAt: c.config.OpenViewAt, Evaluator: c.config.Evaluator}
	options.MayLackEvents, options.ReadFreeBytes, options.Members, options.Feed = !current.HasEvents, c.config.ReadFreeBytes, c.config.Members, &c.Feed
	if current.Reverse == nil {
		options.IdentifyServer = func(ctx context.Context, conn *source.Conn) error {
			return c.config.IdentifySource(ctx, conn, current.Source.Address)
		}
	} else {
		options.IsReverse, options.ViewAt, options.Feed = true, c.config.OpenReverseViewAt, nil
		// current may precede the start of the reverse stream, which sets IsUnlogged.
		if latest, _ := c.store.Read(); latest.Reverse != nil && latest.Reverse.IsUnlogged {
			options.Followed = c.store.Machine
		}
	}
	return options
}

// openFrozenView is verify.Options.ViewAt while neither side commits.
func (c *Comparer) openFrozenView(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	if _, err := openSnapshot(ctx); err != nil {
		return nil, err
	}
	return c.store.Machine.View(), nil
}
