package engine

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// getNextAutoIncrement prefers the leader's counter, which includes the values of open and rolled-back transactions.
func (s *Session) getNextAutoIncrement(table *catalog.Table) (last uint64, err error) {
	pipeline := s.engine.config.Pipeline
	if table.IsTemporary() {
		last = s.locks.FindTemporaryTable(table).AutoIncrement
	} else if epoch, notLeader := pipeline.Epoch(); notLeader == nil {
		last, err = epoch.Counter(table.AutoIncrementCounterID)
	} else {
		view := pipeline.Machine().View()
		defer view.Close()
		last, err = view.Counter(table.AutoIncrementCounterID)
	}
	next := max(last+1, last)
	if columnIndex := table.FindAutoIncrementColumn(); columnIndex >= 0 && table.Columns[columnIndex].Type.Kind.IsInteger() {
		if _, maximum := rowcodec.GetIntegerRange(&table.Columns[columnIndex].Type); last == maximum {
			next = maximum
		}
	}
	return next, err
}

// hasInitializedCounter is false, as in InnoDB, for a new table that no query has used.
func (s *Session) hasInitializedCounter(table *catalog.Table) bool {
	if !table.HasTransactionalEngine() || table.ID <= s.engine.lastQueriedTableID.Load() {
		return true
	}
	next, err := s.getNextAutoIncrement(table)
	return next > 1 || err != nil
}

func (e *Engine) recordOpenedTable(database, name string) {
	if table := e.config.Pipeline.Machine().State().Catalog.Table(database, name); table != nil {
		e.recordQueriedTables([]*catalog.Table{table})
	}
}

func (e *Engine) recordQueriedTables(tables []*catalog.Table) {
	for _, table := range tables {
		for last := e.lastQueriedTableID.Load(); last < table.ID && !table.IsTemporary(); last = e.lastQueriedTableID.Load() {
			e.lastQueriedTableID.CompareAndSwap(last, table.ID)
		}
	}
}
