package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
)

// lock applies a locking clause to the stored tables of t.
func (t *table) lock(clause ast.Lock) {
	for _, reference := range t.lockable {
		if reference.IsLockedForUpdate = !clause.Shared; reference.scan != nil {
			options := &reference.scan.Options
			options.Shared, options.Exclusive, options.NoWait, options.SkipLocked = clause.Shared, !clause.Shared, clause.NoWait, clause.SkipLocked
		}
	}
}

func (s *scope) applyLocks(clauses []ast.Lock) {
	var locked []*table
	for _, clause := range clauses {
		for _, current := range s.findLockedTables(clause.Tables) {
			if slices.Contains(locked, current) {
				fail(sqlerror.DuplicateTableLock, "Table %s appears in multiple locking clauses.", current.name)
			}
			current.lock(clause)
			locked = append(locked, current)
		}
	}
}

// findLockedTables returns the tables of a clause that has names after OF, or all tables if it has none.
func (s *scope) findLockedTables(names []ast.Name) (tables []*table) {
	if len(names) == 0 {
		return s.visible.tables
	}
	for _, name := range names {
		index := slices.IndexFunc(s.visible.tables, func(candidate *table) bool { return candidate.matches(name) })
		if index < 0 {
			fail(sqlerror.UnresolvedTableLock, "Unresolved table name %s in locking clause.", catalog.QuoteIdentifier(name.Name))
		}
		tables = append(tables, s.visible.tables[index])
	}
	return tables
}
