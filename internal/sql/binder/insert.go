package binder

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// minDeferredValueCount is the length of a VALUES list from which the memory of its plan matters more than the time of a reuse.
const minDeferredValueCount = 1024

// insertion is the state of binding one INSERT or REPLACE.
type insertion struct {
	scope
	syntax *ast.Insert
	result *plan.Insert
	// destination is the table or view that the statement names, and scan belongs to the stored table that gets the rows.
	destination *table
	scan        *plan.Scan
	// stored holds the column of the stored table for each element of result.Positions.
	stored []*column
	// rejected is plan.Upsert.Rejected.
	rejected []*plan.Column
}

func (s scope) bindInsert(syntax *ast.Insert) *plan.Insert {
	destinationScope := s
	destinationScope.mayWrite = true
	i := &insertion{scope: s, syntax: syntax, destination: destinationScope.bindNamedTable(syntax.Table)}
	i.result = &plan.Insert{Replaces: syntax.Replaces, Ignores: syntax.Ignores, HasColumnList: len(syntax.Columns) > 0}
	if i.destination.requireWritable(writeInsert); syntax.Replaces {
		i.destination.rejectJoinViewDeletion()
	}
	i.bindColumnList()
	i.result.Table, i.result.CheckOption = i.scan.Table, newCheckOption(i.destination, i.scan, s.binder)
	if conditions := i.destination.viewConditions; syntax.Replaces && len(conditions) > 0 {
		i.result.ReplacedRowCheck = &plan.RowExpression{Value: s.newConjunction(conditions), Columns: i.scan.Output}
	}
	i.result.HidesGeneratedID = !slices.ContainsFunc(i.destination.columns, func(shown *column) bool {
		stored := shown.findStoredColumn()
		return stored != nil && stored.definition.AutoIncrement
	})
	if syntax.Query == nil {
		i.bindRows()
		i.bindUpsert(i.defineRowAlias())
	} else {
		i.bindSource()
	}
	return i.result
}

// listTargetColumns returns the columns of the destination that get the values of a row.
func (i *insertion) listTargetColumns() (listed []*column) {
	for _, name := range i.syntax.Columns {
		found := newNamespace(i.destination).requireColumn(name, clauseSelect)
		if slices.Contains(listed, found) {
			fail(sqlerror.FieldSpecifiedTwice, "Column '%s' specified twice", found.Name)
		}
		listed = append(listed, found)
	}
	if len(listed) > 0 || i.syntax.Query == nil && len(i.syntax.Rows[0]) == 0 {
		return listed
	}
	return slices.DeleteFunc(slices.Clone(i.destination.columns), func(c *column) bool {
		// MySQL 8.4 does not evaluate that default.
		rejectIf(c.isInvisible() && c.definition.Default != nil && c.definition.Default.Expression != "",
			"INSERT without a column list into a table with an invisible column that has a default expression")
		return c.isInvisible()
	})
}

// bindColumnList sets scan, stored and result.Positions.
func (i *insertion) bindColumnList() {
	destination, bases := i.destination, i.destination.listBaseTables()
	if len(bases) > 1 && len(i.syntax.Columns) == 0 {
		fail(sqlerror.ViewNoInsertFieldList, "Can not insert into join view '%s.%s' without fields list", destination.database, destination.name)
	}
	if destination.isWritableView {
		isShown := map[*column]bool{nil: true}
		for _, candidate := range destination.columns {
			if isShown[candidate.findStoredColumn()] {
				failNotWritable(writeInsert, destination.name)
			}
			isShown[candidate.findStoredColumn()] = true
		}
	}
	base := bases[0]
	for index, listed := range i.listTargetColumns() {
		stored := listed.recordWrite(writeInsert)
		if index > 0 && stored.table != base {
			destination.failSeveralBaseTables()
		}
		base, i.stored, i.result.ColumnIndexes = stored.table, append(i.stored, stored), append(i.result.ColumnIndexes, stored.Origin.Index)
	}
	i.scan, i.result.PartitionCheck = base.getScan(), newPartitionCheck(base)
	destination.visitWritePath(func(current *table) {
		if slices.Contains(current.listBaseTables(), base) {
			current.reference.IsDestination, current.reference.DeletesRows = true, i.syntax.Replaces
		}
	})
}

func (i *insertion) bindRows() {
	s, rows, width := i.scope, i.syntax.Rows, len(i.stored)
	s.block, s.clause, s.visible = &block{isEvaluatedOnce: true}, clauseSelect, newNamespace(i.destination)
	for rowIndex, row := range rows {
		if len(row) != width {
			failValueCount(rowIndex + 1)
		}
	}
	values := make([]plan.Expression, len(rows)*width)
	i.result.Rows = make([][]plan.Expression, len(rows))
	for rowIndex, row := range rows {
		bound := values[rowIndex*width:][:width:width]
		for index, value := range row {
			if literal, isLiteral := value.(*ast.Literal); isLiteral && len(values) >= minDeferredValueCount {
				rejectGeneratedColumn(i.stored[index])
				bound[index] = deferredLiteral{literal}
				s.DeferredLiteralCount++
			} else if bound[index] = s.bindAssignedValue(i.stored[index], value); bound[index] != nil {
				i.recordNewRowReads(bound[index])
			}
		}
		i.result.Rows[rowIndex] = bound
	}
	s.rejectSubqueryOn(s.References, i.destination, i.scan.Table, writeInsert)
}

// recordNewRowReads sets result.NewRow if value reads a column of its own row.
func (i *insertion) recordNewRowReads(value plan.Expression) {
	for _, id := range expression.ListColumns(value) {
		columnIndex := i.scan.FindColumnIndex(id)
		rejectIf(columnIndex < 0 || i.scan.Table.Columns[columnIndex].Generated != nil || expression.HasSubquery(value),
			"a value in INSERT that reads a generated column, or a column together with a subquery")
		i.result.NewRow = i.scan.Output
	}
}

func (i *insertion) bindSource() {
	for _, stored := range i.stored {
		rejectGeneratedColumn(stored)
	}
	i.rejectSubqueryOn(i.References, i.destination, i.scan.Table, writeInsert)
	limit, hiddenCount := i.syntax.Query.GetClauses().Limit, 0
	rejectIf(i.assignedVariables != nil && limit != nil && limit.Offset != nil, "an assignment to a user variable in INSERT with OFFSET")
	source := i.bindQuery(i.syntax.Query, queryUse{isOutermost: true, isEvaluatedOnce: true, extendBlock: func(source *scope) {
		if !source.block.isGrouped() {
			i.bindUpsert(source.visible)
			hiddenCount = i.selectUpsertOperands(source.block)
		}
	}})
	if len(source.columns)-hiddenCount != len(i.stored) {
		failValueCount(1)
	}
	// After a grouped query or a set operation, only the destination's columns are visible.
	if i.result.Query = i.convertCopiedColumns(source, i.stored); i.result.Upsert == nil {
		i.bindUpsert(namespace{})
	}
}
