package engine

import (
	"cmp"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/delimited"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
)

func (s *Session) planLoad(ctx *expression.Context, built *queryPlan, tree *ast.Load) error {
	if !tree.IsLocal {
		return sqlerror.New(sqlerror.OptionPrevents, "The MySQL server is running with the --secure-file-priv option so it cannot execute this statement")
	}
	if s.options.OpenLocalFile == nil || s.engine.GetGlobalNumber("local_infile") == 0 {
		return sqlerror.New(sqlerror.ClientLocalFilesDisabled, "Loading local data is disabled; this must be enabled on both the client and server sides")
	}
	names, err := s.findTables(ctx, generic.IfElse(tree.Replaces, accounts.Delete, 0), tree.Table.Name)
	if len(names) > 0 && (err == nil || sqlerror.HasNumber(err, sqlerror.NoSuchTable)) {
		err = cmp.Or(s.checkLoadPrivileges(tree, names[0]), err)
	}
	if err != nil {
		return err
	}
	table := s.findTable(s.statement.catalog, names[0])
	if table == nil || tree.Table.Partitions != nil {
		return sqlerror.NewUnsupported("LOAD DATA into a view or partition")
	}
	source, err := s.newFileSource(tree, table)
	if err != nil {
		return err
	}
	indexes, err := source.bindColumns(tree)
	if err != nil {
		return err
	}
	// The server cannot stop the client's transfer, so LOCAL implies IGNORE.
	built.write = &dml.Insert{Table: table, Columns: indexes, Source: source, Replaces: tree.Replaces, Ignores: !tree.Replaces}
	built.targets, built.tables = []*catalog.Table{table}, []*catalog.Table{table}
	return nil
}

// checkLoadPrivileges requires INSERT on the columns that tree names, or on the whole table if it has no list.
func (s *Session) checkLoadPrivileges(tree *ast.Load, name ast.Name) error {
	if s.locks.FindTemporaryDefinition(name.Database, name.Name) != nil {
		return nil
	}
	if len(tree.Fields) == 0 {
		return s.checkTableAccess(accounts.Insert, name.Database, name.Name)
	}
	var columns []string
	for _, field := range tree.Fields {
		if column, isColumn := field.(*ast.ColumnName); isColumn {
			columns = append(columns, column.Name)
		}
	}
	for _, assignment := range tree.Assignments {
		columns = append(columns, assignment.Column.Name)
	}
	return s.checkAccess(func(access *accounts.Access) error {
		return access.CheckColumns(accounts.Insert, name.Database, name.Name, columns...)
	})
}

func (s *Session) newFileSource(tree *ast.Load, table *catalog.Table) (*fileSource, error) {
	source := &fileSource{session: s, path: tree.Path, format: delimited.Format(tree.Format), skippedLines: tree.SkippedLineCount, table: table}
	characterSet := cmp.Or(tree.CharacterSet, s.readDatabaseVariable("character_set_database"))
	var ok bool
	if source.collation, ok = catalog.LookupDefaultCollation(characterSet); !ok {
		return nil, sqlerror.New(sqlerror.UnknownCharacterSet, "Unknown character set: '%s'", characterSet)
	}
	if tree.CharacterSet == "" {
		source.collation, _ = catalog.LookupCollation(s.readDatabaseVariable("collation_database"))
	}
	// In other character sets, a byte of a multi-byte character can equal a delimiter.
	if source.collation.MaxBytesPerCharacter() > 1 && !strings.HasPrefix(characterSet, "utf8") {
		return nil, sqlerror.NewUnsupported("LOAD DATA in character set %s", characterSet)
	}
	return source, source.format.Validate()
}

// bindColumns sets the fields and assignments, and returns the position of each value of a row.
func (f *fileSource) bindColumns(tree *ast.Load) (columnIndexes []int, err error) {
	findColumn := func(name string) int {
		columnIndex := f.table.FindColumn(name)
		if columnIndex < 0 {
			err = cmp.Or[error](err, sqlerror.New(sqlerror.UnknownColumn, "Unknown column '%s' in 'field list'", name))
		}
		return max(columnIndex, 0)
	}
	addColumn := func(columnIndex int) {
		if column := &f.table.Columns[columnIndex]; column.Generated != nil {
			f.fields = append(f.fields, fileField{})
		} else {
			f.fields, columnIndexes = append(f.fields, fileField{column: column}), append(columnIndexes, columnIndex)
		}
	}
	for columnIndex := 0; columnIndex < len(f.table.Columns) && len(tree.Fields) == 0; columnIndex++ {
		if !f.table.Columns[columnIndex].Invisible {
			addColumn(columnIndex)
		}
	}
	for _, field := range tree.Fields {
		if variable, isVariable := field.(*ast.Variable); isVariable {
			f.fields = append(f.fields, fileField{variable: variable, readCollation: f.getReadCollation(variable.Name)})
		} else {
			addColumn(findColumn(field.(*ast.ColumnName).Name))
		}
	}
	for _, assignment := range tree.Assignments {
		if hasRandomSequence(assignment.Value) {
			return nil, sqlerror.NewUnsupported("RAND with a constant seed in LOAD DATA")
		}
		columnIndexes, f.assignments = append(columnIndexes, findColumn(assignment.Column.Name)), append(f.assignments, newFileAssignment(assignment.Value))
	}
	return columnIndexes, err
}
