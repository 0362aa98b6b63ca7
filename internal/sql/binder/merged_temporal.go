package binder

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL substitutes the definition of a merged table's column, so a function reads the hidden fields of a JSON_VALUE through that table.
// Here the table gets another column, which no name refers to, with all fields.

// findMergedColumn returns nil unless value is a column of a merged view or derived table.
func (s *scope) findMergedColumn(value plan.Expression) *column {
	for _, t := range s.visible.tables {
		if t.isMerged {
			if index := slices.IndexFunc(t.columns, func(c *column) bool { return c.value == value }); index >= 0 {
				return t.columns[index]
			}
		}
	}
	return nil
}

// findWritableView returns the view that a statement writes through, and of which value is a column, or nil.
func (s *scope) findWritableView(value plan.Expression) *table {
	for _, t := range s.visible.tables {
		if t.isWritableView && slices.ContainsFunc(t.columns, func(c *column) bool { return c.value == value }) {
			return t
		}
	}
	return nil
}

// enterDefinition returns the scope of the clause of s after MySQL has merged t into it.
func (s *scope) enterDefinition(t *table) *scope {
	return &scope{binder: s.binder, clause: s.clause, visible: namespace{tables: t.block.tables}}
}

// isUntruncatedItem reports whether e has the hidden fields of a column in the select list.
func (b *block) isUntruncatedItem(e plan.Expression) bool {
	return slices.ContainsFunc(b.items, func(selected *item) bool {
		return selected.column != nil && selected.column.untruncated != nil && selected.column.untruncated.output == e
	})
}

// findMergedSource returns the innermost select item that MySQL substitutes for c, or nil.
func (c *column) findMergedSource() *item {
	for c.source != nil && c.source.column != nil && c.source.column.table.isMerged {
		c = c.source.column
	}
	return c.source
}

// findUntruncatedValue returns the column that has the hidden fields of value. It is nil if read gets none, or they are not available.
func (s *scope) findUntruncatedValue(value plan.Expression, read temporalRead) plan.Expression {
	if _, isColumn := value.(*plan.Column); !isColumn || !value.Type().Kind.IsTemporal() || value.Type().Scale == sqlvalue.MaxTemporalScale {
		return nil
	}
	if c := s.findMergedColumn(value); c != nil {
		if added := s.addUntruncatedColumn(c, read); added != nil {
			return added
		}
	}
	return nil
}

// addUntruncatedColumn returns the column of an earlier call, if there was one.
func (s *scope) addUntruncatedColumn(c *column, read temporalRead) *plan.Column {
	derived, isDerived := c.table.node.(*plan.Derived)
	if !isDerived || c.source == nil || c.source.computed != nil || derived.Shared != nil && derived.Shared.Name != "" && (s.writes || mayShareResult(derived)) {
		return nil
	}
	project, isProject := derived.Input.(*plan.Project)
	if !isProject {
		return nil
	}
	var untruncated plan.Expression
	switch selected := c.source; {
	case selected.column != nil && selected.column.table.isMerged:
		if inner := s.addUntruncatedColumn(selected.column, read); inner != nil && slices.Contains(project.Input.Columns(), inner) {
			untruncated = inner
		}
	case isCallOf(selected.value, "truncated temporal"):
		untruncated = selected.value.Operands()[0]
	case isCallOf(selected.value, "json_value"):
		if restored := s.enterDefinition(c.table).restoreJSONValueFields(selected.value.(*expression.Call), read); restored != selected.value {
			untruncated = s.newCall("untruncated json_value", selected.value.Operands()...)
		}
	}
	if untruncated == nil || expression.IsVolatile(untruncated) || expression.HasSubquery(untruncated) {
		return nil
	}
	if c.untruncated == nil {
		c.untruncated = &item{value: untruncated, output: s.Allocator.NewColumn(c.source.output.Name, untruncated.Type())}
		project.Items = append(project.Items, plan.Definition{Column: c.untruncated.output, Value: untruncated})
	}
	return c.untruncated.output
}

// mayShareResult reports whether the references to a common table expression may read one stored result, and so need the same columns.
func mayShareResult(derived *plan.Derived) (mayShare bool) {
	plan.VisitNodes(derived.Input, func(node plan.Node) {
		switch node.(type) {
		case *plan.Limit, *plan.Group, *plan.Window, *plan.Distinct:
			mayShare = true
		}
	})
	return mayShare || plan.IsVolatile(derived.Input)
}
