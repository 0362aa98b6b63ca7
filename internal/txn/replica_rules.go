package txn

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// ReplicaRules tells what a MySQL replica needs in order to apply the rows of a session.
type ReplicaRules interface {
	// CheckRow returns the settings that a change depends on, or zero settings, or refuses it. An absent image is nil.
	CheckRow(table *catalog.Table, before, after rowcodec.Row) (logentry.RowSettings, error)
	// GetMaxRowCount returns 0 if the number of rows is unlimited.
	GetMaxRowCount(table *catalog.Table) (int64, error)
}

// applyReplicaRules returns the logentry.RowChange.SettingsNumber of the write.
func (w *rowWrite) applyReplicaRules() (uint32, error) {
	t := w.transaction
	rules := t.options.Session.ReplicaRules
	if rules == nil {
		return 0, nil
	}
	settings, err := rules.CheckRow(w.state.table, w.before, w.after)
	if err != nil || settings == (logentry.RowSettings{}) {
		return 0, err
	}
	index := slices.Index(t.rowSettings, settings)
	if index < 0 {
		index, t.rowSettings = len(t.rowSettings), append(t.rowSettings, settings)
	}
	return uint32(index + 1), nil
}

// rowCountBound spares most commits a scan of a table whose row count is limited.
type rowCountBound struct {
	// mutex is held from the check until the transaction is ordered.
	mutex sync.Mutex
	// upperBound is 0 until the first scan. Deletes do not lower it.
	upperBound int64
}

// submitWithinRowLimits submits transaction unless it exceeds ReplicaRules.GetMaxRowCount.
func (t *Transaction) submitWithinRowLimits(ctx context.Context, transaction *logentry.Transaction) (*commit.Future, error) {
	var candidates []*tableState
	for _, state := range t.tables {
		if state.hasChanges && !state.table.HasTransactionalEngine() && t.options.Session.ReplicaRules != nil {
			candidates = append(candidates, state)
		}
	}
	slices.SortFunc(candidates, func(a, b *tableState) int { return cmp.Compare(a.table.ID, b.table.ID) })
	for _, state := range candidates {
		state.locks.rowCount.mutex.Lock()
		defer state.locks.rowCount.mutex.Unlock()
		if err := t.checkRowCount(ctx, state, transaction); err != nil {
			return nil, err
		}
	}
	if t.submitWithTable != nil {
		return t.submitWithTable(ctx, transaction)
	}
	return t.scope.table.epoch.Submit(ctx, transaction)
}

func (t *Transaction) checkRowCount(ctx context.Context, state *tableState, transaction *logentry.Transaction) error {
	table, bound := state.table, &state.locks.rowCount
	limit, err := t.options.Session.ReplicaRules.GetMaxRowCount(table)
	if err != nil || limit == 0 {
		bound.upperBound = 0
		return err
	}
	var growth int64
	err = transaction.VisitRows(func(rows []logentry.RowChange) error {
		for _, row := range rows {
			if row.TableID == table.ID && row.Before == nil {
				growth++
			} else if row.TableID == table.ID && row.After == nil {
				growth--
			}
		}
		return nil
	})
	if err != nil || growth <= 0 {
		return err
	}
	rowCount := bound.upperBound
	if rowCount == 0 || rowCount+growth > limit {
		if rowCount, err = countRows(ctx, t.scope.table.epoch, table); err != nil {
			return err
		}
	}
	if rowCount+growth > limit {
		return sqlerror.New(1114, "The table '%s' is full: the old source, which follows the cluster, can hold %d rows in it", table.Name, limit)
	}
	bound.upperBound = rowCount + growth
	return nil
}

// countRows includes every transaction that was submitted before the call.
func countRows(ctx context.Context, epoch *commit.Epoch, table *catalog.Table) (count int64, err error) {
	if err := epoch.Barrier(ctx); err != nil {
		return 0, err
	}
	view := epoch.Machine().View()
	defer view.Close()
	iterator, err := view.NewIterator(rowcodec.IndexBounds(table.Primary.ID))
	if err != nil {
		return 0, err
	}
	for iterator.Next() {
		count++
	}
	return count, iterator.Close()
}

// RequiresVirtualCells reports whether a member runs a release that reads the cell of a virtual column instead of computing it.
func (t *Transaction) RequiresVirtualCells() bool {
	return t.scope != nil && !t.scope.table.epoch.AreMembersUpgraded()
}
