package dml

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysqlcompat"
	"github.com/transload/transload/internal/sqlengine/access"
	"github.com/transload/transload/internal/sqlerror"
)

// Planner turns a bound write into a Statement.
type Planner struct {
	Analyzer *mysqlcompat.Analyzer
	Flags    *sql.QueryFlags
	// IgnoresDeleteErrors is DELETE IGNORE, which the binder does not know.
	IgnoresDeleteErrors bool
	// Plans collects the analyzed trees of the statement, for EXPLAIN.
	Plans []sql.Node
	// Targets collects the tables that the statement changes.
	Targets []*catalog.Table
	// IsStateful is set if the statement must not be executed twice.
	IsStateful bool
}

// Plan returns nil for a node that is not a write.
func (p *Planner) Plan(ctx *sql.Context, bound sql.Node) (Statement, error) {
	switch bound := bound.(type) {
	case *plan.InsertInto:
		return p.planInsert(ctx, bound)
	case *plan.Update:
		source := bound.Child.(*plan.UpdateSource)
		return p.planRowChange(ctx, bound, source.Child, source.UpdateExprs.ExplicitUpdateExprs(), bound.Ignore)
	case *plan.DeleteFrom:
		return p.planRowChange(ctx, bound, bound.Child, nil, p.IgnoresDeleteErrors)
	}
	return nil, nil
}

func (p *Planner) analyze(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	node, err := p.Analyzer.Analyze(ctx, node, p.Flags)
	if err == nil {
		p.Plans, p.IsStateful = append(p.Plans, node), p.IsStateful || !mysqlcompat.IsReusable(ctx, node)
	}
	return node, err
}

// analyzeOver analyzes expressions that are evaluated on the rows of input. A nil expression stays nil.
func (p *Planner) analyzeOver(ctx *sql.Context, input sql.Node, expressions []sql.Expression) (sql.Node, []sql.Expression, error) {
	isNil := func(e sql.Expression) bool { return e == nil }
	analyzed, err := p.analyze(ctx, mysqlcompat.NewExpressionHolder(input, slices.DeleteFunc(slices.Clone(expressions), isNil)))
	if err != nil {
		return nil, nil, err
	}
	results := analyzed.(sql.Expressioner).Expressions()
	expressions = slices.Clone(expressions)
	for i := range expressions {
		if expressions[i] != nil {
			expressions[i], results = results[0], results[1:]
		}
	}
	return analyzed.Children()[0], expressions, nil
}

// splitAssignments returns the column and the value of each assignment in turn, with nil for DEFAULT.
func splitAssignments(assignments []sql.Expression) []sql.Expression {
	var parts []sql.Expression
	for _, e := range assignments {
		set := e.(*expression.SetField)
		if parts = append(parts, set.LeftChild, set.RightChild); isDefaultKeyword(set.RightChild) {
			parts[len(parts)-1] = nil
		}
	}
	return parts
}

func (p *Planner) planRowChange(ctx *sql.Context, bound, input sql.Node, assignments []sql.Expression, ignoresErrors bool) (Statement, error) {
	tables := map[string]*catalog.Table{}
	findTargets(input, "", tables)
	isPure := mysqlcompat.IsPure(ctx, bound)
	input, parts, err := p.analyzeOver(ctx, input, splitAssignments(assignments))
	if err != nil {
		return nil, err
	}
	change := &rowChange{input: input, ignoresErrors: ignoresErrors}
	transform.Inspect(input, func(node sql.Node) bool {
		_, isJoin := node.(*plan.JoinNode)
		change.mayRepeat = change.mayRepeat || isJoin
		return true
	})
	schema, assignedCount := input.Schema(ctx), 0
	for index, column := range schema {
		if column.Name != access.StoredRowColumn {
			continue
		}
		current := target{index: index}
		for i := 0; i < len(parts); i += 2 {
			if field, ok := parts[i].(*expression.GetField); ok && strings.EqualFold(schema[field.Index()].Source, column.Source) {
				position := tables[strings.ToLower(column.Source)].FindColumn(schema[field.Index()].Name)
				current.assignments = append(current.assignments, assignment{position: position, index: field.Index(), value: parts[i+1]})
			}
		}
		if assignedCount += len(current.assignments); len(current.assignments) > 0 || len(assignments) == 0 {
			change.targets, p.Targets = append(change.targets, current), append(p.Targets, tables[strings.ToLower(column.Source)])
		}
	}
	if len(change.targets) == 0 || assignedCount < len(assignments) {
		return nil, sqlerror.NewUnsupported("changing the rows of a view, derived table or system table")
	}
	if isPure && len(tables) == 1 {
		change.pureTarget = p.Targets[0]
	}
	return change, nil
}

// findTargets maps the lowercase alias or name of each table outside derived tables to its definition.
func findTargets(node sql.Node, alias string, tables map[string]*catalog.Table) {
	switch node := node.(type) {
	case *plan.SubqueryAlias:
		return
	case *plan.TableAlias:
		alias = node.Name()
	case *plan.ResolvedTable:
		if table, ok := node.Table.(*access.Table); ok {
			if alias == "" {
				alias = table.Name()
			}
			tables[strings.ToLower(alias)] = table.Definition
		}
	}
	for _, child := range node.Children() {
		findTargets(child, alias, tables)
	}
}

func (p *Planner) planInsert(ctx *sql.Context, bound *plan.InsertInto) (_ Statement, err error) {
	destination := bound.Destination.Children()[0].(*plan.ResolvedTable)
	table, ok := destination.Table.(*access.Table)
	if !ok {
		return nil, sqlerror.NewUnsupported("inserting into a system table")
	}
	insert := &Insert{Table: table.Definition, Replaces: bound.IsReplace, Ignores: bound.Ignore}
	p.Targets = append(p.Targets, table.Definition)
	insert.Columns, _ = table.Definition.FindColumns(bound.ColumnNames) // The binder has checked the names.
	if bound.OnDupExprs.HasUpdates() {
		if insert.onDuplicate, err = p.planOnDuplicate(ctx, bound, destination); err != nil {
			return nil, err
		}
	}
	if values, ok := bound.Source.(*plan.Values); ok {
		insert.Source, err = p.planValues(ctx, values)
		return insert, err
	}
	query, err := p.analyze(ctx, bound.Source)
	insert.Source = NewQuerySource(query)
	return insert, err
}

func (p *Planner) planValues(ctx *sql.Context, values *plan.Values) (_ Source, err error) {
	source := &valuesSource{tuples: values.ExpressionTuples}
	for i, tuple := range source.tuples {
		hasSubquery := false
		for j, e := range tuple {
			if isDefaultKeyword(e) {
				tuple[j] = nil
			} else if !mysqlcompat.IsReusableExpression(ctx, e) {
				hasSubquery = true
			}
		}
		// Only a subquery needs the analyzer, whose cost would dominate a long list of literals.
		if hasSubquery {
			dual := plan.NewResolvedDualTable()
			source.outer = make(sql.Row, len(dual.Schema(ctx)))
			_, source.tuples[i], err = p.analyzeOver(ctx, dual, tuple)
		}
		for j := 0; j < len(tuple) && !hasSubquery && err == nil; j++ {
			if tuple[j] != nil {
				tuple[j], err = mysqlcompat.PrepareExpression(ctx, tuple[j])
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return source, nil
}

// planOnDuplicate evaluates the assignments over a row of the existing values followed by the refused ones. No plan node
// produces that row, so the fields are resolved here by name.
func (p *Planner) planOnDuplicate(ctx *sql.Context, bound *plan.InsertInto, destination *plan.ResolvedTable) ([]assignment, error) {
	table := destination.Table.(*access.Table).Definition
	columnCount := len(table.Columns)
	sourceSchema := bound.Source.Schema(ctx)
	findIndex := func(field *expression.GetField) int {
		if strings.EqualFold(field.Table(), table.Name) {
			return table.FindColumn(field.Name())
		}
		name := field.Name()
		if values, ok := bound.Source.(*plan.Values); ok {
			for column, alias := range values.ColumnNames {
				if strings.EqualFold(alias, field.Name()) {
					name = column
				}
			}
		} else if field.Table() != mysqlcompat.InsertedRowTable {
			i := sourceSchema.IndexOf(name, field.Table())
			if i < 0 {
				return -1
			}
			name = bound.ColumnNames[i]
		}
		if position := table.FindColumn(name); position >= 0 {
			return columnCount + position
		}
		return -1
	}
	rewriter := mysqlcompat.PlanRewriter{Expression: func(_ *sql.Context, e sql.Expression) (sql.Expression, error) {
		field, ok := e.(*expression.GetField)
		if !ok {
			return e, nil
		}
		if index := findIndex(field); index >= 0 {
			return field.WithIndex(index), nil
		}
		return nil, sqlerror.NewUnsupported("a column in ON DUPLICATE KEY UPDATE that is not inserted")
	}}
	parts := splitAssignments(bound.OnDupExprs.ExplicitUpdateExprs())
	for i, e := range parts {
		if e == nil {
			continue
		}
		if transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool { _, ok := e.(*plan.Subquery); return ok }) {
			return nil, sqlerror.NewUnsupported("a subquery in ON DUPLICATE KEY UPDATE")
		}
		e, err := rewriter.RewriteExpression(ctx, e)
		if err == nil {
			parts[i], err = mysqlcompat.PrepareExpression(ctx, e)
		}
		if err != nil {
			return nil, err
		}
		p.IsStateful = p.IsStateful || !mysqlcompat.IsReusableExpression(ctx, parts[i])
	}
	var assignments []assignment
	for i := 0; i < len(parts); i += 2 {
		position := parts[i].(*expression.GetField).Index()
		assignments = append(assignments, assignment{position: position, index: position, value: parts[i+1]})
	}
	return assignments, nil
}
