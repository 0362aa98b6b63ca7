package binder

import (
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// This file finds the select items that the keys of GROUP BY and ORDER BY stand for.

const ambiguousGroupKey = "GROUP BY a name that is both a column and this select item"

// getPosition returns the index that a key stands for if it is an integer, which must be at most count.
func getPosition(key ast.Expression, count int, position clause) (index int, isPosition bool) {
	literal, isLiteral := key.(*ast.Literal)
	if !isLiteral || literal.Kind != ast.LiteralInteger || strings.HasPrefix(literal.Value, "-") {
		return 0, false
	}
	number, err := strconv.Atoi(literal.Value)
	if err != nil || number < 1 || number > count {
		failUnknown(&ast.ColumnName{Name: literal.Value}, position)
	}
	return number - 1, true
}

// findKeyItem returns nil unless key is the position or name of an item.
func (s *scope) findKeyItem(key ast.Expression) *item {
	if index, isPosition := getPosition(key, len(s.block.items), s.clause); isPosition {
		return s.block.items[index]
	}
	name, isName := key.(*ast.ColumnName)
	if !isName {
		return s.findRepeatedItem(key)
	}
	if s.bindProgramVariable(name) != nil {
		return nil
	}
	// MySQL also finds the column of an outer view by its name in the view's table.
	rejectIf(s.clause == clauseGroup && name.Table.Name == "" && slices.ContainsFunc(s.block.items, func(other *item) bool {
		source, isColumn := other.value.(*plan.Column)
		return isColumn && s.block.showsOuterColumn(other) && other.column.merge == mergedColumn &&
			catalog.EqualNames(source.Name, name.Name) && !other.column.matches(name)
	}), ambiguousGroupKey)
	selected := s.block.findItem(name, s.clause)
	if selected != nil && name.Table.Name == "" && !catalog.EqualNames(selected.name, name.Name) {
		// The item has another alias, so the name is also resolved in the tables, where USING may select another column.
		found := s.visible.findColumn(name, s.clause)
		if found != nil && found != selected.column && (s.clause == clauseGroup || selected.column.merge == mergedExpression) {
			return nil
		}
		if observer := s.getNameObserver(); observer != nil && found == selected.column && found.table.name != "" {
			observer.ObserveColumn(name, found.table.name)
		}
	}
	if selected != nil && s.clause == clauseGroup && s.groupsByColumn(name, selected) {
		return nil
	}
	return selected
}

// groupsByColumn reports whether a name in GROUP BY stands for a column, although it is also the alias of selected.
func (s *scope) groupsByColumn(name *ast.ColumnName, selected *item) bool {
	var matches []*column
	for _, candidate := range s.visible.tables {
		matches = appendMatches(matches, candidate.columns, name)
	}
	showsOuterColumn := s.block.showsOuterColumn(selected)
	rejectIf(len(matches) > 1 && showsOuterColumn, ambiguousGroupKey)
	if len(matches) != 1 || matches[0] == selected.column {
		return false
	}
	if selected.column == nil || selected.column.merge != mergedColumn {
		return true
	}
	// MySQL prefers the alias of a column of a merged table, depending on the other aliases of that column and on the kind of statement.
	isRepeated := slices.ContainsFunc(s.block.items, func(other *item) bool { return other != selected && other.column == selected.column })
	rejectIf(isRepeated || showsOuterColumn || s.changesRows, ambiguousGroupKey)
	return false
}

// findRepeatedItem returns the first item whose expression key repeats, or nil if binding key gives the same values. MySQL compares
// them before it resolves the key, so an unqualified name of key matches the column of any table.
func (s *scope) findRepeatedItem(key ast.Expression) *item {
	selectList := s.enterClause(clauseSelect)
	for _, candidate := range s.block.items {
		resolvesDifferently := false
		matchesName := func(inKey, inItem *ast.ColumnName) bool {
			if s.bindProgramVariable(inKey) != nil || s.bindProgramVariable(inItem) != nil {
				return inKey.Table == inItem.Table
			}
			shown := selectList.resolveName(inItem).column
			if shown == nil || inKey.Table == inItem.Table {
				return inKey.Table == inItem.Table
			}
			if slices.Equal(s.visible.listMatches(inKey), []*column{shown}) {
				return true
			}
			resolvesDifferently = true
			return inKey.Table.Name == "" && catalog.EqualNames(shown.getMergedName(), inKey.Name)
		}
		if isSameSyntax(key, candidate.syntax, matchesName) {
			if resolvesDifferently || expression.IsVolatile(candidate.value) || candidate.reads(s.block.aggregateColumns) && s.clause == clauseOrder {
				return candidate
			}
			break
		}
	}
	return nil
}
