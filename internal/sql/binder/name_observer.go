package binder

import "github.com/transload/transload/internal/sql/ast"

// NameObserver is an Environment that is told how the names in the statement's own text are resolved, possibly more than once.
type NameObserver interface {
	// ObserveColumn gets a name without a qualifier, and the name or alias of its table.
	ObserveColumn(name *ast.ColumnName, tableName string)
	// ObserveCommonColumn gets a column that join equates by USING, and the names or aliases of its two tables.
	ObserveCommonColumn(join *ast.Join, columnName string, tableNames [2]string)
}

// getNameObserver returns nil within a view.
func (s *scope) getNameObserver() NameObserver {
	if observer, isObserver := s.environment.(NameObserver); isObserver && len(s.views) == 0 {
		return observer
	}
	return nil
}
