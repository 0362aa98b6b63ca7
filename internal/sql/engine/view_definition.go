package engine

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/parser"
)

var (
	// MySQL prints these literals, operators and functions as they are written.
	plainNumberPattern = regexp.MustCompile(`^(0|[1-9]\d*)(\.\d+)?$`)
	plainStringPattern = regexp.MustCompile(`^[ -&(-\[\]-~]*$`)
	infixOperators     = strings.Fields("+ - * / % & | ^ << >> = <> < <= > >= <=> like")
	plainFunctions     = strings.Fields("abs avg coalesce concat count floor ifnull length lower max min month nullif sum upper year")
	predicateOperators = strings.Fields("= <> < <= > >= <=> like and or not isnull between in")
)

// formatViewDefinition returns VIEW_DEFINITION: MySQL's normalized text if definitionPrinter supports the query, and else the portable one.
func formatViewDefinition(schema *catalog.Catalog, view *catalog.Object) string {
	query, err := parser.ParseQuery(view.Body, parser.ParseMode(view.SQLMode, schema.NameCase))
	if err == nil && view.ColumnNames == nil && !strings.Contains(view.Body, "/*+") {
		if block, isBlock := query.Tree.(*ast.Select); isBlock {
			p := definitionPrinter{schema: schema, database: view.DefaultDatabase}
			if text := p.formatSelect(block); !p.isUnsupported {
				return text
			}
		}
	}
	return formatPortableBody(schema, view)
}

// definitionPrinter prints one query block on base tables.
type definitionPrinter struct {
	schema   *catalog.Catalog
	database string
	// tables are those that the printed expression may read.
	tables []aliasedTable
	// isUnsupported invalidates the output.
	isUnsupported bool
}

type aliasedTable struct {
	*catalog.Table
	alias string
}

func (p *definitionPrinter) markUnsupported() string {
	p.isUnsupported = true
	return ""
}

func formatList[T any](elements []T, format func(T) string) string {
	texts := make([]string, len(elements))
	for i, element := range elements {
		texts[i] = format(element)
	}
	return strings.Join(texts, ",")
}

func formatClause(keyword, text string) string {
	return generic.IfElse(text == "", "", " "+keyword+" "+text)
}

func (p *definitionPrinter) formatSelect(block *ast.Select) string {
	if block.With != nil || block.Limit != nil || block.Having != nil || len(block.From) > 1 || len(block.Windows)+len(block.Locks) > 0 ||
		block.Rollup || block.StraightJoin || block.BigResult || block.BuffersResult || block.CountsAllRows {
		return p.markUnsupported()
	}
	from := formatList(block.From, p.formatTable)
	formatKey := func(key ast.Expression) string {
		_, isPosition := key.(*ast.Literal)
		ast.Walk(key, func(node ast.Node) bool {
			name, isName := node.(*ast.ColumnName)
			p.isUnsupported = p.isUnsupported || isPosition || isName && name.Table.Name == "" && slices.ContainsFunc(block.Items, func(item ast.SelectItem) bool {
				column, isColumn := item.Value.(*ast.ColumnName)
				return catalog.EqualNames(item.Name, name.Name) && (!isColumn || !strings.EqualFold(column.Name, name.Name))
			})
			return true
		})
		return p.formatExpression(key)
	}
	return generic.IfElse(block.Distinct, "select distinct ", "select ") + formatList(block.Items, func(item ast.SelectItem) string {
		// A view replaces an invalid or repeated name.
		first := slices.IndexFunc(block.Items, func(other ast.SelectItem) bool { return catalog.EqualNames(other.Name, item.Name) })
		if item.Name == "" || len(item.Name) > 64 || strings.HasSuffix(item.Name, " ") || block.Items[first].Start != item.Start {
			return p.markUnsupported()
		}
		return p.formatExpression(item.Value) + " AS " + catalog.QuoteIdentifier(item.Name)
	}) + formatClause("from", from) + formatClause("where", p.formatCondition(block.Where)) + formatClause("group by", formatList(block.GroupBy, formatKey)) +
		formatClause("order by", formatList(block.OrderBy, func(order ast.Order) string {
			return formatKey(order.Key) + generic.IfElse(order.Descending, " desc", "")
		}))
}

func (p *definitionPrinter) formatTable(source ast.TableExpression) string {
	switch source := source.(type) {
	case *ast.Table:
		if table := p.schema.Table(cmp.Or(source.Name.Database, p.database), source.Name.Name); table != nil && len(source.Partitions)+len(source.IndexHints) == 0 {
			p.tables = append(p.tables, aliasedTable{table, source.Alias})
			return table.QualifiedName() + generic.IfElse(source.Alias == "", "", " "+catalog.QuoteIdentifier(source.Alias))
		}
	case *ast.Join:
		if _, isFlat := source.Right.(*ast.Table); isFlat && source.Kind != ast.RightJoin && !source.Straight && source.On != nil {
			return "(" + p.formatTable(source.Left) + generic.IfElse(source.Kind == ast.LeftJoin, " left join ", " join ") + p.formatTable(source.Right) +
				" on(" + p.formatCondition(source.On) + "))"
		}
	}
	return p.markUnsupported()
}

func (p *definitionPrinter) formatColumn(name *ast.ColumnName) string {
	var matches []string
	for _, table := range p.tables {
		label := cmp.Or(table.alias, table.Name)
		if columnIndex := table.FindColumn(name.Name); columnIndex >= 0 && cmp.Or(name.Table.Name, label) == label && cmp.Or(name.Table.Database, table.Database) == table.Database {
			matches = append(matches, generic.IfElse(table.alias == "", table.QualifiedName(), catalog.QuoteIdentifier(label))+"."+catalog.QuoteIdentifier(table.Columns[columnIndex].Name))
		}
	}
	if len(matches) != 1 {
		return p.markUnsupported()
	}
	return matches[0]
}

// formatCondition returns "" for nil. It supports only predicates, because MySQL compares any other value with 0.
func (p *definitionPrinter) formatCondition(condition ast.Expression) string {
	if condition == nil {
		return ""
	} else if operation, isOperation := condition.(*ast.Operation); isOperation && slices.Contains(predicateOperators, operation.Name) {
		return p.formatOperation(operation, "")
	}
	return p.markUnsupported()
}

func (p *definitionPrinter) formatExpression(value ast.Expression) string {
	switch value := value.(type) {
	case *ast.ColumnName:
		return p.formatColumn(value)
	case *ast.Operation:
		return p.formatOperation(value, "")
	case *ast.Literal:
		switch {
		case value.Kind == ast.LiteralNull:
			return "NULL"
		case (value.Kind == ast.LiteralInteger || value.Kind == ast.LiteralDecimal) && plainNumberPattern.MatchString(value.Value):
			return value.Value
		case value.Kind == ast.LiteralString && value.Collation == 0 && plainStringPattern.MatchString(value.Value):
			return "'" + value.Value + "'"
		}
	case *ast.Call:
		if value.Database == "" && value.Over == nil && slices.Contains(plainFunctions, value.Name) {
			return value.Name + generic.IfElse(value.Distinct, "(distinct ", "(") + cmp.Or(formatList(value.Arguments, p.formatExpression), "0") + ")"
		}
	}
	return p.markUnsupported()
}

// formatOperation takes the negation "not " or "".
func (p *definitionPrinter) formatOperation(operation *ast.Operation, negation string) string {
	name, operands := operation.Name, operation.Operands
	if len(operands) == 0 {
		return p.markUnsupported()
	}
	switch nested, _ := operands[0].(*ast.Operation); {
	case name == ast.OperatorIsNull:
		return "(" + p.formatExpression(operands[0]) + " is " + negation + "null)"
	case name == ast.OperatorBetween:
		return "(" + p.formatExpression(operands[0]) + " " + negation + "between " + p.formatExpression(operands[1]) + " and " + p.formatExpression(operands[2]) + ")"
	case name == ast.OperatorIn && len(operands) > 2:
		return "(" + p.formatExpression(operands[0]) + " " + negation + "in (" + formatList(operands[1:], p.formatExpression) + "))"
	case negation != "":
	case name == ast.OperatorNot && nested != nil:
		return p.formatOperation(nested, "not ")
	case len(operands) != 2:
	case name == ast.OperatorAnd || name == ast.OperatorOr:
		left := p.formatCondition(operands[0])
		if nested != nil && nested.Name == name && !p.isUnsupported {
			left = left[1 : len(left)-1]
		}
		return "(" + left + " " + name + " " + p.formatCondition(operands[1]) + ")"
	case slices.Contains(infixOperators, name):
		return "(" + p.formatExpression(operands[0]) + " " + name + " " + p.formatExpression(operands[1]) + ")"
	}
	return p.markUnsupported()
}
