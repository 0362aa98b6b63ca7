package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// functionChange describes calls whose value differs between two releases. Indexes with such a call are not used during an upgrade,
// so hasChangedOperands should be as narrow as the change.
type functionChange struct {
	// version is the first statemachine.FunctionsVersion with the new values.
	version int
	// names has values of expression.Call.Name. nil stands for every function whose result is not a floating-point number.
	names              []string
	hasChangedOperands func(operands []expression.Expression) bool
}

// functionChanges must have an entry for each change of a function that an index or a generated column may call.
var functionChanges = []functionChange{
	// A JSON condition is converted to a number.
	{2, []string{"if", "case"}, hasJSONCondition},
	// These compare FLOAT(M,D) and DOUBLE(M,D) without a tolerance.
	{2, []string{"in", "case of"}, matchAnyOperand(func(t *sqlvalue.Type) bool {
		return (t.Kind == catalog.KindFloat || t.Kind == catalog.KindDouble) && t.Scale < sqlvalue.VariableScale
	})},
	// The bounds of a TIME are converted differently.
	{2, []string{"between"}, func(operands []expression.Expression) bool { return operands[0].Type().Kind == catalog.KindTime }},
	// The text of a very small or very large value of a FLOAT or DOUBLE column has another notation.
	{2, nil, matchAnyOperand(func(t *sqlvalue.Type) bool {
		return t.IsColumn && t.Class() == sqlvalue.ClassDouble && t.Scale == sqlvalue.VariableScale
	})},
	// The letters of swe7 that replace ASCII characters are converted.
	{2, nil, matchAnyOperand(func(t *sqlvalue.Type) bool { return t.Collation.IsSwe7() })},
	// The result has another collation, on which an enclosing comparison may depend.
	{2, []string{"nullif"}, func(operands []expression.Expression) bool {
		return operands[0].Type().Kind.IsTemporal() || operands[0].Type().Kind == catalog.KindYear
	}},
	// A named zone had the rules of the leader's host.
	{3, []string{"convert_tz"}, func(operands []expression.Expression) bool {
		return slices.ContainsFunc(operands[1:], mayHaveText(func(zone string) bool { return !strings.Contains(zone, ":") && !strings.EqualFold(zone, "UTC") }))
	}},
	// required, multipleOf and pattern follow MySQL instead of the specification.
	{3, []string{"json_schema_valid"}, func([]expression.Expression) bool { return true }},
	// A date from GREATEST or LEAST that sql_mode rejects is compared as NULL.
	{3, []string{"=", "<>", "<=>", "<", "<=", ">", ">=", "between", "in", "case of", "nullif", "row =", "row <", "row <=", "row >", "row >="},
		func(operands []expression.Expression) bool { return slices.ContainsFunc(operands, isExtremeDate) }},
	// JSON_VALUE keeps the digits that its type does not show, and accepts other texts as dates and times.
	{3, []string{"json_value"}, matchAnyOperand(func(t *sqlvalue.Type) bool { return t.Kind == catalog.KindDecimal || t.Kind.IsTemporal() })},
	// A pattern with that many % matched nothing.
	{3, []string{"like"}, func(operands []expression.Expression) bool {
		return mayHaveText(func(pattern string) bool { return strings.Count(pattern, "%") >= 32 })(operands[1])
	}},
	// An enclosing function reads the fields that the type of JSON_VALUE lacks, and NULL for an invalid date from a nested GREATEST or LEAST.
	{4, []string{"untruncated json_value", "valid date"}, func([]expression.Expression) bool { return true }},
	// An IN list of rows compares the text of JSON elements.
	{4, []string{"row ="}, func(operands []expression.Expression) bool {
		return slices.ContainsFunc(operands, func(e expression.Expression) bool { return expression.Contains(e, expression.IsJSONText) })
	}},
}

func matchAnyOperand(isChanged func(*sqlvalue.Type) bool) func([]expression.Expression) bool {
	return func(operands []expression.Expression) bool {
		return slices.ContainsFunc(operands, func(operand expression.Expression) bool { return isChanged(operand.Type()) })
	}
}

func isExtremeDate(e expression.Expression) bool {
	call, isCall := e.(*expression.Call)
	return isCall && (call.Name == "greatest" || call.Name == "least") && call.Type().Class() == sqlvalue.ClassDateTime
}

// mayHaveText returns a predicate that is false only for a literal whose text does not satisfy matches.
func mayHaveText(matches func(text string) bool) func(expression.Expression) bool {
	return func(e expression.Expression) bool {
		constant, isConstant := e.(*expression.Constant)
		return !isConstant || matches(fmt.Sprint(constant.Value.Datum))
	}
}

// hasJSONCondition takes pairs of a condition and a result, which a default result may follow.
func hasJSONCondition(operands []expression.Expression) bool {
	for branch := range slices.Chunk(operands, 2) {
		if len(branch) == 2 && branch[0].Type().Class() == sqlvalue.ClassJSON {
			return true
		}
	}
	return false
}

// hasChangedSince reports whether an expression of table may have had another value in the functions version.
func (b definitionBinder) hasChangedSince(version int, table *catalog.Table, text string) (hasChanged bool) {
	isChangedCall := func(e expression.Expression) bool {
		call, isCall := e.(*expression.Call)
		return isCall && slices.ContainsFunc(functionChanges, func(change functionChange) bool {
			isNamed := slices.Contains(change.names, call.Name) || change.names == nil && call.Type().Class() != sqlvalue.ClassDouble
			return change.version > version && isNamed && change.hasChangedOperands(call.Operands())
		})
	}
	// The values of an expression that does not bind were computed by the source.
	_ = b.run(func() error {
		bound, err := b.session.bindRowExpression(b.ctx, table, text)
		// The changes before version 1 are not listed.
		hasChanged = err == nil && (version == 0 || version < 2 && hasChangedCharacterSet(text, bound.Value) || expression.Contains(bound.Value, isChangedCall) ||
			version < 3 && expression.Contains(bound.Value, hasChangedConversion) ||
			version < 3 && binder.DependsOnTableCollation(b.ctx, &environment{session: b.session, ctx: b.ctx}, table, text))
		return err
	})
	return hasChanged
}

// hasChangedConversion reports whether release 96ea947 may convert e to or from another type differently, in any function or in a store:
// the sign of the last member of a SET, and the backslash of sjis.
func hasChangedConversion(e expression.Expression) bool {
	const maxSetSize = 64
	t := e.Type()
	return t.Kind == catalog.KindSet && len(t.Labels) == maxSetSize || isSJIS(t.Collation)
}

func isSJIS(collation catalog.Collation) bool {
	return collation != 0 && collation.CharsetName() == "sjis"
}

// readsUCA400Weights reports whether an expression of table compares text in a collation whose weights of U+FFFF have changed.
func (b definitionBinder) readsUCA400Weights(table *catalog.Table, text string) (isFound bool) {
	_ = b.run(func() error { // As in hasChangedSince.
		bound, err := b.session.bindRowExpression(b.ctx, table, text)
		isFound = err == nil && expression.Contains(bound.Value, func(e expression.Expression) bool {
			call, isCall := e.(*expression.Call)
			return isCall && slices.ContainsFunc(call.Function.ListCollations(), catalog.Collation.IsUCA400)
		})
		return err
	})
	return isFound
}

// isStoredAsText is expression.IsStoredAsText for a generated column. Before functions version 4, it stored the value by its type.
func (b definitionBinder) isStoredAsText(table *catalog.Table, column *catalog.Column) (isText bool) {
	_ = b.run(func() error { // As in hasChangedSince.
		bound, err := b.session.bindRowExpression(b.ctx, table, column.Generated.Expression)
		isText = err == nil && expression.IsStoredAsText(bound.Value, &column.Type)
		return err
	})
	return isText
}

// adaptToEarlierRelease returns the definition in which text has the value that release 96ea947 computed for target, which may be nil.
// rowError is set if target stores a value that this release may be unable to compute.
func (b definitionBinder) adaptToEarlierRelease(table *catalog.Table, text string, target *catalog.Column) (adapted *catalog.Table, rowError error) {
	const functionsVersion = 2
	adapted = new(*table)
	adapted.Collation = catalog.CollationDefault
	if target != nil && !target.IsVirtual() && b.hasChangedSince(functionsVersion, adapted, text) {
		rowError = sqlerror.NewUnsupported("repeating the evaluation of %s by an earlier release, whose functions give other values; "+
			"restore with the binary of that release, or from a later backup", text)
	}
	return adapted, rowError
}

// hasChangedCharacterSet reports whether release 637b8e9 ignores a collation in text, or may convert its value from swe7 differently.
func hasChangedCharacterSet(text string, value expression.Expression) bool {
	return strings.Contains(text, catalog.MySQL57CollationMark) || value.Type().Collation.IsSwe7()
}

// staleKeys has the parts of a table that may hold values of an earlier functions version.
type staleKeys struct {
	indexNames     []string
	columnIndexes  []int
	hasUniqueIndex bool
}

type staleKeysCacheKey struct {
	table            *catalog.Table
	functionsVersion int
}

// findStaleKeys returns the zero value outside upgrades. table may be from an earlier catalog than that of state.
func (e *Engine) findStaleKeys(state *statemachine.State, table *catalog.Table) (stale staleKeys) {
	if table.IsTemporary() || !slices.ContainsFunc(table.Indexes, table.IsIndexOnExpression) {
		return stale
	}
	key := staleKeysCacheKey{table, state.GetTableFunctionsVersion(table.ID)}
	if key.functionsVersion >= statemachine.FunctionsVersion {
		if hasReplacedIndex(table, state.Catalog.TableByID(table.ID)) { // The snapshot of table may predate the rebuild.
			return e.newDefinitionBinder(context.Background(), state.Catalog).listStaleKeys(1, table)
		}
		return stale
	}
	if cached, isCached := e.staleKeys.Load(key); isCached {
		return cached.(staleKeys)
	}
	stale = e.newDefinitionBinder(context.Background(), state.Catalog).listStaleKeys(key.functionsVersion, table)
	e.staleKeys.Store(key, stale)
	return stale
}

// findKeysToCheck returns the result of findStaleKeys together with the keys that differ only for text with U+FFFF. Those stay in use until the check.
func (e *Engine) findKeysToCheck(state *statemachine.State, table *catalog.Table) staleKeys {
	version := state.GetTableFunctionsVersion(table.ID)
	if version >= 3 || !slices.ContainsFunc(table.Indexes, table.IsIndexOnExpression) {
		return e.findStaleKeys(state, table)
	}
	b := e.newDefinitionBinder(context.Background(), state.Catalog)
	return b.listKeysOfExpressions(version, table, func(text string) bool {
		return b.hasChangedSince(version, table, text) || b.readsUCA400Weights(table, text)
	})
}

// hasReplacedIndex reports whether newest, which may be nil, lacks an index of table.
func hasReplacedIndex(table, newest *catalog.Table) bool {
	return newest != table && newest != nil && slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool {
		return !slices.ContainsFunc(newest.Indexes, func(other *catalog.Index) bool { return other.ID == index.ID })
	})
}

func (b definitionBinder) listStaleKeys(version int, table *catalog.Table) staleKeys {
	return b.listKeysOfExpressions(version, table, func(text string) bool { return b.hasChangedSince(version, table, text) })
}

// listKeysOfExpressions returns the keys of table that depend on an expression that satisfies isChanged, or on a store that differs from that of version.
func (b definitionBinder) listKeysOfExpressions(version int, table *catalog.Table, isChanged func(text string) bool) (stale staleKeys) {
	var changedColumns []int
	hasChanged := func(text string) bool {
		return slices.ContainsFunc(changedColumns, func(input int) bool { return table.Columns[input].MayBeReadBy(text) }) || isChanged(text)
	}
	for columnIndex, column := range table.Columns {
		if column.IsVirtual() && (hasChanged(column.Generated.Expression) || version < 2 && column.Type.Collation.IsSwe7() ||
			version < 3 && isSJIS(column.Type.Collation) || version < 4 && b.isStoredAsText(table, &column)) {
			changedColumns = append(changedColumns, columnIndex)
		}
	}
	for _, index := range table.Indexes {
		if slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			if part.Expression != "" {
				return hasChanged(part.Expression) || version < 4 && ddl.HasRescaledKey(table, &part)
			}
			return slices.Contains(changedColumns, part.Column)
		}) {
			stale.indexNames, stale.hasUniqueIndex = append(stale.indexNames, index.Name), stale.hasUniqueIndex || index.Unique
		}
	}
	stale.columnIndexes = changedColumns
	return stale
}
