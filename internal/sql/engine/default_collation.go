package engine

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// collatingCalls compare or weigh their first operands.
var collatingCalls = append(strings.Fields("= <> < <= > >= <=> between collation field find_in_set greatest in instr least like locate nullif strcmp weight_string"), "case of")

// ListColumnsComparingByDefaultCollation returns the names of the generated columns of tables that compare text in catalog.CollationDefault.
func (e *Engine) ListColumnsComparingByDefaultCollation(ctx context.Context, schema *catalog.Catalog, tables []*catalog.Table) map[*catalog.Table][]string {
	b, names := e.newDefinitionBinder(ctx, schema), map[*catalog.Table][]string{}
	for _, table := range tables {
		for _, column := range table.Columns {
			if column.Generated == nil {
				continue
			}
			// FindUnsupportedDefinitions reports an expression that does not bind.
			_ = b.run(func() error {
				bound, err := b.session.bindRowExpression(b.ctx, table, column.Generated.Expression)
				if err == nil && expression.Contains(bound.Value, comparesByDefaultCollation) {
					names[table] = append(names[table], column.Name)
				}
				return err
			})
		}
	}
	return names
}

func comparesByDefaultCollation(e expression.Expression) bool {
	call, isCall := e.(*expression.Call)
	if !isCall || !slices.Contains(collatingCalls, call.Name) {
		return false
	}
	operands := call.Operands()
	return !slices.ContainsFunc(operands[:min(2, len(operands))], func(operand expression.Expression) bool {
		return operand.Type().Class() != sqlvalue.ClassString || operand.Type().Collation != catalog.CollationDefault
	})
}
