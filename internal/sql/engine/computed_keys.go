package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

const computedKeysCheckInterval = time.Second

// UpdateComputedKeys rebuilds the indexes that hold values of an earlier release's functions. It waits until every member is upgraded
// and the tables are writable, and returns once all are checked or epoch has ended.
func (e *Engine) UpdateComputedKeys(ctx context.Context, epoch *commit.Epoch) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(epoch.Context(), cancel)()
	isChecked := map[uint32]bool{}
	for !epoch.State().HasCurrentComputedKeys() {
		if epoch.SupportsEntryFormat(logentry.NewestFormatVersion) && e.checkComputedKeys(ctx, epoch, isChecked) {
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

// checkComputedKeys adds the IDs of the tables that it checks to isChecked. It reports whether there is such a table, and none is left.
func (e *Engine) checkComputedKeys(ctx context.Context, epoch *commit.Epoch, isChecked map[uint32]bool) bool {
	isPending := func(table *catalog.Table) bool { return !isChecked[table.ID] && schemachange.HasComputedKeys(table) }
	for _, table := range epoch.State().Catalog.AllTables() {
		if ctx.Err() != nil || !isPending(table) || epoch.State().Gate.GetMode(table.Database) != logentry.GateOpen {
			continue
		}
		isRebuilt, err := e.recomputeKeys(ctx, epoch, table)
		if _, isPermanent := sqlerror.As(err); err != nil && (!isPermanent || errors.Is(err, txn.ErrLockWaitTimeout) || errors.Is(err, txn.ErrDeadlock)) {
			continue
		}
		if isChecked[table.ID] = true; err != nil {
			e.config.Logger.Error("the indexes on expressions may hold values of an earlier release; drop and add them", "table", table.QualifiedName(), "error_number", toSQLError(err).Number)
		} else if isRebuilt {
			e.config.Logger.Info("rebuilt the indexes on expressions, which held values of an earlier release", "table", table.QualifiedName())
		}
	}
	return len(isChecked) > 0 && !slices.ContainsFunc(epoch.State().Catalog.AllTables(), isPending)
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
