package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// BindRowExpression binds an expression of a statement that reads the columns of one row of table.
func BindRowExpression(ctx *expression.Context, environment Environment, table *catalog.Table, tree ast.Expression) (plan.RowExpression, error) {
	return (&binder{ctx: ctx, environment: environment, isTableDefinition: true}).bindRowExpression(table, tree)
}

// BindLoadedValue is BindRowExpression for the SET clause of LOAD DATA, whose value follows the version of MySQL.
func BindLoadedValue(ctx *expression.Context, environment Environment, table *catalog.Table, tree ast.Expression) (plan.RowExpression, error) {
	return (&binder{ctx: ctx, environment: environment}).bindRowExpression(table, tree)
}

// BindDefinition binds text, an expression of the definition of table, with connection as collation_connection.
// Neither that nor NO_BACKSLASH_ESCAPES affects its literals.
func BindDefinition(ctx *expression.Context, environment Environment, table *catalog.Table, text string, connection catalog.Collation) (plan.RowExpression, error) {
	defer func(settings sqlvalue.Settings) { ctx.Settings = settings }(ctx.Settings)
	ctx.Collation, ctx.Mode.NoBackslashEscapes = connection, false
	tree, err := parser.ParseExpression(text)
	if err != nil {
		return plan.RowExpression{}, err
	}
	b := &binder{ctx: ctx, environment: environment, isTableDefinition: true, storedColumn: findStoredColumn(table, text), literalCollation: catalog.CollationDefault}
	bound, err := b.bindRowExpression(table, tree)
	if err == nil && b.storedColumn != nil {
		bound.Value = restoreStoredFields(bound.Value, b.storedColumn)
	}
	return bound, err
}

// findStoredColumn returns a generated column of table with the expression text, if all those are STORED and get the same value from it.
func findStoredColumn(table *catalog.Table, text string) (found *catalog.Column) {
	for index := range table.Columns {
		if column := &table.Columns[index]; column.Generated != nil && column.Generated.Expression == text {
			if column.IsVirtual() || found != nil && found.Type.Kind.IsTemporal() != column.Type.Kind.IsTemporal() {
				return nil
			}
			found = column
		}
	}
	return found
}

// BindStoredDefinition is BindDefinition in the collation of table, in which MySQL evaluates its expressions. Releases up to 96ea947
// used catalog.CollationDefault, which remains for an expression that they have stored and MySQL rejects, and for the functions
// that cannot return text in a character set such as utf16.
func BindStoredDefinition(ctx *expression.Context, environment Environment, table *catalog.Table, text string) (plan.RowExpression, error) {
	bound, err := BindDefinition(ctx, environment, table, text, table.GetExpressionCollation())
	if IsCollationConflict(err) || sqlvalue.IsWide(table.GetExpressionCollation()) && sqlerror.HasNumber(err, sqlerror.NotSupportedYet) {
		return BindDefinition(ctx, environment, table, text, catalog.CollationDefault)
	}
	return bound, err
}

// IsCollationConflict reports whether err is an illegal mix of collations.
func IsCollationConflict(err error) bool {
	return slices.ContainsFunc([]uint16{sqlerror.CannotAggregateTwoCollations, sqlerror.CannotAggregateThreeCollations, sqlerror.CannotAggregateCollations},
		func(number uint16) bool { return sqlerror.HasNumber(err, number) })
}

// DependsOnTableCollation reports whether text may have another value in BindStoredDefinition than in catalog.CollationDefault.
func DependsOnTableCollation(ctx *expression.Context, environment Environment, table *catalog.Table, text string) bool {
	collation := table.GetExpressionCollation()
	if collation == catalog.CollationDefault {
		return false
	}
	stored, storedErr := BindStoredDefinition(ctx, environment, table, text)
	inDefault, defaultErr := BindDefinition(ctx, environment, table, text, catalog.CollationDefault)
	if storedErr != nil || defaultErr != nil {
		return storedErr == nil
	}
	// The text of a number or date is ASCII, which has the same bytes in most character sets.
	mayChangeBytes := sqlvalue.IsWide(collation) || collation == catalog.CollationBinary || collation.CharsetName() != "utf8mb4" && !sqlvalue.IsASCII(text)
	// A merge of the table's collation with that of a literal can give a third one.
	listUses := func(bound plan.RowExpression) (uses []catalog.Collation) {
		expression.Visit(bound.Value, func(e plan.Expression) {
			if call, isCall := e.(*expression.Call); isCall {
				if uses = append(uses, call.Function.ListCollations()...); mayChangeBytes && call.Type().Collation == collation {
					uses = append(uses, collation)
				}
			}
		})
		return uses
	}
	return !slices.Equal(listUses(stored), listUses(inDefault))
}

func (b *binder) bindRowExpression(table *catalog.Table, tree ast.Expression) (bound plan.RowExpression, err error) {
	s := scope{binder: b, database: table.Database, block: &block{}, clause: clauseSelect}
	err = catchFailure(func() {
		reference := &Reference{Relation: Relation{Table: table}, Database: table.Database, Name: table.Name}
		s.visible = newNamespace(s.bindStoredTable(&ast.Table{}, reference))
		bound = plan.RowExpression{Value: s.bindScalar(tree), Columns: reference.scan.Output}
		rejectIf(expression.HasSubquery(bound.Value), "a subquery in a table definition")
	})
	return bound, err
}
