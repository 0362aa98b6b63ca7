package plan

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Allocator hands out the column ids of one statement.
type Allocator struct{ count int }

// NewColumn returns a column with the next id. name is for EXPLAIN and error messages.
func (a *Allocator) NewColumn(name string, t *sqlvalue.Type) *Column {
	a.count++
	return &Column{ID: expression.ColumnID(a.count - 1), Name: name, ValueType: t}
}

// Count returns the number of ids, which is the number of registers that the statement needs.
func (a *Allocator) Count() int { return a.count }

// NewTableColumns returns a column for each of table.Columns. tableName qualifies their names.
func (a *Allocator) NewTableColumns(table *catalog.Table, tableName string) []*Column {
	columns, pointers := make([]Column, len(table.Columns)), make([]*Column, len(table.Columns))
	for i := range columns {
		stored := &table.Columns[i]
		columns[i] = Column{ID: expression.ColumnID(a.count + i), Table: tableName, Name: stored.Name, ValueType: sqlvalue.NewColumnType(&stored.Type)}
		pointers[i] = &columns[i]
	}
	a.count += len(columns)
	return pointers
}

// NewScan returns a reference to table under the given name, or error 1176 for a hint that names no index.
func (a *Allocator) NewScan(table *catalog.Table, name string, options TableOptions) (*Scan, error) {
	for _, hinted := range slices.Concat(options.OnlyIndexes, options.IgnoredIndexes) {
		if !slices.ContainsFunc(table.ListUserIndexes(), func(index *catalog.Index) bool { return catalog.EqualNames(index.Name, hinted) }) {
			return nil, sqlerror.New(sqlerror.UnknownKey, "Key '%s' doesn't exist in table '%s'", hinted, table.Name)
		}
	}
	return &Scan{Table: table, Name: name, Options: options, Output: a.NewTableColumns(table, name)}, nil
}

// NewProject returns the projection of values. A column of input keeps its id, so that conditions and orders on it reach its table
// through any number of views. Every other value gets a new column, whose Name the caller may set.
func (a *Allocator) NewProject(input Node, values []Expression) *Project {
	available, project := expression.NewColumnSet(input.Columns()...), &Project{Input: input, Items: make([]Definition, len(values))}
	for i, value := range values {
		column, isColumn := value.(*Column)
		if !isColumn || !available.Contains(column.ID) {
			column = a.NewColumn("", value.Type())
		}
		project.Items[i] = Definition{column, value}
	}
	return project
}

// Columns implements Node.
func (s *Scan) Columns() []*Column {
	if s.StoredRow != nil {
		return append(slices.Clip(s.Output), s.StoredRow)
	}
	return s.Output
}

// Columns implements Node.
func (p *Project) Columns() []*Column { return listDefinedColumns(p.Items) }

func listDefinedColumns(definitions []Definition) []*Column {
	columns := make([]*Column, len(definitions))
	for i, definition := range definitions {
		columns[i] = definition.Column
	}
	return columns
}

// Columns implements Node.
func (j *Join) Columns() []*Column {
	if j.Kind.IsPartial() {
		return j.Left.Columns()
	}
	return slices.Concat(j.Left.Columns(), j.Right.Columns())
}

// Columns implements Node.
func (g *Group) Columns() []*Column { return slices.Concat(g.Input.Columns(), ListOwnColumns(g)) }

// Columns implements Node.
func (w *Window) Columns() []*Column { return slices.Concat(w.Input.Columns(), ListOwnColumns(w)) }

// Columns implements Node.
func (s *SystemScan) Columns() []*Column { return s.Output }

// Columns implements Node.
func (v *Values) Columns() []*Column { return v.Output }

// Columns implements Node.
func (j *JSONTable) Columns() []*Column { return j.Output }

// Columns implements Node.
func (s *SetOperation) Columns() []*Column { return s.Output }

// Columns implements Node.
func (r *Recursion) Columns() []*Column { return r.Output }

// Columns implements Node.
func (w *WorkingScan) Columns() []*Column { return w.Output }

// Columns implements Node.
func (f *Filter) Columns() []*Column { return f.Input.Columns() }

// Columns implements Node.
func (d *Distinct) Columns() []*Column { return d.Input.Columns() }

// Columns implements Node.
func (s *Sort) Columns() []*Column { return s.Input.Columns() }

// Columns implements Node.
func (l *Limit) Columns() []*Column { return l.Input.Columns() }

// Columns implements Node.
func (d *Derived) Columns() []*Column { return d.Input.Columns() }

// ListOwnColumns returns the columns that node itself defines.
func ListOwnColumns(node Node) (columns []*Column) {
	listComputed := func(definitions []Definition) []*Column {
		return listDefinedColumns(slices.DeleteFunc(slices.Clone(definitions), Definition.IsPassThrough))
	}
	switch node := node.(type) {
	case *Filter, *Join, *Distinct, *Sort, *Limit, *Derived:
	case *Project:
		return listComputed(node.Items)
	case *Group:
		if columns = listComputed(node.Keys); node.RollupLevel != nil {
			columns = append(columns, node.RollupLevel)
		}
		for _, aggregation := range node.Aggregates {
			columns = append(columns, aggregation.Column)
		}
	case *Window:
		for _, call := range node.Calls {
			columns = append(columns, call.Column)
		}
	case *Recursion:
		return append(slices.Clip(node.Output), node.Working)
	default:
		return node.Columns()
	}
	return columns
}
