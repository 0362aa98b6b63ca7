package stream

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
)

// InnoDB computes the indexed virtual columns of a child row in the session that changes the parent, whose settings the binlog omits.
// That session must compute the old values to find their entries, so only the settings that reproduce those are candidates.

var errUnknownCascadeSettings = errors.New("a cascade has computed an indexed virtual column under session settings that the binlog omits")

type expression = func(rowcodec.Row) (rowcodec.Value, error)

// dependentExpressions computes the dependentColumns of a referentialAction.
type dependentExpressions struct {
	// candidates has the expressions of those columns for each time zone.
	candidates        [][]expression
	dependsOnSettings bool
	// needsWritersValue is false if each reader computes those columns, and no unique index has one.
	needsWritersValue bool
}

func (r *rowResolver) compileDependentExpressions(action referentialAction) (*dependentExpressions, error) {
	compiled, err := r.compileExpressions(action.Child, action.dependentColumns)
	if err != nil {
		return nil, err
	}
	compiled.needsWritersValue = slices.ContainsFunc(action.dependentColumns, func(columnIndex int) bool {
		return !action.Child.IsComputedOnRead(columnIndex) ||
			slices.ContainsFunc(action.Child.Indexes, func(index *catalog.Index) bool { return index.Unique && index.HasColumn(columnIndex) })
	})
	return compiled, nil
}

// compileExpressions compiles the generated columns of table at columnIndexes, which are in the order of evaluation.
func (r *rowResolver) compileExpressions(table *catalog.Table, columnIndexes []int) (*dependentExpressions, error) {
	zones := scan.ListCandidateZones(table, columnIndexes)
	compiled := &dependentExpressions{dependsOnSettings: zones != nil}
	if zones == nil {
		zones = []*time.Location{time.UTC}
	}
	for _, zone := range zones {
		session := ddl.Session{Origin: ddl.OriginStream, Database: table.Database, TimeZone: zone}
		var expressions []expression
		for _, columnIndex := range columnIndexes {
			column := &table.Columns[columnIndex]
			evaluate, err := r.options.Evaluator.Compile(r.ctx, session, table, column.Generated.Expression, column)
			if err != nil {
				return nil, err
			}
			expressions = append(expressions, evaluate)
		}
		compiled.candidates = append(compiled.candidates, expressions)
	}
	return compiled, nil
}

// computeDependentColumns returns after, the child row that action has made of before, with its dependentColumns.
// It returns an Invalidation if no candidate reproduces before, or if those that do disagree on a value that matters.
func (r *rowResolver) computeDependentColumns(action referentialAction, before, after rowcodec.Row) (result rowcodec.Row, err error) {
	if len(action.dependentColumns) == 0 {
		return after, nil
	}
	compiled := r.dependentExpressions[action.ForeignKey]
	if compiled == nil {
		if compiled, err = r.compileDependentExpressions(action); err != nil {
			return nil, newReplayFailure(action.Child, err)
		}
		r.dependentExpressions[action.ForeignKey] = compiled
	}
	for _, expressions := range compiled.candidates {
		if compiled.dependsOnSettings {
			if reproduced, err := computeColumns(action.Child, action.dependentColumns, expressions, before); err != nil || !action.hasEqualDependents(reproduced, before) {
				continue
			}
		}
		computed, err := computeColumns(action.Child, action.dependentColumns, expressions, after)
		if err != nil {
			return nil, newReplayFailure(action.Child, err)
		}
		if !compiled.needsWritersValue {
			return computed, nil
		}
		if result != nil && !action.hasEqualDependents(result, computed) {
			return nil, newReplayFailure(action.Child, errUnknownCascadeSettings)
		}
		result = computed
	}
	if result == nil {
		return nil, newReplayFailure(action.Child, errUnknownCascadeSettings)
	}
	return result, nil
}

// computeColumns returns a copy of row whose columnIndexes have the results of expressions.
func computeColumns(table *catalog.Table, columnIndexes []int, expressions []expression, row rowcodec.Row) (rowcodec.Row, error) {
	row = slices.Clone(row)
	for i, columnIndex := range columnIndexes {
		value, err := expressions[i](row)
		if err != nil {
			return nil, fmt.Errorf("compute column %s: %w", catalog.QuoteIdentifier(table.Columns[columnIndex].Name), err)
		}
		row[columnIndex] = bytes.Clone(value)
	}
	return row, nil
}

func (a referentialAction) hasEqualDependents(first, second rowcodec.Row) bool {
	return !slices.ContainsFunc(a.dependentColumns, func(columnIndex int) bool {
		return a.Child.HasStoredValue(columnIndex) && !rowcodec.Equal(&a.Child.Columns[columnIndex].Type, first[columnIndex], second[columnIndex])
	})
}
