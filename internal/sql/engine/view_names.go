package engine

import (
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
)

// MySQL stores a view with resolved names. A column that a table gets later must not hide another one, or take part in a NATURAL JOIN.

// nameQualifier is a binder.NameObserver that collects the edits which make each resolution explicit.
type nameQualifier struct {
	*environment
	edits map[lexer.Edit]bool
	// equalities has the conditions that are equivalent to each USING clause.
	equalities map[*ast.Join][]string
}

// ObserveColumn implements binder.NameObserver.
func (q nameQualifier) ObserveColumn(name *ast.ColumnName, tableName string) {
	q.edits[lexer.NewInsertion(name.Offset, catalog.QuoteIdentifier(tableName)+".")] = true
}

// ObserveCommonColumn implements binder.NameObserver. A name in USING can become ambiguous only in an operand with several tables.
func (q nameQualifier) ObserveCommonColumn(join *ast.Join, columnName string, tableNames [2]string) {
	_, isLeftJoined := join.Left.(*ast.Join)
	_, isRightJoined := join.Right.(*ast.Join)
	equality := catalog.QuoteQualifiedName(tableNames[0], columnName) + " = " + catalog.QuoteQualifiedName(tableNames[1], columnName)
	if !join.Natural && (isLeftJoined || isRightJoined) && !slices.Contains(q.equalities[join], equality) {
		q.equalities[join] = append(q.equalities[join], equality)
	}
}

// convertUsingClauses returns body with ON in place of the USING clauses of ObserveCommonColumn. It keeps one that has a wildcard, or would not bind.
func (b definitionBinder) convertUsingClauses(view *catalog.Object, body string) string {
	mode := parser.ParseMode(view.SQLMode, b.session.GetNameCase())
	_, qualifier, err := b.observeNames(view, body, mode)
	if err != nil || len(qualifier.equalities) == 0 || len(parser.ListWildcards(body, mode)) > 0 {
		return body
	}
	var edits []lexer.Edit
	for join, equalities := range qualifier.equalities {
		edits = append(edits, lexer.Edit{Start: join.Start, End: join.End, Text: " ON (" + strings.Join(equalities, " AND ") + ")"})
	}
	converted := parser.RestoreItemNames(body, lexer.ApplyEdits(body, edits), mode)
	if _, _, err := b.observeNames(view, converted, mode); err != nil {
		return body
	}
	return converted
}

// expandNaturalJoins returns the edits that give each NATURAL JOIN of view its condition. A join stays if an operand does not bind alone.
func (b definitionBinder) expandNaturalJoins(view *catalog.Object, mode parser.Mode) (edits []lexer.Edit) {
	for _, join := range parser.ListNaturalJoins(view.Body, mode) {
		leftFields, leftError := b.listQueryFields(view, join.Query)
		rightFields, rightError := b.listQueryFields(view, join.Right)
		if leftError != nil || rightError != nil {
			continue
		}
		var commonNames []string
		for _, left := range leftFields {
			if slices.ContainsFunc(rightFields, func(right *wire.Field) bool { return catalog.EqualNames(left.Name, right.Name) }) {
				commonNames = append(commonNames, left.Name)
			}
		}
		condition := " ON TRUE "
		if len(commonNames) > 0 {
			condition = " USING (" + catalog.JoinIdentifiers(commonNames, ", ") + ")"
		}
		edits = append(edits, lexer.Edit{Start: join.Start, End: join.Start + len("NATURAL")}, lexer.NewInsertion(join.End, condition))
	}
	return edits
}

// qualifyNames returns the body of view with the edits of nameQualifier. It keeps one that has a single table or does not bind.
func (b definitionBinder) qualifyNames(view *catalog.Object) string {
	const maxNameLength = 64
	mode := parser.ParseMode(view.SQLMode, b.session.GetNameCase())
	original, edits, err := b.resolveNames(view, view.Body, mode)
	edits = append(edits, b.expandNaturalJoins(view, mode)...)
	if err != nil || len(edits) == 0 || parser.CountTables(view.Body, mode) < 2 {
		return view.Body
	}
	body := parser.RestoreItemNames(view.Body, lexer.ApplyEdits(view.Body, edits), mode)
	qualified, _, err := b.resolveNames(view, body, mode)
	// A view generates the name of an expression with a repeated or long text. The name of a derived table's column must not change.
	hasSameName := func(a, b *wire.Field) bool {
		return a.Name == b.Name || a.Table == "" && (strings.HasPrefix(b.Name, "Name_exp_") || utf8.RuneCountInString(a.Name) > maxNameLength)
	}
	if err != nil || (qualified.DeferredError == nil) != (original.DeferredError == nil) ||
		!slices.EqualFunc(b.session.newResultColumns(original.Columns).fields, b.session.newResultColumns(qualified.Columns).fields, hasSameName) {
		return view.Body
	}
	return body
}

// shortenAndQualifyNames is qualifyNames for a body without wildcards, in which the text of an expression may be too long to become its alias.
func (b definitionBinder) shortenAndQualifyNames(view *catalog.Object, body string) string {
	mode := parser.ParseMode(view.SQLMode, b.session.GetNameCase())
	bound, _, err := b.resolveNames(view, body, mode)
	if err != nil {
		return body
	}
	var resultNames []string
	for _, column := range bound.Columns {
		resultNames = append(resultNames, column.Name)
	}
	shortened := *view
	if shortened.Body = parser.ShortenItemNames(body, resultNames, mode); shortened.Body != body {
		if qualified := b.qualifyNames(&shortened); qualified != shortened.Body {
			return qualified
		}
	}
	return body
}

func (b definitionBinder) resolveNames(view *catalog.Object, text string, mode parser.Mode) (bound *binder.Statement, edits []lexer.Edit, err error) {
	bound, qualifier, err := b.observeNames(view, text, mode)
	return bound, slices.Collect(maps.Keys(qualifier.edits)), err
}

func (b definitionBinder) observeNames(view *catalog.Object, text string, mode parser.Mode) (bound *binder.Statement, qualifier nameQualifier, err error) {
	query, err := parser.ParseQuery(text, mode)
	if err != nil {
		return nil, qualifier, err
	}
	b.useViewSettings(view)
	qualifier = nameQualifier{&environment{session: b.session, ctx: b.ctx, target: &queryPlan{query: query}}, map[lexer.Edit]bool{}, map[*ast.Join][]string{}}
	err = b.run(func() (err error) {
		bound, err = binder.Bind(b.ctx, qualifier, b.session.database, query.GetTree())
		return err
	})
	return bound, qualifier, err
}
