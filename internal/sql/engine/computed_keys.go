package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

const computedKeysCheckInterval, computedKeysWaitInterval = time.Second, 20 * time.Millisecond

// UpdateComputedKeys rebuilds the indexes that hold values of an earlier release's functions. It waits until every member is upgraded
// and the tables are writable, and returns once all are checked or epoch has ended.
func (e *Engine) UpdateComputedKeys(ctx context.Context, epoch *commit.Epoch) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(epoch.Context(), cancel)()
	isDeferred := map[uint32]bool{}
	for !epoch.State().HasCurrentComputedKeys() {
		if epoch.SupportsEntryFormat(logentry.NewestFormatVersion) && e.checkComputedKeys(ctx, epoch, isDeferred) {
			// After a failure, the next leader checks again.
			_ = epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{statemachine.NewFunctionsRecord()}})
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(computedKeysCheckInterval):
		}
	}
}

func hasUncheckedKeys(state *statemachine.State, table *catalog.Table) bool {
	return !table.IsTemporary() && schemachange.HasComputedKeys(table) && !state.HasCheckedComputedKeys(table.ID)
}

// checkComputedKeys reports whether no table is left. It also checks the tables that follow a source, so that no statement waits
// after the cutover, and adds the IDs of those that need a rebuild to isDeferred.
func (e *Engine) checkComputedKeys(ctx context.Context, epoch *commit.Epoch, isDeferred map[uint32]bool) bool {
	isPending := func(table *catalog.Table) bool { return hasUncheckedKeys(epoch.State(), table) }
	for _, table := range epoch.State().Catalog.AllTables() {
		if mode := epoch.State().Gate.GetMode(table.Database); ctx.Err() != nil || !isPending(table) || mode == logentry.GateLoading || mode != logentry.GateOpen && isDeferred[table.ID] {
			continue
		}
		isRebuilt, err := e.recomputeKeys(ctx, epoch, table)
		isDeferred[table.ID] = errors.Is(err, schemachange.ErrRebuildDeferred)
		if _, isPermanent := sqlerror.As(err); err != nil && (!isPermanent || errors.Is(err, txn.ErrLockWaitTimeout) || errors.Is(err, txn.ErrDeadlock)) {
			continue
		}
		if err != nil {
			e.config.Logger.Error("the indexes on expressions may hold values of an earlier release; drop and add them", "table", table.QualifiedName(), "error_number", toSQLError(err).Number)
		} else if isRebuilt {
			e.config.Logger.Info("rebuilt the indexes on expressions, which held values of an earlier release", "table", table.QualifiedName())
		}
		// After a failure, the table is checked again.
		_ = epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{statemachine.NewTableFunctionsRecord(table.ID)}})
	}
	return !slices.ContainsFunc(epoch.State().Catalog.AllTables(), isPending)
}

// dependsOnComputedKeys reports whether a stale key of table could change the result of p or of one of its unique checks.
func (p *queryPlan) dependsOnComputedKeys(table *catalog.Table) bool {
	return slices.ContainsFunc(p.trees, func(tree executor.Operator) bool { return executor.ReadsComputedKeys(tree, table) }) ||
		slices.Contains(p.targets, table) && slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool { return index.Unique && table.IsIndexOnExpression(index) })
}

// waitForComputedKeys returns nil if planned depends on no key that UpdateComputedKeys is about to check. Otherwise it waits for that
// check, and returns txn.ErrSchemaChanged. state must be from before the planning.
func (s *Session) waitForComputedKeys(ctx context.Context, planned *queryPlan, state *statemachine.State) (err error) {
	pipeline := s.engine.config.Pipeline
	if state.HasCurrentComputedKeys() {
		return nil
	}
	timeout := s.settings.rowLockTimeout
	if status, _ := s.locks.DescribeTransaction(); status.LockCount > 0 || s.lockedTables != nil {
		timeout = min(timeout, 2*computedKeysCheckInterval) // A rebuild may be waiting for the session's locks.
	}
	for deadline := time.Now().Add(timeout); ; state, err = pipeline.Machine().State(), txn.ErrSchemaChanged {
		index := slices.IndexFunc(planned.tables, func(table *catalog.Table) bool {
			return hasUncheckedKeys(state, table) && state.Gate.GetMode(table.Database) == logentry.GateOpen && planned.dependsOnComputedKeys(table)
		})
		if index < 0 || !pipeline.SupportsEntryFormat(logentry.NewestFormatVersion) {
			return err
		}
		if time.Now().After(deadline) {
			return sqlerror.New(sqlerror.LockWaitTimeout, "Lock wait timeout exceeded; the indexes on expressions of %s are being checked after an upgrade", planned.tables[index].QualifiedName())
		}
		admission.ReleaseSlot(ctx)
		if err := poll.Sleep(ctx, computedKeysWaitInterval); err != nil {
			return err
		}
	}
}

func (e *Engine) recomputeKeys(ctx context.Context, epoch *commit.Epoch, table *catalog.Table) (isRebuilt bool, err error) {
	s := e.NewSession(SessionOptions{})
	defer s.Close()
	// Writers queue behind a waiting lock request.
	s.settings.metadataLockTimeout = 10 * time.Second
	request := schemachange.Request{
		Session:   ddl.Session{SQLMode: ddl.RemoveStrictModes(s.settings.sqlMode), DefaultWeekFormat: s.values.DefaultWeekFormat, TimeZone: s.values.TimeZone},
		Evaluator: e.NewEvaluator(), Locks: schemaLocks{s},
	}
	err = epoch.RunWithAuthority(ctx, []string{table.Database}, func(ctx context.Context) (err error) {
		isRebuilt, err = schemachange.RecomputeKeys(ctx, epoch, request, table)
		return err
	})
	return isRebuilt, err
}
