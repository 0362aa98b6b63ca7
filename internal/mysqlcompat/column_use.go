package mysqlcompat

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/catalog"
)

// ColumnUse lists the columns of one table that a statement may read or assign.
type ColumnUse struct{ Read, Assigned []string }

// FindColumnUse works by name and never omits a column. It includes too many where an unqualified name belongs to another
// table that has a column of the same name. It modifies tree.
func FindColumnUse(tree sqlparser.SQLNode, table *catalog.Table) (use ColumnUse) {
	nodes := listNodes(tree)
	qualifiers := append(listAliases(nodes, table), table.Name)
	addColumn := func(columns []string, qualifier sqlparser.TableName, name sqlparser.ColIdent) []string {
		if table.FindColumn(name.String()) < 0 || !matchesQualifier(qualifier, qualifiers) {
			return columns
		}
		return append(columns, name.String())
	}
	notRead, readsAll := map[*sqlparser.ColName]bool{}, false
	// A node comes after its children, so in reverse an assignment precedes its column.
	for _, node := range slices.Backward(nodes) {
		switch node := node.(type) {
		case *sqlparser.AssignmentExpr:
			notRead[node.Name], use.Assigned = true, addColumn(use.Assigned, node.Name.Qualifier, node.Name.Name)
		case *sqlparser.ValuesFuncExpr:
			notRead[node.Name] = true
		case *sqlparser.ColName:
			if !notRead[node] {
				use.Read = addColumn(use.Read, node.Qualifier, node.Name)
			}
		case *sqlparser.JoinTableExpr:
			readsAll = readsAll || strings.HasPrefix(node.Join, "natural") && len(listAliases(listNodes(node), table)) > 0
			for _, name := range node.Condition.Using {
				use.Read = addColumn(use.Read, sqlparser.TableName{}, name)
			}
		case *sqlparser.Select:
			readsAll = readsAll || slices.ContainsFunc(node.SelectExprs, func(item sqlparser.SelectExpr) bool {
				star, isStar := item.(*sqlparser.StarExpr)
				return isStar && matchesQualifier(star.TableName, qualifiers) &&
					(!star.TableName.IsEmpty() || len(listAliases(listNodes(node.From), table)) > 0)
			})
		}
	}
	for position := 0; readsAll && position < len(table.Columns); position++ {
		use.Read = append(use.Read, table.Columns[position].Name)
	}
	return use
}

func listNodes(tree sqlparser.SQLNode) (nodes []any) {
	preparer := TreePreparer{visit: func(node any) { nodes = append(nodes, node) }}
	_ = preparer.Prepare(tree) // Binding has reported what the preparer refuses.
	return nodes
}

// listAliases returns the alias of each reference to table, or "" for a reference without one.
func listAliases(nodes []any, table *catalog.Table) (aliases []string) {
	for _, node := range nodes {
		if reference, ok := node.(*sqlparser.AliasedTableExpr); ok {
			if name, ok := reference.Expr.(sqlparser.TableName); ok && strings.EqualFold(name.Name.String(), table.Name) {
				aliases = append(aliases, reference.As.String())
			}
		}
	}
	return aliases
}

func matchesQualifier(qualifier sqlparser.TableName, names []string) bool {
	return qualifier.IsEmpty() || slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, qualifier.Name.String()) })
}
