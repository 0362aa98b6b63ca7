// Package indexkey computes the keys of functional indexes, and recognizes their expressions in a query.
//
// It registers itself with package rowcodec, so every writer of index entries computes them alike: statements, the load, the stream,
// index builds and the scrub. An entry is deleted by computing it again, so the value of an expression is part of the stored format.
package indexkey

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxKeyLength is InnoDB's limit in bytes, and so bounds the characters of a key that MySQL accepts.
const maxKeyLength = 3072

var (
	// defaultSettings give the value of a key.
	defaultSettings = sqlvalue.Settings{
		Mode: sqlvalue.ParseMode(sqlvalue.DefaultSQLMode), TimeZone: time.UTC, Collation: catalog.CollationDefault,
		DivisionScaleIncrement: 4, MaxPacketSize: 64 << 20,
	}
	// lenientMode accepts the most values. A key is unknown if this mode gives another.
	lenientMode = sqlvalue.Mode{AllowInvalidDates: true}
)

// excludedFunctions depend on a session variable that Matches does not compare, or may change with the platform or a time zone's rules.
var excludedFunctions = strings.Fields("aes_encrypt aes_decrypt convert_tz acos asin atan atan2 cos cot exp ln log log10 log2 pow sin tan")

// compiledKey is the bound expression of an index part. It is safe for concurrent use.
type compiledKey struct {
	plan.RowExpression
	// inputs has the positions of the columns that are read, and inputTypes their types.
	inputs                                    []int
	inputTypes                                []catalog.Type
	hasDates, dependsOnTimeZone, extractsWeek bool
	// mayRoundKey says that the result is a DECIMAL from JSON_VALUE, of which a query may compute more digits than the entries have.
	mayRoundKey bool
	hasQuotient bool
	// resultType is that of the expression in a session, from which MySQL derives the type of the key.
	resultType *sqlvalue.Type
	// dependsOnTableCollation says that the same expression in a query may have another value.
	dependsOnTableCollation bool
	// evaluations holds idle values of *evaluation.
	evaluations sync.Pool
}

// environment implements the binder.Environment of an expression that reads only its row.
type environment struct{}

var errNotDeterministic = sqlerror.NewUnsupported("an index on a variable, a subquery or this function")

func (environment) FindRelation(ast.Name, bool) (binder.Relation, error) {
	return binder.Relation{}, errNotDeterministic
}
func (environment) BindParameter(int) plan.Expression                { return expression.Null }
func (environment) BindProgramVariable(ast.Variable) plan.Expression { return nil }
func (environment) BindSystemVariable(*ast.Variable) (plan.Expression, error) {
	return nil, errNotDeterministic
}

func (environment) BindFunction(ast.Name, []plan.Expression, []*catalog.Object) (plan.Expression, error) {
	return nil, errNotDeterministic
}

// compileKey returns nil if text cannot be bound.
func compileKey(table *catalog.Table, text string) *compiledKey {
	key := &compiledKey{dependsOnTimeZone: table.MayDependOnTimeZone(text), extractsWeek: catalog.ExtractsWeek(text)}
	ctx := &newEvaluation().Context
	var err error
	if key.RowExpression, err = binder.BindDefinition(ctx, environment{}, table, text, defaultSettings.Collation); err != nil {
		return nil
	}
	key.resultType = key.Value.Type()
	if key.dependsOnTableCollation = binder.DependsOnTableCollation(ctx, environment{}, table, text); key.dependsOnTableCollation {
		if key.RowExpression, err = binder.BindStoredDefinition(ctx, environment{}, table, text); err != nil {
			return nil
		}
	}
	for _, id := range expression.ListColumns(key.Value) {
		columnIndex := key.findIndex(id)
		key.inputs, key.inputTypes = append(key.inputs, columnIndex), append(key.inputTypes, table.Columns[columnIndex].Type)
	}
	// A date function may also read a number or a string as a date, but then warns of each value that a mode rejects.
	key.hasDates = key.hasClass(sqlvalue.ClassDateTime)
	key.mayRoundKey = key.resultType.Kind == catalog.KindDecimal && expression.Contains(key.Value, func(e plan.Expression) bool { return e.Type().HasHiddenDigits })
	key.hasQuotient = expression.Contains(key.Value, func(e plan.Expression) bool {
		call, isCall := e.(*expression.Call)
		return isCall && call.Name == "/"
	})
	return key
}

// getDivisionScaleIncrement returns the div_precision_increment that gives a quotient the scale of keyType. See ddl.KeyType.
func (k *compiledKey) getDivisionScaleIncrement(keyType *catalog.Type) int {
	increment := defaultSettings.DivisionScaleIncrement + keyType.Scale - k.resultType.Scale
	if !k.hasQuotient || keyType.Kind != catalog.KindDecimal || increment < 0 {
		return defaultSettings.DivisionScaleIncrement
	}
	return increment
}

// resolveType implements ddl.TypeResolver.
func resolveType(table *catalog.Table, tree ast.Expression, session *ddl.Session) *sqlvalue.Type {
	ctx := &newEvaluation().Context
	ctx.Collation = cmp.Or(session.Collation, ctx.Collation)
	ctx.DivisionScaleIncrement = *cmp.Or(session.DivisionScaleIncrement, &defaultSettings.DivisionScaleIncrement)
	bound, err := binder.BindRowExpression(ctx, environment{}, table, tree)
	if err != nil {
		return nil
	}
	return bound.Value.Type()
}

// getCompiledKey is compileKey for a part with a Key, which keeps the result.
func getCompiledKey(table *catalog.Table, part *catalog.IndexPart) *compiledKey {
	if part.Key.Compiled.Load() == nil {
		part.Key.Compiled.Store(compileKey(table, part.Expression))
	}
	return part.Key.Compiled.Load().(*compiledKey)
}

// isInUniqueIndex requires a part with a Key.
func isInUniqueIndex(table *catalog.Table, part *catalog.IndexPart) bool {
	return slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool {
		return index.Unique && slices.ContainsFunc(index.Parts, func(other catalog.IndexPart) bool { return other.Key == part.Key })
	})
}

func (k *compiledKey) findIndex(id expression.ColumnID) int { return int(id - k.Columns[0].ID) }

func (k *compiledKey) hasClass(class sqlvalue.Class) bool {
	return expression.Contains(k.Value, func(e plan.Expression) bool { return e.Type().Class() == class })
}

// isUnstable reports whether e may have another value for the same row at another time, or on another node.
func isUnstable(e plan.Expression) bool {
	call, isCall := e.(*expression.Call)
	return isCall && (call.Function.IsVolatile || call.Function.ReadsClock || slices.Contains(excludedFunctions, call.Name))
}

// DescribeKey implements rowcodec.KeyEvaluator.
func (evaluator) DescribeKey(table *catalog.Table, text string, isUnique bool) *catalog.ComputedKey {
	key := compileKey(table, text)
	if key == nil || len(key.inputs) == 0 || expression.Contains(key.Value, isUnstable) || isUnique && key.dependsOnTimeZone ||
		slices.ContainsFunc(key.inputs, func(columnIndex int) bool { return table.Columns[columnIndex].IsVirtual() }) {
		return nil
	}
	if keyType, isIndexable := getKeyType(key.resultType); isIndexable {
		return &catalog.ComputedKey{Type: keyType, Inputs: key.inputs}
	}
	return nil
}

// getKeyType returns a type that holds every value of t and orders them alike.
func getKeyType(t *sqlvalue.Type) (_ catalog.Type, isIndexable bool) {
	switch {
	case t.Class() == sqlvalue.ClassInteger:
		return catalog.Type{Kind: catalog.KindBigInt, Unsigned: t.Unsigned}, true
	case t.Kind == catalog.KindDecimal:
		return catalog.Type{Kind: t.Kind, Precision: min(t.Precision+1, sqlvalue.MaxPrecision), Scale: t.Scale}, true
	case t.Class() == sqlvalue.ClassDouble:
		return catalog.Type{Kind: catalog.KindDouble}, true
	case t.Kind == catalog.KindTimestamp:
		return catalog.Type{Kind: catalog.KindDateTime, Scale: t.Scale}, true
	case t.Kind.IsTemporal():
		return catalog.Type{Kind: t.Kind, Scale: t.Scale}, true
	}
	keyType := catalog.Type{Kind: catalog.KindVarChar, Length: maxKeyLength, Collation: t.Collation}
	if t.IsBinaryString() {
		keyType.Kind = catalog.KindVarBinary
	} else if t.Coercibility == sqlvalue.CoercibilityNumeric { // The text of a date is compared in the collation of the other operand.
		keyType.Collation = defaultSettings.Collation
	}
	return keyType, t.Kind.IsString()
}

func (environment) AllowsMerging() bool { return true }
