package comparison

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

var errRoundOutdated = errors.New("DDL or a verification has superseded every comparison of rows in this round")

// checkRound is one comparison of the pending tables that isSelected accepts.
type checkRound struct {
	options    verify.Options
	isSelected func(tableCheck) bool
	// endsWhenOutdated ends a scan without a useful result with errRoundOutdated, since a cutover would wait for it.
	endsWhenOutdated bool
	isFrozen         bool
}

// runCheckRound records the results of round, and returns what it has compared.
func (c *Comparer) runCheckRound(ctx context.Context, current state.Record, round checkRound) ([]tableCheck, error) {
	if err := c.checkLock.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer c.checkLock.Release(1)
	initial := c.store.Machine.State()
	summary, err := summarizeChecks(initial, &current)
	checks := slices.DeleteFunc(summary.pending, func(check tableCheck) bool { return !round.isSelected(check) })
	if err != nil || len(checks) == 0 {
		return nil, err
	}
	// A later mark may concern rows that this round has not read.
	initialMarks := map[uint32]string{}
	for _, check := range checks {
		initialMarks[check.table.ID] = txn.ReadDifferenceMark(initial, check.table)
	}
	definitionDifferences, err := c.compareDefinitions(ctx, current, checks)
	if err != nil {
		return nil, err
	}
	// A difference from an outdated definition may only be the later DDL, which must not postpone the scan.
	scanned := slices.DeleteFunc(slices.Clone(checks), func(check tableCheck) bool {
		latest := readLatestCheck(c.store.Machine.State(), check, &current)
		return !check.includesRows || (definitionDifferences[check.table.ID].Differences != nil && (latest.revision == check.revision || latest.rowsRevision != check.rowsRevision))
	})
	rowDifferences, err := c.compareRows(ctx, current, round, scanned)
	if err != nil {
		return nil, err
	}
	var nontransactionalIDs []uint32
	if !round.isFrozen {
		if nontransactionalIDs, err = listNontransactionalTables(ctx, current, scanned, rowDifferences); err != nil {
			return nil, err
		}
		maps.DeleteFunc(rowDifferences, func(id uint32, _ []string) bool { return slices.Contains(nontransactionalIDs, id) })
	}
	return checks, c.store.CommitWrites(nil, func(recorded state.Record, transaction *logentry.Transaction) error {
		if !recorded.HasSecondCopy() {
			return state.ErrSuperseded
		}
		applied := c.store.Machine.State()
		verification, err := readCheckRecord(applied, verifyRecordName)
		if err != nil {
			return err
		}
		transaction.Records = listObsoleteCheckRecords(applied)
		if len(scanned) > 0 {
			transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: checkProgressRecordName})
		}
		for _, check := range checks {
			latest := readLatestCheck(applied, check, &current)
			if latest.table == nil {
				continue
			}
			last, err := readCheckRecord(applied, getCheckRecordName(check.table))
			if err != nil {
				return err
			}
			inRows, isScanned := rowDifferences[check.table.ID]
			areRowsEqual := isScanned && len(inRows) == 0
			result := checkRecord{
				Revision: check.revision, Differences: slices.Concat(definitionDifferences[check.table.ID].Differences, inRows), IsCopyCompared: last.IsCopyCompared || areRowsEqual,
				IsNontransactional: slices.Contains(nontransactionalIDs, check.table.ID),
			}
			if !check.includesRows || areRowsEqual {
				result.EqualRowsRevision = check.rowsRevision
			}
			if len(result.Differences) > 0 && latest.revision == check.revision {
				c.store.Logger.Error("table differs from the source", "table", latest.table.QualifiedName())
				if len(inRows) > 0 || definitionDifferences[check.table.ID].AffectsReads {
					transaction.Records = append(transaction.Records, txn.MarkDifferingTable(check.table, true))
				}
			} else if mark := txn.ReadDifferenceMark(applied, check.table); len(result.Differences) == 0 && mark != "" && mark == initialMarks[check.table.ID] &&
				!verification.Tables.Contains(ddl.GetTableName(check.table)) {
				transaction.Records = append(transaction.Records, txn.MarkDifferingTable(check.table, false))
			}
			transaction.Records = append(transaction.Records, result.encode(getCheckRecordName(check.table)))
		}
		return nil
	})
}

// listNontransactionalTables returns the IDs of the tables whose rowDifferences may be concurrent writes, because their engine on the source has no snapshots.
func listNontransactionalTables(ctx context.Context, current state.Record, scanned []tableCheck, rowDifferences map[uint32][]string) (ids []uint32, err error) {
	differing := slices.DeleteFunc(slices.Clone(scanned), func(check tableCheck) bool { return len(rowDifferences[check.table.ID]) == 0 })
	if len(differing) == 0 {
		return nil, nil
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if !conn.Profile().HasStorageEngines {
		return nil, nil
	}
	for _, check := range differing {
		if engine, _, err := conn.ReadStorageOptions(ctx, ddl.GetTableName(check.table)); err != nil {
			return nil, err
		} else if engine != "" && !strings.EqualFold(engine, "InnoDB") {
			ids = append(ids, check.table.ID)
		}
	}
	return ids, nil
}

// awaitsFirstScan reports whether clients wait for a scan of table, which is then useful at any revision.
func awaitsFirstScan(applied *statemachine.State, table *catalog.Table) bool {
	return txn.IsUncomparedTable(applied, table) && !HasResult(applied, table)
}

// readLatestCheck returns the zero value if the table of check is dropped or invalid.
func readLatestCheck(applied *statemachine.State, check tableCheck, current *state.Record) tableCheck {
	table := applied.Catalog.TableByID(check.table.ID)
	if table == nil || table.Recopy != nil {
		return tableCheck{}
	}
	return readTableCheck(applied, table, current)
}

// compareDefinitions returns differences by table ID. It needs no snapshot: the source has all DDL of the checked
// revisions before it is read, and any later DDL that it had then has outdated those revisions when the call returns.
func (c *Comparer) compareDefinitions(ctx context.Context, current state.Record, checks []tableCheck) (map[uint32]verify.DefinitionComparison, error) {
	if err := reverse.WaitUntilSourceHasState(ctx, current, c.store.Machine.State()); err != nil {
		return nil, err
	}
	failpoint.Trigger("check-before-definitions")
	differences := map[uint32]verify.DefinitionComparison{}
	var mutex sync.Mutex
	err := verify.VisitTables(ctx, current.Source, checks, func(ctx context.Context, conn *source.Conn, check *tableCheck) error {
		found, err := verify.CompareDefinition(ctx, conn, check.table)
		if current.Reverse == nil {
			found.AddUnreadableIndex(conn, check.table)
			if err == nil {
				err = found.AddKeyTypes(ctx, conn, check.table)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		if len(found.Differences) > 0 {
			differences[check.table.ID] = found
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	failpoint.Trigger("check-after-definitions")
	if len(differences) == 0 {
		return differences, nil
	}
	return differences, c.ApplyLatestDDL(ctx, current)
}

// ApplyLatestDDL returns when the applied state has all DDL that either side had committed before the call.
func (c *Comparer) ApplyLatestDDL(ctx context.Context, current state.Record) error {
	if current.Reverse != nil {
		return c.store.Epoch.Barrier(ctx)
	}
	executed, err := source.ReadExecutedGTIDSet(ctx, current.Source)
	if err != nil {
		return err
	}
	return c.config.WaitUntilApplied(ctx, executed)
}

// compareRows returns differences by table ID, with an entry for each table that it has scanned.
func (c *Comparer) compareRows(ctx context.Context, current state.Record, round checkRound, checks []tableCheck) (map[uint32][]string, error) {
	if len(checks) == 0 {
		return nil, nil
	}
	round.options.TableIDs, round.options.Revisions = map[uint32]bool{}, map[uint32]string{}
	for _, check := range checks {
		round.options.TableIDs[check.table.ID], round.options.Revisions[check.table.ID] = true, check.rowsRevision
		if check.needsFreeze() { // A restart of the source may have changed the rows that were compared earlier.
			round.options.Revisions[check.table.ID] = rand.Text()
		}
	}
	round.options.Progress = c.store.Machine.State().Record(checkProgressRecordName)
	round.options.SaveProgress = func(progress []byte) { c.saveComparisonProgress(checkProgressRecordName, json.RawMessage(progress)) }
	ctx, cancel := poll.CancelWhen(ctx, errRoundOutdated, func() bool {
		return round.endsWhenOutdated && (c.verificationCount.Load() > 0 || !slices.ContainsFunc(checks, func(check tableCheck) bool {
			applied := c.store.Machine.State()
			latest := readLatestCheck(applied, check, &current)
			return latest.rowsRevision == check.rowsRevision || latest.table != nil && awaitsFirstScan(applied, latest.table)
		}))
	})
	defer cancel()
	report, err := verify.Run(ctx, round.options)
	if errors.Is(context.Cause(ctx), errRoundOutdated) {
		return nil, errRoundOutdated
	} else if err != nil {
		return nil, err
	}
	c.requestSaves(current, report)
	differences := map[uint32][]string{}
	for _, table := range report.Tables {
		differences[table.ID] = table.ListDifferences()
	}
	c.store.Logger.Info("rows compared", "table_count", len(checks), "rows", report.ComparedRows, "transferred_rows", report.TransferredRows, "seconds", report.Seconds)
	return differences, nil
}
