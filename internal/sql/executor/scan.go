package executor

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Scan reads the rows of a stored table that satisfy Guards and Conditions.
type Scan struct {
	Source *plan.Scan
	Passes []Pass
	// PrimaryKey, unless nil, has the encoded key of the only row to read, and Passes has only the primary index.
	PrimaryKey *plan.Column
	// IsUnion is true if a row that several passes find is returned once.
	IsUnion bool
	// Guards read no column of the table, and are tested once. Operands are those of the passes' terms.
	Guards, Conditions, Operands []expression.Expression
	// Decoded lists the columns that get a value in their register. Conditions reads only the first FilterColumnCount.
	Decoded           []expression.ColumnID
	FilterColumnCount int
	// AfterLookup, unless nil, replaces Conditions and their columns for spans that are keyrange.Builder.IsExact.
	AfterLookup *RowFilter
	// Computed is nil unless the scan reads virtual columns.
	Computed *ComputedColumns
	// IsDirect makes the scan publish State.DirectRow.
	IsDirect bool
	// DirectColumns are those whose cells are read from State.DirectRow.
	DirectColumns []expression.ColumnID
	// Precomputed has values that only workers compute. Their registers are valid while that of HasPrecomputed is not NULL.
	Precomputed    []plan.Definition
	HasPrecomputed expression.ColumnID
}

// RowFilter has conditions, and the columns to decode before them.
type RowFilter struct {
	Conditions []expression.Expression
	Decoded    []expression.ColumnID
}

// ComputedColumns has the positions of the virtual columns to compute for every row, and of the remaining ones for a row that matches.
type ComputedColumns struct{ ForFilter, ForMatch []int }

func (s *Scan) needsCells() bool {
	return len(s.Decoded) > 0 || s.IsDirect || s.Source.StoredRow != nil
}

// scanRun is one evaluation of a Scan. A session reuses it with its buffers.
type scanRun struct {
	rowReader
	state       *State
	options     txn.ReadOptions
	emit        func() error
	operands    expression.Row
	builder     keyrange.Builder
	spans       []keyrange.Span
	groupPrefix []byte
	// returnedKeys holds the primary keys that a union has returned.
	returnedKeys map[string]struct{}
	memory       expression.Reservation
}

// Run implements Operator.
func (s *Scan) Run(ctx *expression.Context, emit func() error) (err error) {
	if isTrue, err := expression.TestConditions(ctx, s.Guards); !isTrue {
		return err
	}
	state := getState(ctx)
	var run *scanRun
	if last := len(state.idleScans) - 1; last >= 0 {
		run, state.idleScans = state.idleScans[last], state.idleScans[:last]
	} else {
		run = new(scanRun)
	}
	run.Scan, run.state, run.options, run.emit = s, state, state.getReadOptions(s.Source), emit
	defer run.release(ctx)
	if options := &s.Source.Options; options.SelectsPartitions && !options.TakesLocks() {
		if err := state.Transaction.CheckSnapshotPartitions(s.Source.Table); err != nil {
			return err
		}
	}
	if s.IsUnion {
		run.returnedKeys = map[string]struct{}{}
	}
	run.operands, err = expression.AppendValues(ctx, run.operands, s.Operands)
	for i := 0; i < len(s.Passes) && err == nil; i++ {
		err = run.runPass(ctx, &s.Passes[i])
	}
	return err
}

func (s *scanRun) release(ctx *expression.Context) {
	const maxIdleCount, maxIdleLength = 4, 64
	s.memory.Release(ctx)
	if state := s.state; len(state.idleScans) < maxIdleCount && max(cap(s.operands), cap(s.spans), cap(s.cells)) <= maxIdleLength {
		clear(s.operands)
		clear(s.spans)
		clear(s.cells)
		s.builder.Buffers.Reset()
		*s = scanRun{rowReader: rowReader{cells: s.cells[:0]}, builder: keyrange.Builder{Buffers: s.builder.Buffers}, operands: s.operands[:0], spans: s.spans[:0]}
		state.idleScans = append(state.idleScans, s)
	}
}

func (s *scanRun) runPass(ctx *expression.Context, pass *Pass) error {
	builder := &s.builder
	*builder = keyrange.Builder{Context: ctx, Table: cmp.Or(pass.SearchedTable, s.Source.Table), Index: pass.Searched, Operands: s.operands, Buffers: builder.Buffers}
	s.pass, s.assumed, s.isCovering = pass, keyrange.Span{}, pass.Coverage != nil
	if s.PrimaryKey != nil {
		return s.readByPrimaryKey(ctx, []byte(ctx.Registers[s.PrimaryKey.ID].(string)))
	}
	if pass.Search != nil && !LocksPlainReads(ctx) {
		return s.readMatches(ctx, pass.Search)
	} else if pass.Search != nil { // SERIALIZABLE needs gap locks.
		return s.runPass(ctx, &Pass{Index: s.Source.Table.Primary, Searched: s.Source.Table.Primary})
	}
	if s.isCovering && !pass.Coverage.Assumed.IsEmpty() {
		spans := builder.Build(nil, &pass.Coverage.Assumed)
		if s.isCovering = len(spans) == 1 && len(spans[0].Values) == len(pass.Coverage.Assumed.Terms); s.isCovering {
			s.assumed = spans[0]
		}
	}
	if pass.SkipsFirstPart {
		return s.runSkipScan(ctx, *builder)
	}
	if s.spans = builder.Build(s.spans[:0], &pass.Condition); pass.Index.HasComputedKey() {
		s.spans = addUnknownKeys(s.spans, pass.Index)
	}
	if builder.IsExact {
		s.filter = s.AfterLookup
	}
	if pass.IsReverse {
		slices.Reverse(s.spans)
	}
	return s.readSpans(ctx, s.spans)
}

// runSkipScan reads the spans under each value of the first part of the index in turn.
func (s *scanRun) runSkipScan(ctx *expression.Context, template keyrange.Builder) error {
	lower, upper := rowcodec.IndexBounds(s.pass.Index.ID)
	for {
		row, isLocked, err := s.readFirstRow(ctx, lower)
		switch {
		case isLocked && err == nil: // The row may be newer than its entry.
			return s.readSpans(ctx, []keyrange.Span{{Lower: lower, Upper: upper}})
		case row == nil || err != nil:
			return err
		}
		template.Buffers = s.builder.Buffers
		s.builder = template
		value := row[s.pass.Index.Parts[0].Column]
		if err := s.readSpans(ctx, s.builder.Build(nil, &s.pass.Condition, value)); err != nil {
			return err
		}
		lower = rowcodec.AppendPrefixEnd(nil, rowcodec.AppendIndexPrefix(nil, s.Source.Table, s.pass.Index, value))
	}
}

func (s *scanRun) readFirstRow(ctx *expression.Context, lower []byte) (_ rowcodec.Row, isLocked bool, err error) {
	cursor, err := s.state.Transaction.Scan(ctx, s.Source.Table, s.pass.Index, txn.ScanOptions{ReadOptions: s.options, Lower: lower})
	if err != nil {
		return nil, false, err
	}
	defer func() { err = cmp.Or(err, cursor.Close()) }()
	if isFound := cursor.Next(ctx); !isFound || cursor.IndexKey() == nil {
		return nil, isFound, nil
	}
	encoded, err := cursor.Row()
	if err != nil {
		return nil, false, err
	}
	row, err := rowcodec.DecodeRow(nil, s.Source.Table, slices.Clone(encoded))
	return row, false, err
}

// readSpans requires spans in the order of the scan, and may modify them.
func (s *scanRun) readSpans(ctx *expression.Context, spans []keyrange.Span) (err error) {
	table := s.Source.Table
	for prefetchedCount := 0; len(spans) > 0 && err == nil; prefetchedCount-- {
		if prefetchedCount <= 0 {
			prefetchedCount = s.prefetchSpans(spans[1:])
		}
		hasSampled := false
		switch err = cmp.Or(ctx.CheckProgress(), s.state.charge(LookupCost)); {
		case err != nil:
		case s.isPrimaryKey(&spans[0]):
			err = s.readByPrimaryKey(ctx, spans[0].Lower)
		case s.Source.StoredRow != nil && !s.Source.Options.IsUpdated && isNulledByOwnTable(table, s.pass.Index):
			err = s.readChangingSpan(ctx, spans[0])
		default:
			hasSampled, err = s.readSpan(ctx, &spans[0])
		}
		if hasSampled {
			spans = s.pass.Sample.skipGroup(spans, bytes.Clone(s.groupPrefix), s.pass.IsReverse)
		} else {
			spans = spans[1:]
		}
	}
	return err
}

func (s *scanRun) readByPrimaryKey(ctx *expression.Context, primaryKey []byte) (err error) {
	var encoded []byte
	if encoded, err = s.state.Transaction.GetRowOrOutline(ctx, s.Source.Table, primaryKey, s.options, s.isOutlineSufficient); encoded != nil && err == nil {
		ctx.ExaminedRowCount++
		var isMatch bool
		if isMatch, err = s.visitRow(ctx, primaryKey, encoded, nil); !isMatch && err == nil && (s.state.Writes || len(s.spans) > 1) { // MySQL keeps the one row of a query locked.
			s.state.Transaction.UnlockRow(primaryKey)
		}
	}
	return err
}

// readSpan reports true if it stopped after the one row that a sample needs of the group groupPrefix.
func (s *scanRun) readSpan(ctx *expression.Context, keys *keyrange.Span) (hasSampled bool, err error) {
	table := s.Source.Table
	options := txn.ScanOptions{ReadOptions: s.options, Lower: keys.Lower, Upper: keys.Upper, Reverse: s.pass.IsReverse, IsOnlyRange: len(s.spans) == 1}
	options.MayAscendInMySQL = s.pass.IsReverse && s.pass.mayAscendInMySQL()
	if s.Source.Options.IsUpdated && len(s.Conditions) > 0 && s.pass.Index == table.Primary {
		options.IsCandidate = func(encoded []byte) (bool, error) { return s.match(ctx, encoded) }
	}
	cursor, err := s.state.Transaction.Scan(ctx, table, s.pass.Index, options)
	if err != nil {
		return false, err
	}
	defer func() { err = cmp.Or(err, cursor.Close()) }()
	if limit := s.pass.SpanLimit; limit != nil && len(keys.Values) >= limit.PartCount {
		return false, s.readLimitedEntries(ctx, cursor, limit.Counts)
	}
	return s.readEntries(ctx, cursor)
}

var errSpanLimitReached = errors.New("the span has returned the rows of its limit")

func (s *scanRun) readLimitedEntries(ctx *expression.Context, cursor *txn.Cursor, counts []expression.Expression) error {
	remainingCount, err := EvaluateCount(ctx, counts...)
	if err != nil {
		return err
	}
	emit := s.emit
	defer func() { s.emit = emit }()
	s.emit = func() error {
		if remainingCount--; remainingCount > 0 {
			return emit()
		}
		return cmp.Or(emit(), errSpanLimitReached)
	}
	if _, err = s.readEntries(ctx, cursor); errors.Is(err, errSpanLimitReached) {
		return nil
	}
	return err
}

func (s *scanRun) readEntries(ctx *expression.Context, cursor *txn.Cursor) (hasSampled bool, err error) {
	table, sample, entryCost := s.Source.Table, s.pass.Sample, s.getEntryCost()
	// evaluationCost is the work that workers could take over, less the entries that they could not merely repeat.
	isMatch, canRepeat, evaluationCost := false, false, 0
	for err == nil && cursor.Next(ctx) {
		if canRepeat && bytes.HasPrefix(cursor.IndexKey(), s.groupPrefix) {
			ctx.ExaminedRowCount++
			if evaluationCost, err = evaluationCost-1, s.state.charge(1); isMatch && err == nil {
				err = s.emit()
			}
			continue
		}
		switch isMatch, err = s.visitEntry(ctx, cursor); {
		case err != nil:
			return false, err
		case isMatch && sample != nil && (sample.ExtremeIndex < 0 || s.cells[sample.ExtremeIndex] != nil):
			s.groupPrefix = rowcodec.AppendRowPrefix(s.groupPrefix[:0], table, &sample.Leading, s.cells)
			return true, nil
		case s.pass.Repeated != nil:
			s.groupPrefix, canRepeat = rowcodec.AppendRowPrefix(s.groupPrefix[:0], table, s.pass.Repeated, s.cells), true
		}
		if evaluationCost, err = evaluationCost+entryCost, s.state.charge(entryCost); evaluationCost >= readAheadCost && err == nil {
			if evaluationCost, canRepeat = -readAheadRetryCost, false; s.canReadAhead() {
				if isExhausted, err := s.runReadAhead(ctx, cursor); isExhausted || err != nil {
					return false, err
				}
			}
		}
	}
	return false, err
}

func (s *scanRun) getEntryCost() int {
	if s.isCovering || s.pass.Index == s.Source.Table.Primary {
		return 1
	}
	return SecondaryRowCost
}

func (s *scanRun) visitEntry(ctx *expression.Context, cursor *txn.Cursor) (isMatch bool, err error) {
	ctx.ExaminedRowCount++
	var encoded []byte
	var deferred rowSource
	switch err = ctx.Err(); {
	case err != nil || !s.needsCells():
	case s.isCovering && cursor.IndexKey() != nil:
		err = s.decodeKeys(cursor.IndexKey(), cursor.PrimaryKey())
	default:
		if encoded, err = cursor.GetStoredRow(); err == nil {
			encoded, deferred, err = s.selectFilteredRow(encoded, cursor)
		}
	}
	if err == nil {
		isMatch, err = s.visitRow(ctx, cursor.PrimaryKey(), encoded, deferred)
	}
	if !isMatch && err == nil {
		cursor.UnlockRow()
	}
	return isMatch, err
}

// visitRow emits a row if it matches. encoded is nil if the cells are already decoded, or not needed. deferred may be nil.
func (s *scanRun) visitRow(ctx *expression.Context, primaryKey, encoded []byte, deferred rowSource) (isMatch bool, err error) {
	if s.IsUnion {
		if _, isRepeated := s.returnedKeys[string(primaryKey)]; isRepeated {
			return true, nil
		}
	}
	if isMatch, err = s.match(ctx, encoded); !isMatch {
		return false, err
	}
	if s.IsUnion {
		s.returnedKeys[string(primaryKey)], err = struct{}{}, s.memory.Grow(ctx, len(primaryKey)+expression.EntryOverhead)
	}
	if err == nil {
		encoded, err = s.completeRow(ctx, encoded, deferred)
	}
	if err == nil {
		err = s.emitRow(ctx, primaryKey, encoded)
	}
	return true, err
}

func (s *scanRun) emitRow(ctx *expression.Context, primaryKey, encoded []byte) error {
	if column := s.Source.StoredRow; column != nil {
		if s.Computed != nil || s.options.Lock != txn.LockExclusive {
			encoded = nil
		}
		ctx.Registers[column.ID] = &StoredRow{Table: s.Source.Table, PrimaryKey: primaryKey, Cells: slices.Clone(s.getVisibleCells()), Encoded: encoded}
	} else if s.IsDirect {
		s.state.DirectRow = s.cells
	}
	return s.emit()
}
