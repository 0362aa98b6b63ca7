package planner

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// A sample has sampledRunLength consecutive rows at each of sampledRunCount keys.
	sampledRunCount, sampledRunLength = 256, 4
	// maxSampleSize ends the sample of a table with large rows early.
	maxSampleSize = 16 << 20
)

// visitSampledRows passes rows from all parts of table, or all rows of a small one, until visit returns false.
func (s *Statistics) visitSampledRows(table *catalog.Table, visit func(encoded []byte) bool) (err error) {
	view := s.machine.View()
	defer view.Close()
	rowCount, countErr := s.EstimateRowCount(table)
	starts, err := spreadKeys(view, table.Primary, sampledRunCount)
	if err = errors.Join(err, countErr); err != nil {
		return err
	}
	iterator, err := view.NewIterator(rowcodec.IndexBounds(table.Primary.ID))
	if err != nil {
		return err
	}
	isValid, size := iterator.Next(), 0
	for _, start := range starts {
		if isValid && rowCount > sampledRunCount*sampledRunLength && bytes.Compare(iterator.Key(), start) < 0 {
			isValid = iterator.Seek(start)
		}
		for i := 0; i < sampledRunLength && isValid; i++ {
			encoded := iterator.Value()
			size += len(encoded)
			isValid = iterator.Err() == nil && visit(encoded) && size < maxSampleSize && iterator.Next()
		}
	}
	return errors.Join(iterator.Err(), iterator.Close())
}

// tableSamples estimates selectivities from rows of the tables of one statement.
type tableSamples struct {
	builder        *Builder
	scans          []*plan.Scan
	selectivities  map[string]float64
	distinctCounts map[expression.ColumnID]float64
}

func newTableSamples(b *Builder) *tableSamples {
	s := &tableSamples{builder: b, selectivities: map[string]float64{}, distinctCounts: map[expression.ColumnID]float64{}}
	plan.VisitAllNodes(b.plainRead, func(node plan.Node) {
		if scan, isScan := node.(*plan.Scan); isScan && !scan.Table.IsTemporary() {
			s.scans = append(s.scans, scan)
		}
	})
	return s
}

// visitRows ends at a row that does not decode, since the latest rows may be of a later definition than that of the statement.
func (s *tableSamples) visitRows(table *catalog.Table, visit func(rowcodec.Row)) {
	var row rowcodec.Row
	s.builder.UsedStatistics = true
	s.builder.fail(s.builder.statistics.visitSampledRows(table, func(encoded []byte) bool {
		var err error
		if row, err = rowcodec.DecodeRow(row, table, encoded); err == nil {
			visit(row)
		}
		return err == nil && s.builder.ctx.Err() == nil
	}))
}

// estimateFilter returns the share of the rows of table that satisfy conditions.
func (b *Builder) estimateFilter(table filteredTable, conditions []plan.Expression) float64 {
	if b.samples == nil || table.Table.IsTemporary() {
		return estimateSelectivity(conditions...)
	}
	own := expression.NewColumnSet(table.Output...)
	sampled, others := partition(conditions, func(e plan.Expression) bool {
		columns := expression.ListColumns(e)
		return columns.IsSubsetOf(own) && expression.IsConcurrencySafe(e, own) && !slices.ContainsFunc(table.listPositions(columns), table.IsComputedOnRead)
	})
	if sampled == nil {
		return estimateSelectivity(others...)
	}
	key := fmt.Sprint(own[0], sampled)
	if b.samples.selectivities[key] == 0 {
		b.samples.selectivities[key] = b.samples.measureSelectivity(table, sampled)
	}
	return b.samples.selectivities[key] * estimateSelectivity(others...)
}

// measureSelectivity evaluates conditions in a worker, so that their warnings and errors do not reach the statement.
func (s *tableSamples) measureSelectivity(table filteredTable, conditions []plan.Expression) float64 {
	worker := expression.NewWorker(s.builder.ctx)
	defer worker.Close()
	ctx, columnIndexes := worker.Context, table.listPositions(expression.ListColumns(conditions...))
	ctx.AllocateRegisters(s.builder.CountRegisters())
	var rowCount, matchCount float64
	s.visitRows(table.Table, func(row rowcodec.Row) {
		for _, index := range columnIndexes {
			ctx.Registers[table.Output[index].ID] = ctx.Load(&table.Table.Columns[index].Type, row[index])
		}
		isMatch, _ := expression.TestConditions(ctx, conditions) // A row that fails is no match.
		if rowCount++; ctx.TakeError() == nil && isMatch {
			matchCount++
		}
	})
	const minMatchCount = 0.5
	return max(matchCount, minMatchCount) / max(rowCount, 1)
}

// estimateDistinctCount returns the number of values of a column, from an index that begins with it or else from a sample.
func (s *tableSamples) estimateDistinctCount(scan *plan.Scan, columnIndex int) float64 {
	for _, index := range scan.Table.ListStoredIndexes() {
		if index.Kind == catalog.IndexOrdered && len(index.Parts) > 0 && index.Parts[0].Column == columnIndex {
			count, err := s.builder.statistics.EstimateCardinality(scan.Table, index, 1)
			return s.builder.useStatistic(float64(count), err)
		}
	}
	frequencies, previous := map[uint64]int{}, uint64(0)
	s.visitRows(scan.Table, func(row rowcodec.Row) {
		// Equal values in adjacent rows show that the column is clustered, not that it has few values.
		if hash := xxhash.Sum64(row[columnIndex]); hash != previous {
			frequencies[hash]++
			previous = hash
		}
	})
	valueCounts := map[int]float64{}
	for _, frequency := range frequencies {
		valueCounts[frequency]++
	}
	// This is the bias-corrected Chao1 estimator.
	return max(float64(len(frequencies))+valueCounts[1]*(valueCounts[1]-1)/(2*(valueCounts[2]+1)), 1)
}

// joinKey is the columns of one table that equal those of another. scan is nil for values that are not stored columns.
type joinKey struct {
	scan          *plan.Scan
	columnIndexes []int
}

func (s *tableSamples) findJoinKey(e plan.Expression) joinKey {
	if column, isColumn := e.(*plan.Column); isColumn {
		for _, scan := range s.scans {
			if index := scan.FindColumnIndex(column.ID); index >= 0 && !scan.IsComputedOnRead(index) {
				return joinKey{scan, []int{index}}
			}
		}
	}
	return joinKey{}
}

// estimateKeyCount returns the number of values of key, or 0 if that is unknown.
func (s *tableSamples) estimateKeyCount(key joinKey) (count float64, isUnique bool) {
	if key.scan == nil {
		return 0, false
	}
	storedCount, err := s.builder.statistics.EstimateRowCount(key.scan.Table)
	rowCount := s.builder.useStatistic(float64(storedCount), err)
	if slices.ContainsFunc(key.scan.Table.ListStoredIndexes(), func(index *catalog.Index) bool {
		return index.Unique && len(index.Parts) > 0 && isTrueForAll(index.Parts, func(part catalog.IndexPart) bool { return slices.Contains(key.columnIndexes, part.Column) })
	}) {
		return rowCount, true
	}
	count = 1
	for _, index := range key.columnIndexes {
		id := key.scan.Output[index].ID
		if s.distinctCounts[id] == 0 {
			s.distinctCounts[id] = s.estimateDistinctCount(key.scan, index)
		}
		count *= s.distinctCounts[id]
	}
	return min(count, rowCount), false
}

// estimateJoin returns the share of the pairs of rows that satisfy conditions. It reports false if none of them equates a stored column.
func (s *tableSamples) estimateJoin(conditions []joinCondition) (selectivity float64, isKnown bool) {
	var pairs [][2]joinKey
	var others []plan.Expression
	for _, condition := range conditions {
		var pair [2]joinKey
		for side, operand := range matchCall(condition.expression, string(expression.Equal)) {
			pair[side] = s.findJoinKey(operand)
		}
		if slices.Index(s.scans, pair[0].scan) > slices.Index(s.scans, pair[1].scan) {
			pair[0], pair[1] = pair[1], pair[0]
		}
		switch index := slices.IndexFunc(pairs, func(other [2]joinKey) bool { return other[0].scan == pair[0].scan && other[1].scan == pair[1].scan }); {
		case pair[0].scan == pair[1].scan:
			others = append(others, condition.expression)
		case index < 0:
			pairs = append(pairs, pair)
		default:
			for side := range pair {
				pairs[index][side].columnIndexes = append(pairs[index][side].columnIndexes, pair[side].columnIndexes...)
			}
		}
	}
	selectivity = estimateSelectivity(others...)
	for _, pair := range pairs {
		firstCount, isFirstUnique := s.estimateKeyCount(pair[0])
		secondCount, isSecondUnique := s.estimateKeyCount(pair[1])
		// The other side is assumed to reference a unique key.
		if isFirstUnique == isSecondUnique {
			selectivity /= max(firstCount, secondCount)
		} else {
			selectivity /= generic.IfElse(isFirstUnique, firstCount, secondCount)
		}
	}
	return selectivity, pairs != nil
}
