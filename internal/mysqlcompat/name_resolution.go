package mysqlcompat

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file corrects or refuses the names that go-mysql-server's binder resolves differently from MySQL.

const sameTableNames = "tables of the same name from different databases in one statement; give them aliases"

// columnVisitor receives a column reference and the settable interface value that holds it.
type columnVisitor func(column *sqlparser.ColName, holder reflect.Value, isAggregated bool)

// visitBlockColumns calls visit for each column reference in value that is outside subqueries.
func visitBlockColumns(value reflect.Value, isAggregated bool, visit columnVisitor) {
	switch value.Kind() {
	case reflect.Interface:
		if column, ok := value.Interface().(*sqlparser.ColName); ok {
			visit(column, value, isAggregated)
			return
		}
		visitBlockColumns(value.Elem(), isAggregated, visit)
	case reflect.Pointer:
		switch node := value.Interface().(type) {
		case *sqlparser.Subquery:
			return
		case *sqlparser.FuncExpr:
			isAggregated = isAggregated || node != nil && node.Over == nil && slices.Contains(aggregateNames, node.Name.Lowered())
		}
		visitBlockColumns(value.Elem(), isAggregated, visit)
	case reflect.Struct:
		for i := 0; i < value.NumField() && !slices.Contains(leafTypes, value.Type()); i++ {
			if field := value.Field(i); field.CanInterface() {
				visitBlockColumns(field, isAggregated, visit)
			}
		}
	case reflect.Slice:
		for i := 0; i < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; i++ {
			visitBlockColumns(value.Index(i), isAggregated, visit)
		}
	default:
	}
}

// resolveHavingAliases replaces an alias in HAVING by its expression if an aggregate reads a column of the same name, as in
// SUM(x) AS x. The binder would take the column, which MySQL does only if the query is grouped by it.
func resolveHavingAliases(query *sqlparser.Select) {
	if query.Having == nil {
		return
	}
	isShadowed := map[string]bool{}
	visitBlockColumns(reflect.ValueOf([]sqlparser.SQLNode{query.SelectExprs, query.Having, query.OrderBy}), false,
		func(column *sqlparser.ColName, _ reflect.Value, isAggregated bool) {
			isShadowed[column.Name.Lowered()] = isShadowed[column.Name.Lowered()] || isAggregated
		})
	for _, key := range query.GroupBy {
		if column, ok := key.(*sqlparser.ColName); ok {
			delete(isShadowed, column.Name.Lowered())
		}
	}
	visitBlockColumns(reflect.ValueOf(query.Having), false, func(column *sqlparser.ColName, holder reflect.Value, isAggregated bool) {
		if isAggregated || !column.Qualifier.IsEmpty() || !isShadowed[column.Name.Lowered()] || !holder.CanSet() {
			return
		}
		for _, item := range query.SelectExprs {
			if item, ok := item.(*sqlparser.AliasedExpr); ok && item.As.Equal(column.Name) {
				holder.Set(reflect.ValueOf(item.Expr))
				return
			}
		}
	})
}

// qualifyGroupedColumns gives a bare name in GROUP BY or HAVING the table that it has in GROUP BY or in the select list. If several
// tables have such a column, the binder would take that of any of them.
func qualifyGroupedColumns(query *sqlparser.Select) {
	if query.Having == nil && len(query.GroupBy) == 0 || hasMergedColumns(query.From) {
		return
	}
	// An alias maps to the empty qualifier, as does a name that the select list has from two tables.
	qualifiers := map[string]sqlparser.TableName{}
	for _, item := range query.SelectExprs {
		if item, ok := item.(*sqlparser.AliasedExpr); ok && !item.As.IsEmpty() {
			qualifiers[item.As.Lowered()] = sqlparser.TableName{}
		} else if ok {
			if column, isColumn := item.Expr.(*sqlparser.ColName); isColumn {
				other, isUsed := qualifiers[column.Name.Lowered()]
				if qualifiers[column.Name.Lowered()] = column.Qualifier; isUsed && other != column.Qualifier {
					qualifiers[column.Name.Lowered()] = sqlparser.TableName{}
				}
			}
		}
	}
	qualify := func(column *sqlparser.ColName, _ reflect.Value, isAggregated bool) {
		if !isAggregated && column.Qualifier.IsEmpty() {
			column.Qualifier = qualifiers[column.Name.Lowered()]
		}
	}
	for _, key := range query.GroupBy {
		if column, ok := key.(*sqlparser.ColName); ok {
			qualify(column, reflect.Value{}, false)
			qualifiers[column.Name.Lowered()] = column.Qualifier
		}
	}
	visitBlockColumns(reflect.ValueOf(query.Having), false, qualify)
}

// hasMergedColumns reports whether a join has USING or NATURAL, so that a bare name may be a column of neither table.
func hasMergedColumns(tables sqlparser.TableExprs) bool {
	return slices.ContainsFunc(tables, func(table sqlparser.TableExpr) bool {
		switch table := table.(type) {
		case *sqlparser.JoinTableExpr:
			return len(table.Condition.Using) > 0 || strings.HasPrefix(table.Join, "natural") ||
				hasMergedColumns(sqlparser.TableExprs{table.LeftExpr, table.RightExpr})
		case *sqlparser.ParenTableExpr:
			return hasMergedColumns(table.Exprs)
		default:
			return false
		}
	})
}

// refuseSameNames refuses a FROM clause with two tables of one name. The binder ignores the database in an assignment, a
// wildcard and an aggregate, and so would read or change the wrong table.
func (p *TreePreparer) refuseSameNames(tables sqlparser.TableExprs) {
	databases := map[string]string{}
	visitTableExpressions(tables, func(table *sqlparser.AliasedTableExpr) {
		if name, ok := table.Expr.(sqlparser.TableName); ok && table.As.IsEmpty() {
			key := strings.ToLower(name.Name.String())
			other, isUsed := databases[key]
			p.refuseIf(isUsed && other != name.DbQualifier.String(), sameTableNames)
			databases[key] = name.DbQualifier.String()
		}
	})
}

// refuseSameNameAsDestination is refuseSameNames for ON DUPLICATE KEY UPDATE, which also sees the tables of the query.
func (p *TreePreparer) refuseSameNameAsDestination(insert *sqlparser.Insert) {
	query, ok := insert.Rows.(*sqlparser.Select)
	if !ok {
		return
	}
	visitBlockColumns(reflect.ValueOf(insert.OnDup), false, func(column *sqlparser.ColName, _ reflect.Value, _ bool) {
		if !column.Qualifier.DbQualifier.IsEmpty() {
			p.refuseSameNames(append(sqlparser.TableExprs{&sqlparser.AliasedTableExpr{Expr: insert.Table}}, query.From...))
		}
	})
}

func visitTableExpressions(tables sqlparser.TableExprs, visit func(*sqlparser.AliasedTableExpr)) {
	for _, table := range tables {
		switch table := table.(type) {
		case *sqlparser.JoinTableExpr:
			visitTableExpressions(sqlparser.TableExprs{table.LeftExpr, table.RightExpr}, visit)
		case *sqlparser.ParenTableExpr:
			visitTableExpressions(table.Exprs, visit)
		case *sqlparser.AliasedTableExpr:
			visit(table)
		}
	}
}

// getExposedName returns the name that qualifies the columns of table.
func getExposedName(table *sqlparser.AliasedTableExpr) string {
	if name, ok := table.Expr.(sqlparser.TableName); ok && table.As.IsEmpty() {
		return name.Name.String()
	}
	return table.As.String()
}

// refuseAliasCaseVariants refuses a query block with a table whose exposed name differs only in case from one of innerNames, which
// are those of the block and its subqueries. These names are case-sensitive in MySQL, and not in the binder.
func (p *TreePreparer) refuseAliasCaseVariants(block any, innerNames []string) {
	var names []string
	addName := func(table *sqlparser.AliasedTableExpr) { names = append(names, getExposedName(table)) }
	switch block := block.(type) {
	case *sqlparser.Select:
		visitTableExpressions(block.From, addName)
	case *sqlparser.Update:
		visitTableExpressions(block.TableExprs, addName)
	case *sqlparser.Delete:
		visitTableExpressions(block.TableExprs, addName)
	case *sqlparser.Insert:
		if len(block.OnDup) > 0 {
			names = append(names, block.Table.Name.String())
		}
		if values, ok := block.Rows.(*sqlparser.AliasedValues); ok {
			innerNames = []string{values.As.String()}
		}
	}
	p.refuseCaseVariants(names, innerNames)
}

// refuseCommonTableCaseVariants is refuseAliasCaseVariants for the names of common table expressions.
func (p *TreePreparer) refuseCommonTableCaseVariants() {
	names := slices.Clone(p.commonTableNames)
	for _, table := range p.unqualifiedTables {
		names = append(names, table.Expr.(sqlparser.TableName).Name.String())
	}
	p.refuseCaseVariants(p.commonTableNames, names)
}

// refuseCaseVariants refuses if one of others differs only in case from one of names.
func (p *TreePreparer) refuseCaseVariants(names, others []string) {
	if len(names) == 0 {
		return
	}
	spellings := make(map[string]string, len(names))
	for _, name := range names {
		spellings[strings.ToLower(name)] = name
	}
	for _, other := range others {
		spelling, isUsed := spellings[strings.ToLower(other)]
		p.refuseIf(isUsed && spelling != other, "table names or aliases that differ only in case")
	}
}
