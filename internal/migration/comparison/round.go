package comparison

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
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
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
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
	if _, err := c.readPosition(); err != nil {
		return nil, err
	}
	summary, err := summarizeChecks(c.store.Machine.State(), &current)
	checks := slices.DeleteFunc(summary.pending, func(check tableCheck) bool { return !round.isSelected(check) })
	if err != nil || len(checks) == 0 {
		return nil, err
	}
	definitionDifferences, err := c.compareDefinitions(ctx, current, checks)
	if err != nil {
		return nil, err
	}
	// A difference from an outdated definition may only be the later DDL, which must not postpone the scan.
	latest := comparisonstate.Read(c.store.Machine.State())
	scanned := slices.DeleteFunc(slices.Clone(checks), func(check tableCheck) bool {
		later := latest.GetTable(check.table)
		return !check.includesRows() || definitionDifferences[check.table.ID].Differences != nil && (later.Requested == check.Requested || later.RowsRequested != check.RowsRequested)
	})
	rowDifferences, err := c.compareRows(ctx, current, round, summary.position, scanned)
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
		verification, err := readVerification(applied)
		if err != nil {
			return err
		}
		if len(scanned) > 0 {
			transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: checkProgressRecordName})
		}
		latest, results := comparisonstate.Read(applied), make([]comparisonstate.Result, len(checks))
		for index, check := range checks {
			inDefinition := definitionDifferences[check.table.ID]
			inRows, isScanned := rowDifferences[check.table.ID]
			differences := truncateDifferences(slices.Concat(inDefinition.Differences, inRows))
			results[index] = comparisonstate.Result{
				TableID: check.table.ID, HasDefinition: true, Differences: differences, IsNontransactional: slices.Contains(nontransactionalIDs, check.table.ID),
				IncludesRows: check.includesRows(), AreRowsEqual: isScanned && len(inRows) == 0,
				EndsRestriction: len(differences) == 0 && !verification.Tables.Contains(ddl.GetTableName(check.table)),
			}
			if len(differences) > 0 && isValid(applied, check.table) && latest.GetTable(check.table).Requested == check.Requested {
				c.store.Logger.Error("table differs from the source", "table", check.table.QualifiedName())
				if len(inRows) > 0 || inDefinition.AffectsReads {
					transaction.Records = append(transaction.Records, restrictDifferingTable(check.table))
				}
			}
		}
		transaction.Records = append(transaction.Records, comparisonstate.RecordResults(summary.position, results...))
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

// awaitsFirstScan reports whether clients wait for a scan of the table of check, which is then useful despite later requests.
func awaitsFirstScan(applied *statemachine.State, check tableCheck) bool {
	return check.Compared == 0 && comparisonstate.GetReadAccess(applied, check.table) == comparisonstate.Uncompared
}

// isValid is false if table has been dropped, or must be copied again.
func isValid(applied *statemachine.State, table *catalog.Table) bool {
	latest := applied.Catalog.TableByID(table.ID)
	return latest != nil && latest.Recopy == nil
}

func restrictDifferingTable(table *catalog.Table) logentry.RecordWrite {
	return comparisonstate.RequestComparison(table, comparisonstate.Request{Extent: comparisonstate.Nothing, Access: comparisonstate.Differing})
}

// compareDefinitions returns differences by table ID. It needs no snapshot: the source has all DDL of checks
// before it is read, and any later DDL that it had then has made a later request when the call returns.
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
func (c *Comparer) compareRows(ctx context.Context, current state.Record, round checkRound, position comparisonstate.Position, checks []tableCheck) (map[uint32][]string, error) {
	if len(checks) == 0 {
		return nil, nil
	}
	round.options.TableIDs, round.options.Revisions = map[uint32]bool{}, map[uint32]string{}
	for _, check := range checks {
		round.options.TableIDs[check.table.ID], round.options.Revisions[check.table.ID] = true, fmt.Sprint(position.SeriesID, check.RowsRequested)
		if check.needsFreeze() { // A restart of the source may have changed the rows that were compared earlier.
			round.options.Revisions[check.table.ID] = rand.Text()
		}
	}
	round.options.Progress = c.store.Machine.State().Record(checkProgressRecordName)
	round.options.SaveProgress = func(progress []byte) { c.saveComparisonProgress(checkProgressRecordName, json.RawMessage(progress)) }
	ctx, cancel := poll.CancelWhen(ctx, errRoundOutdated, func() bool {
		applied := c.store.Machine.State()
		latest := comparisonstate.Read(applied)
		return round.endsWhenOutdated && (c.verificationCount.Load() > 0 || !slices.ContainsFunc(checks, func(check tableCheck) bool {
			return isValid(applied, check.table) && (latest.GetTable(check.table).RowsRequested == check.RowsRequested || awaitsFirstScan(applied, check))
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
