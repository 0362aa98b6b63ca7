package binder

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// stage is the step of a block at which an item is computed, if another clause must see the value that the select list shows.
type stage uint8

const (
	beforeGrouping stage = iota
	asGroupKey
	beforeHaving
	beforeWindows
	beforeSort
)

// item is an element of a select list.
type item struct {
	name     string
	hasAlias bool
	// syntax is nil for a column of a wildcard, and value is nil until the item is bound.
	syntax ast.Expression
	value  plan.Expression
	// nodeCount is the size of value.
	nodeCount int
	// column is the column that the item shows unchanged, or nil.
	column *column
	// unrecordedReads are the columns of value, outside its subqueries, that the check of privileges does not cover yet.
	unrecordedReads []*column
	// computed, unless nil, has the value from stage on.
	computed *plan.Column
	stage    stage
	// sentType is Column.SentType for a value that the block itself stores.
	sentType *sqlvalue.Type
	// output is the column of the block's result. It is set when the plan is built.
	output *plan.Column
}

// getResult returns the expression through which the last clauses of the block read the item.
func (i *item) getResult() plan.Expression {
	if i.computed != nil {
		return i.computed
	}
	return i.value
}

// reads reports whether the value of the item depends on one of columns.
func (i *item) reads(columns expression.ColumnSet) bool {
	return len(columns) > 0 && expression.ListColumns(i.value).Intersects(columns)
}

// recordReads adds the columns that the item reads to the check of privileges.
func (i *item) recordReads() {
	for _, c := range i.unrecordedReads {
		c.read()
	}
	i.unrecordedReads = nil
}

// recordItemReads applies recordReads to the items of the block. As in MySQL, an item of a merged table needs privileges only if it
// is used. That excludes an expression that the statement itself defines, whose errors or side effects could show its operands.
func (s *scope) recordItemReads(use queryUse) {
	isMerged := use.mayMerge && s.block.isMergeable && len(s.block.order) == 0
	for _, selected := range s.block.items {
		if !isMerged || selected.column == nil && (len(s.views) == 0 || !expression.IsMovable(selected.value)) {
			selected.recordReads()
		}
	}
}

// showsOuterColumn reports whether selected is a column of an enclosing block.
func (b *block) showsOuterColumn(selected *item) bool {
	return selected.column != nil && !slices.Contains(b.tables, selected.column.table)
}

// expandWildcard adds an item for each column that * or qualifier.* stands for.
func (s *scope) expandWildcard(qualifier ast.Name) {
	columns, isQualified := s.visible.columns, qualifier.Name != ""
	if !isQualified && len(s.visible.tables) == 0 {
		fail(sqlerror.NoTablesUsed, "No tables used")
	}
	if isQualified {
		columns = nil
		for _, candidate := range s.visible.tables {
			if candidate.matches(qualifier) {
				columns = append(columns, candidate.columns...)
			}
		}
		if columns == nil {
			fail(sqlerror.BadTable, "Unknown table '%s'", qualifier.Name)
		}
	}
	s.countExpandedNodes(len(columns))
	for i, shown := range columns {
		if !shown.isInvisible() || shown.isCommon && !isQualified {
			s.block.items = append(s.block.items, &item{name: shown.Name, value: shown.value, column: shown, unrecordedReads: columns[i : i+1]})
			if len(s.views) == 0 { // A wildcard needs privileges even on unused columns. MySQL stores a view without wildcards.
				shown.read()
			}
		}
	}
}

// bindSelectList fills the items of the block. All of them exist before the first subquery can refer to one. dropsWildcard replaces
// * by a constant, as MySQL does in EXISTS.
func (s scope) bindSelectList(list []ast.SelectItem, dropsWildcard bool) {
	b := s.block
	for _, element := range list {
		switch {
		case element.Value != nil:
			b.items = append(b.items, &item{name: element.Name, hasAlias: element.HasAlias, syntax: element.Value})
		case dropsWildcard && element.Table.Name == "":
			b.items = append(b.items, &item{name: "1", value: newInteger(1)})
		default:
			s.expandWildcard(element.Table)
		}
	}
	for _, current := range b.items {
		if current.value != nil {
			continue
		}
		firstNode := s.nodeCount
		s.item = current
		current.value, current.column = s.bindOperand(current.syntax)
		current.nodeCount = s.nodeCount - firstNode
		if name, isName := current.syntax.(*ast.ColumnName); isName && current.hasAlias && s.ignoresAlias(name) {
			current.name = name.Name
		}
		// MySQL names the column of a merged view or derived table as that does, whatever the letter case in the query.
		// CREATE VIEW merges nothing, so a view keeps its own spelling.
		if shown := current.column; shown != nil && !current.hasAlias && shown.merge != notMerged && catalog.EqualNames(shown.Name, current.name) && !s.isInViewDefinition() {
			current.name = shown.Name
		} else if shown != nil && shown.mergedName != nil && current.hasAlias {
			*shown.mergedName = current.name
		}
	}
}

// ignoresAlias reports whether MySQL discards the alias of the select item name. It does so wherever it replaces an outer reference
// by a reference to a result of the enclosing block.
func (s *scope) ignoresAlias(name *ast.ColumnName) bool {
	if s.outer == nil || s.bindProgramVariable(name) != nil {
		return false
	}
	switch found := s.resolveName(name); {
	case found.level == s:
		return false
	case found.item != nil:
		return true
	case found.level.clause == clauseHaving:
		return found.level.block.hasGroupBy || found.column.merge == notMerged
	default:
		return found.level.clause == clauseSelect && found.level.block.hasGroupBy && found.column.merge == notMerged
	}
}

// findItem returns the item that has the name, or else shows the column with that name. It returns nil if there is none.
func (b *block) findItem(name *ast.ColumnName, position clause) *item {
	var byName, byColumn *item
	isColumnAmbiguous := false
	for _, candidate := range b.items {
		hasName := name.Table.Name == "" && catalog.EqualNames(candidate.name, name.Name)
		switch {
		case hasName && (candidate.column == nil || candidate.column.merge == mergedExpression):
			return candidate
		case hasName && byName != nil && byName.column != candidate.column:
			failAmbiguous(name, position)
		case hasName:
			byName = cmp.Or(byName, candidate)
		case candidate.column != nil && candidate.column.matches(name):
			isColumnAmbiguous = isColumnAmbiguous || byColumn != nil && byColumn.column != candidate.column
			byColumn = cmp.Or(byColumn, candidate)
		}
	}
	if byName == nil && isColumnAmbiguous {
		failAmbiguous(name, position)
	}
	return cmp.Or(byName, byColumn)
}

// readItem returns an expression, at s, with the value of an item of the block of level.
func (s *scope) readItem(level *scope, selected *item) plan.Expression {
	if selected.value == nil {
		rejectIf(s.clause == clauseWindow, "the alias of a later select item in a window")
		fail(sqlerror.IllegalReference, "Reference '%s' not supported (forward reference in item list)", selected.name)
	}
	selected.recordReads()
	b, isBeforeGrouping := level.block, level.isInAggregate || level.clause == clauseGroup
	switch {
	case selected.reads(b.windowColumns) && (level != s || s.clause != clauseOrder || s.isInAggregate):
		fail(sqlerror.WindowInvalidWindowFunctionAliasUse, "You cannot use the alias '%s' of an expression containing a window function in this context.'", selected.name)
	case selected.reads(b.aggregateColumns) && (isBeforeGrouping || level != s && s.clause != clauseHaving):
		fail(sqlerror.IllegalReference, "Reference '%s' not supported (reference to group function)", selected.name)
	}
	// MySQL reads the value of the previous group.
	rejectIf(level.clause == clauseSelect && b.hasGroupBy && selected.reads(b.aggregateColumns), "the alias of an aggregate in a subquery of the select list")
	s.countExpandedNodes(selected.nodeCount)
	// A subquery reads the result of a grouped or distinct item, and not its operands, which the result need not determine.
	readsResult := level != s && selected.column == nil && (b.hasGroupBy || b.isDistinct) && !expression.IsConstant(selected.value) && !s.isInAggregateOf(level)
	isVolatile := expression.IsVolatile(selected.value)
	switch {
	case !isVolatile && (!readsResult || isBeforeGrouping):
		return selected.value
	case isBeforeGrouping:
		return s.computeEarly(selected, beforeGrouping)
	case level.clause == clauseHaving:
		return s.computeEarly(selected, beforeHaving)
	case selected.reads(b.windowColumns):
		return s.computeEarly(selected, beforeSort)
	}
	rejectIf(isVolatile && level.clause == clauseSelect, "the alias of a random value or stored function in a subquery of the select list")
	return s.computeEarly(selected, beforeWindows)
}

// computeEarly makes the block compute selected only once, at the stage latest or before it, and returns the column with the result.
func (b *binder) computeEarly(selected *item, latest stage) *plan.Column {
	rejectIf(expression.AssignsVariables(selected.value), unorderedAssignment)
	if selected.computed == nil {
		selected.computed, selected.stage = b.Allocator.NewColumn(selected.name, selected.value.Type()), latest
	}
	rejectIf(selected.stage == asGroupKey && latest == beforeGrouping, "the alias of a random group key in an aggregate or in another key")
	selected.stage = min(selected.stage, latest)
	return selected.computed
}

// describeItems returns the result columns of b.
func (b *block) describeItems() []Column {
	columns, addsNulls := make([]Column, len(b.items)), b.hasRollup || b.isGrouped() && !b.hasGroupBy
	for i, selected := range b.items {
		result := &columns[i]
		if selected.column != nil && !b.showsOuterColumn(selected) {
			*result = selected.column.Column
			result.IsNullable = result.IsNullable || addsNulls
			result.IsDeclaredNotNull = result.IsDeclaredNotNull && !addsNulls
			result.isNotNullDate = result.isNotNullDate && !result.IsNullable
		} else {
			constant, isConstant := selected.value.(*expression.Constant)
			result.Type, result.IsNullable = selected.value.Type(), !isConstant || constant.Value.IsNull()
			result.IsDeclaredNotNull = b.isDeclaredNotNull(selected.value, addsNulls)
		}
		result.Name, result.SentType = selected.name, cmp.Or(selected.sentType, result.SentType)
		result.IsReadFromTable = selected.column != nil && selected.column.merge == notMerged || b.isDistinct || len(b.windowCalls) > 0
		result.hasOwnName = selected.hasAlias || selected.column != nil && (selected.column.hasOwnName || isValidColumnName(selected.name))
		switch {
		case !b.isMergeable:
			result.merge = notMerged
		case selected.column == nil || selected.column.merge == mergedExpression:
			result.merge = mergedExpression
		case selected.column.merge == mergedColumn:
			result.merge, result.mergedName = mergedColumn, selected.column.mergedName
		default:
			result.merge, result.mergedName = mergedColumn, new(selected.name)
		}
	}
	return columns
}

// rejectBitBranches refuses the result columns that choose a BIT and that MySQL sends in the form of another type: the bytes of the
// BIT for a number, or after a temporary table its digits for a BIT.
func (b *block) rejectBitBranches() {
	mayBeStored := b.isDistinct || b.hasGroupBy || len(b.windowCalls) > 0
	for _, selected := range b.items {
		if call, isCall := selected.value.(*expression.Call); isCall && mayBeStored == (call.Type().Kind == catalog.KindBit) {
			for index, operand := range call.Operands() {
				rejectIf(operand.Type().Kind == catalog.KindBit && isBranch(call, index), "IF, CASE or NULLIF of a BIT as this result column; add 0 to the BIT")
			}
		}
	}
}

// isBranch reports whether call may return its operand at index.
func isBranch(call *expression.Call, index int) bool {
	switch isElse := index == len(call.Operands())-1; call.Name {
	case "if", "case":
		return index%2 == 1 || isElse
	case "case of":
		return index > 0 && index%2 == 0 || isElse
	}
	return call.Name == "nullif" && index == 0
}
