package ddl

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/sql/lexer"
)

// maxColumnCount is InnoDB's limit.
const maxColumnCount = 1017

// volatileFunctions may return different results for one row.
var volatileFunctions = strings.Fields(`now curdate curtime sysdate utc_timestamp utc_date utc_time unix_timestamp rand random_bytes uuid
	uuid_short user current_user session_user system_user current_role database connection_id version`)

// unsafeFunctions are the volatileFunctions whose results a replica cannot reproduce from the statement.
var unsafeFunctions = strings.Fields(`sysdate rand random_bytes uuid uuid_short user current_user session_user system_user current_role version`)

// forbiddenFunctions may appear in no expression of a table.
var forbiddenFunctions = strings.Fields(`sleep benchmark get_lock release_lock release_all_locks is_free_lock is_used_lock load_file
	last_insert_id found_rows row_count values source_pos_wait master_pos_wait wait_for_executed_gtid_set`)

var aggregateFunctions = strings.Fields(`sum count avg min max std stddev stddev_pop stddev_samp variance var_pop var_samp group_concat
	bit_and bit_or bit_xor json_arrayagg json_objectagg`)

// expressionContext holds the error numbers that MySQL uses for one kind of expression.
type expressionContext struct {
	description                                               string
	function, subquery, variable, autoIncrement, oldReference uint16
}

var (
	generatedContext = expressionContext{"generated column", sqlerror.GeneratedColumnNamedFunctionIsNotAllowed, sqlerror.GeneratedColumnFunctionIsNotAllowed, sqlerror.DefaultValueGeneratedVariables, sqlerror.GeneratedColumnReferenceAutoIncrement, sqlerror.DependentByGeneratedColumn}
	defaultContext   = expressionContext{"default value expression of column", sqlerror.DefaultValueGeneratedNamedFunctionIsNotAllowed, sqlerror.DefaultValueGeneratedFunctionIsNotAllowed, sqlerror.DefaultValueGeneratedVariables, sqlerror.DefaultValueGeneratedReferenceAutoIncrement, sqlerror.DependentByDefaultGeneratedValue}
	checkContext     = expressionContext{"check constraint", sqlerror.CheckConstraintNamedFunctionIsNotAllowed, sqlerror.CheckConstraintFunctionIsNotAllowed, sqlerror.CheckConstraintVariables, sqlerror.CheckConstraintRefersAutoIncrementColumn, sqlerror.DependentByCheckConstraint}
	indexContext     = expressionContext{"functional index", sqlerror.FunctionalIndexFunctionIsNotAllowed, sqlerror.FunctionalIndexFunctionIsNotAllowed, sqlerror.FunctionalIndexFunctionIsNotAllowed, sqlerror.FunctionalIndexReferenceAutoIncrement, sqlerror.DependentByFunctionalIndex}
	partitionContext = expressionContext{"partitioning function of", sqlerror.PartitionFunctionIsNotAllowed, sqlerror.PartitionFunctionIsNotAllowed, sqlerror.PartitionFunctionIsNotAllowed, 0, sqlerror.DependentByPartitionFunction}
)

// parseStored parses an expression of the catalog.
func (p *planner) parseStored(text string) *syntax.Expression {
	expression, err := syntax.ParseExpression(text)
	if err != nil {
		p.failWith(err)
	}
	return expression
}

// checkExpression validates an expression of the new table and returns the positions of its columns.
// isOld tells that the old table had it, so that a missing column was dropped or renamed.
func (b *tableBuilder) checkExpression(context expressionContext, owner string, e *syntax.Expression, isOld bool) []int {
	switch {
	case context == indexContext && !isOld && listDefaultReferences(e.Text) != nil:
		b.failForClient(context.function, "Expression of %s '%s' contains a disallowed function: default.", context.description, owner)
	case e.HasSubquery:
		b.fail(context.subquery, "Expression of %s '%s' contains a disallowed function.", context.description, owner)
	case e.HasRow && !isOld && (context == generatedContext || context == indexContext):
		b.failForClient(sqlerror.GeneratedColumnRowValue, "Expression of %s '%s' cannot refer to a row value.", context.description, owner)
	case e.HasRow && !isOld:
		b.rejectIfReplayed("a row value in %s %s", context.description, owner)
	case context != indexContext && countArrayCasts(e.Text) > 0:
		b.reject("CAST( .. AS .. ARRAY) outside of a functional index")
	case e.HasVariable:
		b.fail(context.variable, "Expression of %s '%s' cannot refer to a user or system variable.", context.description, owner)
	}
	if e.HasInvalidCount && !isOld {
		b.rejectIfReplayed("a string as a length or position in %s %s", context.description, owner)
	}
	for _, name := range e.Functions {
		isVolatile := slices.Contains(volatileFunctions, name) && (name != "unix_timestamp" || context != partitionContext)
		if slices.Contains(aggregateFunctions, name) {
			b.fail(sqlerror.InvalidGroupFunctionUse, "Invalid use of group function")
		} else if slices.Contains(forbiddenFunctions, name) || (isVolatile && context != defaultContext) {
			b.failForClient(context.function, "Expression of %s '%s' contains a disallowed function: %s.", context.description, owner, name)
		}
	}
	isSetAgain := context == defaultContext && slices.ContainsFunc(b.change.ColumnEdits, func(edit syntax.ColumnEdit) bool { return catalog.EqualNames(edit.Name, owner) })
	var columnIndexes []int
	for _, name := range e.Columns {
		columnIndex := b.table.FindColumn(name)
		isReplaced := isOld && columnIndex >= 0 && b.sources[columnIndex] != b.old.FindColumn(name) &&
			(b.sources[columnIndex] != NewColumn || context != partitionContext && !isSetAgain && b.session.isClient())
		// MySQL also rejects a RENAME COLUMN that keeps the name, except for a check.
		isRenamed := isOld && context != checkContext && b.session.isClient() && slices.ContainsFunc(b.change.ColumnEdits, func(edit syntax.ColumnEdit) bool {
			return edit.NewName != "" && catalog.EqualNames(edit.Name, name)
		})
		switch {
		case (columnIndex < 0 && isOld) || isReplaced || isRenamed:
			b.fail(context.oldReference, "Column '%s' is used by %s '%s' and cannot be dropped or renamed.", name, context.description, owner)
		case columnIndex < 0:
			b.fail(sqlerror.UnknownColumn, "Unknown column '%s' in '%s %s'", name, context.description, owner)
		case b.table.Columns[columnIndex].AutoIncrement && context.autoIncrement != 0:
			b.fail(context.autoIncrement, "Expression of %s '%s' cannot refer to an auto-increment column.", context.description, owner)
		default:
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	return columnIndexes
}

// countArrayCasts counts CAST(... AS type ARRAY) in the Text of an expression.
func countArrayCasts(text string) (count int) {
	for c := lexer.NewCursor(text, lexer.Mode{}); c.Token.Kind != lexer.End; c.Advance() {
		if c.IsAt("array") && c.Peek().Is(")") {
			count++
		}
	}
	return count
}

// checkColumns validates what depends on the whole list of columns and indexes.
func (b *tableBuilder) checkColumns() {
	columns := b.table.Columns
	if len(columns) == 0 {
		b.fail(sqlerror.TableMustHaveAVisibleColumn, "A table must have at least one visible column.")
	}
	autoIncrementCount := 0
	for columnIndex := range columns {
		b.checkColumnExpression(columnIndex)
		if source := b.sources[columnIndex]; source != NewColumn && columns[columnIndex].IsVirtual() != b.old.Columns[source].IsVirtual() {
			b.fail(sqlerror.UnsupportedActionOnGeneratedColumn, "'Changing the STORED status' is not supported for generated columns.")
		}
		if !columns[columnIndex].AutoIncrement {
			continue
		}
		autoIncrementCount++
		if autoIncrementCount > 1 || !slices.ContainsFunc(b.indexes, func(index *catalog.Index) bool { return index.StartsWith([]int{columnIndex}) }) {
			b.failForClient(sqlerror.WrongAutoKey, "Incorrect table definition; there can be only one auto column and it must be defined as a key")
		}
	}
	if !slices.ContainsFunc(columns, func(column catalog.Column) bool { return !column.Invisible }) {
		b.fail(sqlerror.TableMustHaveAVisibleColumn, "A table must have at least one visible column.")
	}
	if getRowSize(columns) > maxRowSize {
		b.failForClient(sqlerror.TooBigRowSize, "Row size too large. The maximum row size for the used table type, not counting BLOBs, is 65535. "+
			"This includes storage overhead, check the manual. You have to change some columns to TEXT or BLOBs")
	}
}

// getExpression returns the text that generates column or computes its default, or "".
func getExpression(column *catalog.Column) string {
	switch {
	case column.Generated != nil:
		return column.Generated.Expression
	case column.Default != nil:
		return column.Default.Expression
	default:
		return ""
	}
}

func (b *tableBuilder) checkColumnExpression(columnIndex int) {
	column, definition := &b.table.Columns[columnIndex], b.definitions[columnIndex]
	context, errorNumber := defaultContext, uint16(sqlerror.DefaultValueGeneratedNonPrior)
	if column.Generated != nil {
		context, errorNumber = generatedContext, sqlerror.GeneratedColumnNonPrior
	}
	var expression *syntax.Expression
	switch {
	case definition != nil && definition.Generated != nil:
		expression = definition.Generated
	case definition != nil && definition.Default != nil && definition.Default.Expression != nil:
		expression = definition.Default.Expression
	case getExpression(column) != "":
		expression = b.parseStored(getExpression(column))
	default:
		return
	}
	isOld := definition == nil && b.sources[columnIndex] != NewColumn && getExpression(&b.old.Columns[b.sources[columnIndex]]) == getExpression(column)
	for _, input := range b.checkExpression(context, column.Name, expression, isOld) {
		if other := &b.table.Columns[input]; input >= columnIndex && getExpression(other) != "" {
			b.fail(errorNumber, "Expression of %s '%s' can refer only to computed columns defined prior to it.", context.description, column.Name)
		}
	}
}

// getRowSize returns the size of a row in the MySQL server's format.
func getRowSize(columns []catalog.Column) int {
	size, nullableCount := 0, 0
	for i := range columns {
		t := &columns[i].Type
		switch {
		case t.Kind.IsLargeObject():
			const pointerSize = 8
			size += pointerSize + getLengthSize(t.MaxSize())
		case t.Kind == catalog.KindVarChar || t.Kind == catalog.KindVarBinary:
			size += t.MaxSize() + getLengthSize(t.MaxSize())
		default:
			size += t.MaxSize()
		}
		if columns[i].Nullable {
			nullableCount++
		}
	}
	return size + (nullableCount+7)/8
}

func getLengthSize(maxLength int) int {
	size := 1
	for maxLength>>(8*size) != 0 {
		size++
	}
	return size
}
