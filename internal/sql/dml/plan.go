package dml

import (
	"cmp"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/sql/planner"
)

// Planned is a planned INSERT, REPLACE, UPDATE or DELETE. It is immutable.
type Planned struct {
	Statement
	targets       []*catalog.Table
	registerCount int
}

// ListTargets returns the tables that the statement changes.
func (p *Planned) ListTargets() []*catalog.Table { return p.targets }

// Execute implements Statement.
func (p *Planned) Execute(ctx *expression.Context, writer *Writer) (Outcome, error) {
	for _, table := range p.targets {
		if err := writer.Transaction.CheckCreatedTable(table); err != nil {
			return Outcome{}, err
		}
	}
	ctx.AllocateRegisters(p.registerCount)
	return p.Statement.Execute(ctx, writer)
}

// writePlanner keeps the first error of its builder.
type writePlanner struct {
	builder *planner.Builder
	schema  *catalog.Catalog
	err     error
}

// Plan plans a bound write, whose slices it may modify.
func Plan(builder *planner.Builder, schema *catalog.Catalog, write plan.Write) (*Planned, error) {
	p, planned := &writePlanner{builder: builder, schema: schema}, &Planned{}
	var option, partitionCheck *plan.CheckOption
	switch write := write.(type) {
	case *plan.Insert:
		planned.Statement, planned.targets, option = p.planInsert(write), []*catalog.Table{write.Table}, write.CheckOption
		partitionCheck = write.PartitionCheck
		if check := write.ReplacedRowCheck; check != nil {
			planned.Statement = &viewReplacement{planned.Statement, newStatementExpression(write.Table, check.Columns, p.buildExpression(check.Value))}
		}
	case *plan.Change:
		planned.Statement, option, partitionCheck = p.planChange(write), write.CheckOption, write.PartitionCheck
		for _, target := range write.Targets {
			planned.targets = append(planned.targets, target.Scan.Table)
		}
	}
	for _, option := range []*plan.CheckOption{option, partitionCheck} {
		if option == nil {
			continue
		}
		condition := newStatementExpression(option.Table, option.Condition.Columns, p.buildExpression(option.Condition.Value))
		planned.Statement = &checkedWrite{planned.Statement, option.View, condition}
	}
	planned.registerCount = builder.CountRegisters()
	return planned, p.err
}

// buildExpression returns DEFAULT, which is nil, and a deferred literal unchanged.
func (p *writePlanner) buildExpression(e plan.Expression) plan.Expression {
	if _, isDeferred := e.(plan.DeferredLiteral); e == nil || isDeferred {
		return e
	}
	built, err := p.builder.BuildExpression(e)
	p.err = cmp.Or(p.err, err)
	return built
}

func (p *writePlanner) buildRows(root plan.Node, required expression.ColumnSet) executor.Operator {
	operator, err := p.builder.BuildRows(root, required)
	p.err = cmp.Or(p.err, err)
	return operator
}

// buildAssignments also returns the columns that the values read. columns belongs to table.
func (p *writePlanner) buildAssignments(bound []plan.Assignment, table *catalog.Table, columns []*plan.Column) (assignments []assignment, _ expression.ColumnSet) {
	var values []plan.Expression
	for _, a := range bound {
		if assignments = append(assignments, assignment{a.ColumnIndex, columns[a.ColumnIndex].ID, p.buildExpression(a.Value), a.IsBuffered}); a.Value != nil {
			values = append(values, a.Value)
			p.builder.Properties.RecordAssignment(a.Value, &table.Columns[a.ColumnIndex].Type)
			p.builder.Properties.RecordUpdatedValue(a.Value, &table.Columns[a.ColumnIndex].Type)
		}
	}
	return assignments, expression.ListColumns(values...)
}
