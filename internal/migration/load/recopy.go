package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// A table that has been invalidated is copied by the rounds of the load, during the first load or after it:
//
//	pending -> running   at a snapshot's set, a table with the source's definition and triggers, and no copied range, replaces it
//	pending -> blocked   the cluster cannot hold that definition
//	running -> readable  all of its key ranges are copied

const (
	// recopySnapshotAge bounds the lag of the published tables, because the stream stops at the set of each round.
	recopySnapshotAge = 2 * time.Second
	// maximumRecopyRestartCount is the number of invalidated copies after which a table is copied under one snapshot.
	maximumRecopyRestartCount = 3
)

// IsPending reports whether Run has work to do.
func IsPending(state *statemachine.State) bool {
	return state.AccessPolicy.Mode == logentry.AccessLoading || needsDefinitions(state) || len(state.Catalog.ListRecopiedTables(catalog.RecopyRunning)) > 0
}

func needsDefinitions(state *statemachine.State) bool {
	return state.Record(statement.MissingProgramsRecordName) != nil || len(state.Catalog.ListRecopiedTables(catalog.RecopyPending)) > 0
}

// ownsTable reports whether the load copies the rows of table.
func ownsTable(state *statemachine.State, table *catalog.Table) bool {
	return !table.IsInvalid() && (table.Recopy != nil || (state.AccessPolicy.Mode == logentry.AccessLoading && isLoaded(state, table.Database)))
}

// redefineTables replaces the pending tables, and creates the programs that the catalog lacks. The load position must be the snapshot's set.
func (l *loader) redefineTables(ctx context.Context, conn *source.Conn, snapshot *source.Snapshot) error {
	for state := l.epoch.State(); needsDefinitions(state); state = l.epoch.State() {
		transaction, err := l.planRedefinition(ctx, conn, snapshot, state)
		if err != nil {
			return err
		}
		transaction.Conditions.SourceGTIDs = &snapshot.GTIDSet
		if err := l.commitSchema(ctx, transaction); err != nil {
			return err
		}
		failpoint.Trigger("recopy-after-definition")
	}
	return nil
}

// planRedefinition returns the transaction of redefineTables, or one that only blocks a table.
func (l *loader) planRedefinition(ctx context.Context, conn *source.Conn, snapshot *source.Snapshot, state *statemachine.State) (*logentry.Transaction, error) {
	current := state.Catalog
	pending := current.ListRecopiedTables(catalog.RecopyPending)
	for i, table := range pending {
		if l.options.CheckPrivileges == nil || (i > 0 && pending[i-1].Database == table.Database) {
			continue
		}
		if problem, err := l.options.CheckPrivileges(ctx, conn, table.Database); err != nil {
			return nil, err
		} else if problem != "" {
			return blockTable(current, ddl.GetTableName(table), errors.New(problem)), nil
		}
	}
	base, err := current.Apply(current.PlanDropTables(pending))
	if err != nil {
		return nil, err
	}
	schema, views, readError := l.readRedefinitions(ctx, snapshot, state)
	if unreadable, isUnreadable := errors.AsType[*source.UnreadableLabelsError](readError); isUnreadable {
		return blockTable(current, unreadable.Table.GetTableName(), unreadable), nil
	} else if readError != nil {
		return nil, readError
	}
	if err := snapshot.Connections[0].ProbeHiddenDefaults(ctx, schema); err != nil {
		return nil, err
	}
	plan := l.planStoredSchema(base, schema)
	for _, view := range views {
		if err := plan.replaceView(ctx, snapshot, view); err != nil {
			return nil, err
		}
	}
	if len(plan.Failures) > 0 {
		failure := plan.Failures[0]
		cause := fmt.Errorf("%s cannot be created: %w; change or drop it on the source", failure.Definition.Describe(), failure.Err)
		if name := failure.Definition.GetTableName(); slices.Contains(pending, current.Table(name.Database, name.Name)) {
			return blockTable(current, name, cause), nil
		}
		return nil, fmt.Errorf("%w, then run `transload migrate resume`", cause)
	}
	transaction := &logentry.Transaction{
		Catalog: catalog.Diff(current, plan.Catalog), Counters: plan.Counters, Records: []logentry.RecordWrite{{Name: statement.MissingProgramsRecordName}},
	}
	for _, table := range pending {
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: getTableRecordName(table)})
	}
	for _, summary := range schema.Tables {
		previous, table := current.Table(summary.Database, summary.Name), plan.Catalog.Table(summary.Database, summary.Name)
		// No other goroutine has the new definition yet.
		table.Recopy = &catalog.Recopy{State: catalog.RecopyRunning, Cause: previous.Recopy.Cause, RestartCount: previous.Recopy.RestartCount}
		if table.IsCopiedWithoutSnapshot() {
			if table.Recopy.RestartCount >= maximumRecopyRestartCount || l.epoch.State().AccessPolicy.Mode == logentry.AccessLoading {
				return blockTable(current, ddl.GetTableName(table), fmt.Errorf("table %s has engine %s, which has no consistent snapshots; "+
					"run ALTER TABLE %[1]s ENGINE=InnoDB on the source", table.QualifiedName(), table.Engine)), nil
			}
			table.Version++ // As after DDL, the cutover compares the rows.
		}
		if problem, err := l.options.CheckTable(ctx, conn, table, summary); err != nil {
			return nil, err
		} else if problem != "" {
			return blockTable(current, ddl.GetTableName(table), errors.New(problem)), nil
		}
		hasStaleRows := l.keepStaleRows(table, previous)
		transaction.Records = append(transaction.Records, tableRecord{
			HasStaleRows:  hasStaleRows,
			EstimatedRows: summary.RowCount, EstimatedBytes: summary.DataBytes, NeedsSingleSnapshot: table.Recopy.RestartCount >= maximumRecopyRestartCount,
		}.encode(table))
	}
	return transaction, conn.MarkImplicitIndexes(ctx, transaction.Catalog.PutTables)
}

func isView(definition source.Definition) bool { return definition.Kind == string(catalog.ObjectView) }

// replaceView gives a view the source's resolved text, whose meaning the new columns of its tables cannot change.
// If the source cannot print that text, as for a view that later DDL has broken, an existing view stays.
func (p *SchemaPlan) replaceView(ctx context.Context, snapshot *source.Snapshot, view source.Definition) error {
	schema := &source.Schema{Databases: []string{view.Database}, Definitions: []source.Definition{view}}
	err := snapshot.ReadDefinitions(ctx, schema, nil)
	if source.IsTransient(err) || ctx.Err() != nil {
		return cmp.Or(err, context.Cause(ctx))
	}
	var replaced *catalog.Catalog
	if err == nil {
		replaced, err = ReplaceObject(p.Catalog, schema.Definitions[0])
	}
	if err == nil {
		p.Catalog = replaced
	} else if !view.ExistsIn(p.Catalog) {
		p.recordFailure(view, err)
	}
	return nil
}

// isRedefined reports whether definition is that of a pending table or its trigger, or of a view or program that current lacks.
func isRedefined(definition source.Definition, current *catalog.Catalog) bool {
	name := definition.GetTableName()
	switch table := current.Table(name.Database, name.Name); {
	case definition.Kind == source.KindDatabase:
		// A placeholder may have created the database.
		return slices.ContainsFunc(current.ListRecopiedTables(catalog.RecopyPending), func(table *catalog.Table) bool { return table.Database == definition.Name })
	case table != nil && table.IsInvalid():
		return table.Recopy.State == catalog.RecopyPending
	case definition.Kind == source.KindTable, definition.Kind == string(catalog.ObjectTrigger) && table == nil:
		return false
	default:
		return !definition.ExistsIn(current)
	}
}

func blockTable(current *catalog.Catalog, name ddl.Name, cause error) *logentry.Transaction {
	blocked := current.Table(name.Database, name.Name).WithRecopy(&catalog.Recopy{State: catalog.RecopyBlocked, Cause: cause.Error()})
	return &logentry.Transaction{Catalog: &catalog.Change{BaseVersion: current.Version, PutTables: []*catalog.Table{blocked}}}
}

// abandonRecopy blocks the tables that are being copied again, so that the stream continues for the others. During the first load, it returns cause.
func (l *loader) abandonRecopy(ctx context.Context, cause error) error {
	state := l.epoch.State()
	tables := state.Catalog.ListRecopiedTables(catalog.RecopyPending, catalog.RecopyRunning)
	if state.AccessPolicy.Mode == logentry.AccessLoading || len(tables) == 0 {
		return cause
	}
	for _, table := range tables {
		if err := l.commitSchema(ctx, blockTable(l.epoch.State().Catalog, ddl.GetTableName(table), cause)); err != nil {
			return err
		}
	}
	return nil
}

// blockDiscardedTables blocks each table that is being copied again and has no tablespace. During the first load, it returns cause with the remedy.
func (l *loader) blockDiscardedTables(ctx context.Context, cause error) error {
	const hint = "import the tablespace or drop the table on the source"
	if l.epoch.State().AccessPolicy.Mode == logentry.AccessLoading {
		return fmt.Errorf("%w; %s", cause, hint)
	}
	conn, err := source.Connect(ctx, l.getSnapshotServer())
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, table := range l.epoch.State().Catalog.ListRecopiedTables(catalog.RecopyRunning) {
		if isDiscarded, err := conn.HasDiscardedTablespace(ctx, table); err != nil {
			return err
		} else if !isDiscarded {
			continue
		}
		if err := l.commitSchema(ctx, blockTable(l.epoch.State().Catalog, ddl.GetTableName(table), fmt.Errorf("%w; %s", cause, hint))); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s: %w", cause.Error(), source.ErrRetry)
}

// publishCompleteTables removes the mark of each table whose repeated copy is complete.
func (l *loader) publishCompleteTables(ctx context.Context, gtidSet gtid.Set) error {
	state := l.epoch.State()
	change := &catalog.Change{BaseVersion: state.Catalog.Version}
	transaction := &logentry.Transaction{Conditions: logentry.Conditions{SourceGTIDs: &gtidSet}, Catalog: change}
	for _, table := range state.Catalog.ListRecopiedTables(catalog.RecopyRunning) {
		if record, err := readTableRecord(state, table); err != nil {
			return err
		} else if !record.isComplete() {
			continue
		}
		if isExact, err := l.isCopyExact(ctx, table, gtidSet); err != nil {
			return err
		} else if !isExact {
			continue
		}
		change.PutTables = append(change.PutTables, table.WithRecopy(nil))
		if state.AccessPolicy.Mode != logentry.AccessLoading {
			transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: getTableRecordName(table)})
		}
	}
	if len(change.PutTables) == 0 {
		return nil
	}
	if state.AccessPolicy.Mode != logentry.AccessLoading {
		l.markGuessedTables(transaction, change.PutTables)
	}
	failpoint.Trigger("recopy-before-publish")
	if err := l.commitSchema(ctx, transaction); err != nil {
		return err
	}
	l.options.Logger.Info("tables copied again", "table_count", len(change.PutTables), "gtid_set", gtidSet.String())
	return nil
}

// isCopyExact reports whether the complete copy of table has the rows at position. A copy without a snapshot has them once
// the stream has passed every transaction that its reads may have seen, because a write would have invalidated it.
func (l *loader) isCopyExact(ctx context.Context, table *catalog.Table, gtidSet gtid.Set) (bool, error) {
	if !table.IsCopiedWithoutSnapshot() {
		return true, nil
	}
	record, err := readTableRecord(l.epoch.State(), table)
	if err == nil && record.ExecutedAfterCopy == nil {
		record.ExecutedAfterCopy = &gtid.Set{}
		if *record.ExecutedAfterCopy, err = source.ReadExecutedGTIDSet(ctx, l.options.Source); err == nil {
			err = l.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{record.encode(table)}})
		}
	}
	return err == nil && gtidSet.ContainsSet(*record.ExecutedAfterCopy), err
}
