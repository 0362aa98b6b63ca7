package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/rowcodec"
)

// MySQL writes each row before it reads the next, unless it could then meet its own rows. The two orders give the same result
// except where the query sees the effects of earlier rows: through a stored function, a user variable or a referential action.

// feedback describes how the query of a write may depend on the statement's earlier rows.
type feedback struct {
	target *catalog.Table
	// isBuffered is true if MySQL too reads all rows before it writes one.
	isBuffered bool
	// writesWithinJoin is true if rows may be deleted, or assigned values evaluated, while a join runs.
	writesWithinJoin bool
	// singleTable is the target of an UPDATE or DELETE that MySQL does not plan as a query, and otherwise nil.
	singleTable *plan.Scan
	// readsState is true if the query has a volatile call or a user variable that MySQL evaluates for each row.
	readsState bool
	// hasSideEffects is true if an expression of the statement may write.
	hasSideEffects bool
	readTables     []*catalog.Table
}

// newFeedback analyzes query. values are the statement's other expressions, in which nil is DEFAULT.
func newFeedback(target *catalog.Table, singleTable *plan.Scan, query plan.Node, values []plan.Expression) feedback {
	result := feedback{target: target, singleTable: singleTable}
	plan.VisitAllNodes(query, func(node plan.Node) {
		if scan, isScan := node.(*plan.Scan); isScan {
			result.readTables = append(result.readTables, scan.Table)
		}
		for _, e := range plan.ListExpressions(result.cacheOwnConstants(node)) {
			result.readsState = result.readsState || expression.IsVolatile(e) || expression.Contains(e, isUserVariable)
		}
	})
	result.hasSideEffects = slices.ContainsFunc(plan.ListTreeExpressions(query), expression.MayHaveEffects) ||
		slices.ContainsFunc(values, func(e plan.Expression) bool { return e != nil && expression.MayHaveEffects(e) })
	return result
}

func isUserVariable(e plan.Expression) bool {
	_, isVariable := e.(*expression.UserVariable)
	return isVariable
}

// runsPrograms reports whether a trigger or stored function may write while a row of table is being written.
func (f *feedback) runsPrograms(schema *catalog.Catalog, table *catalog.Table) bool {
	return f.readsState || f.hasSideEffects || len(schema.Triggers(table)) > 0
}

func (f *feedback) isInterleaved(schema *catalog.Catalog) bool {
	return !f.isBuffered && (f.readsState || slices.ContainsFunc(f.readTables, func(table *catalog.Table) bool {
		return slices.ContainsFunc(table.ForeignKeys, hasAction) &&
			(f.runsPrograms(schema, f.target) || cascadesFrom(schema, table, f.target, map[*catalog.Table]bool{}))
	}))
}

// run calls emit for each row of query. emit may change the registers in saved, and reads no others.
func (f *feedback) run(ctx *expression.Context, schema *catalog.Catalog, query executor.Operator, saved expression.ColumnSet, emit func() error) error {
	if !f.isInterleaved(schema) {
		return executor.RunBuffered(ctx, query, saved, emit)
	}
	return query.Run(ctx, func() error {
		defer ctx.RestoreRegisters(saved, ctx.AppendRegisters(nil, saved))
		return emit()
	})
}

func hasAction(foreignKey *catalog.ForeignKey) bool {
	return foreignKey.OnDelete == catalog.ActionCascade || foreignKey.OnDelete == catalog.ActionSetNull ||
		foreignKey.OnUpdate == catalog.ActionCascade || foreignKey.OnUpdate == catalog.ActionSetNull
}

// cascadesFrom reports whether a chain of referential actions leads from origin to table.
func cascadesFrom(schema *catalog.Catalog, table, origin *catalog.Table, visited map[*catalog.Table]bool) bool {
	visited[table] = true
	return slices.ContainsFunc(table.ForeignKeys, func(foreignKey *catalog.ForeignKey) bool {
		parent := schema.Table(foreignKey.ReferencedDatabase, foreignKey.ReferencedTable)
		return hasAction(foreignKey) && parent != nil && (parent == origin || !visited[parent] && cascadesFrom(schema, parent, origin, visited))
	})
}

// refreshRow returns the current content of a row that was read as row, or nil if a referential action has deleted it since. Only
// such an action can change a table that the statement uses.
func (w *Writer) refreshRow(ctx *expression.Context, table *catalog.Table, primaryKey []byte, row rowcodec.Row) (rowcodec.Row, error) {
	if !slices.ContainsFunc(table.ForeignKeys, hasAction) || !w.hasCascaded && !w.runsPrograms {
		return row, nil
	}
	return w.rereadCompleteRow(ctx, table, primaryKey)
}

func (w *Writer) rereadCompleteRow(ctx *expression.Context, table *catalog.Table, primaryKey []byte) (rowcodec.Row, error) {
	row, err := w.rereadRow(ctx, table, primaryKey)
	if row == nil || err != nil {
		return nil, err
	}
	return row, w.Host.ComputeVirtualColumns(ctx, table, row)
}

// updateCurrentRow applies the difference between before and after to the row as its BEFORE triggers have left it.
func (w *Writer) updateCurrentRow(ctx *expression.Context, rules *Rules, primaryKey []byte, before, after rowcodec.Row) error {
	table := rules.table
	current, err := w.refreshRow(ctx, table, primaryKey, before)
	if current == nil || err != nil {
		return err
	}
	if !rowcodec.EqualRows(table, before, current) {
		after = slices.Clone(after)
		for i := range after {
			if rowcodec.Equal(&table.Columns[i].Type, before[i], after[i]) {
				after[i] = current[i]
			}
		}
		if err := w.computeGeneratedColumns(ctx, rules, after); err != nil {
			return err
		}
	}
	return w.updateRow(ctx, table, primaryKey, current, after, nil)
}
