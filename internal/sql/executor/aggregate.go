package executor

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Aggregation is an aggregate of a Group.
type Aggregation struct {
	plan.Aggregation
	// RoundsArgument drops the digits that a division computes beyond its type.
	RoundsArgument bool
	// Precomputed is nil, or the column in Scan.Precomputed of the only argument. HasPrecomputed is then that of the scan.
	Precomputed    *plan.Column
	HasPrecomputed expression.ColumnID
	// RowHash, unless nil, computes the only argument.
	RowHash *RowHash
}

func (a *Aggregation) evaluateArguments(ctx *expression.Context, scratch *aggregateScratch) (_ []sqlvalue.Value, isCounted bool, err error) {
	var datum sqlvalue.Datum
	dst := scratch.arguments[:0]
	switch {
	case a.RowHash != nil:
		if datum, err = a.RowHash.evaluate(ctx, &scratch.hashedRow); err != nil {
			return dst, false, err
		}
	case a.Precomputed == nil || ctx.Registers[a.HasPrecomputed] == nil:
		return a.Function.EvaluateArguments(ctx, dst)
	default:
		datum = ctx.Registers[a.Precomputed.ID]
	}
	return append(dst, sqlvalue.Value{Type: a.Function.Arguments[0].Type(), Datum: datum}), datum != nil || a.Function.Function.AcceptsNull, nil
}

// aggregateState is one aggregate of one group.
type aggregateState struct {
	accumulator builtin.Accumulator
	// retained is nil for an aggregate of constant size.
	retained *retainedValues
}

type retainedValues struct {
	// seenKeys holds the keys after firstKey, so that a group with one value needs no map.
	firstKey string
	seenKeys map[string]struct{}
	// deferred holds the rows of a GROUP_CONCAT that sorts them. With DISTINCT alone, MySQL sorts by value.
	deferred []sortEntry
	// overflow, unless nil, holds under overflowIndex the arguments of a DISTINCT aggregate that seenKeys has no memory for.
	overflow      *distinctOverflow
	overflowIndex uint32
	// scratch is set once memory counts toward its distinctSize.
	scratch *aggregateScratch
	memory  expression.Reservation
}

// aggregateScratch has the buffers that the aggregates of all groups share.
type aggregateScratch struct {
	hashedRow []byte
	arguments []sqlvalue.Value
	key       []byte
	// distinctSize is the memory of the keys of the unfinished DISTINCT aggregates that can spill.
	distinctSize int
	overflow     *distinctOverflow
}

func (s *aggregateScratch) listArgumentData() expression.Row {
	data := make(expression.Row, len(s.arguments))
	for i := range data {
		data[i] = s.arguments[i].Datum
	}
	return data
}

func (s *aggregateScratch) roundArguments(ctx *expression.Context) {
	for i, argument := range s.arguments {
		if argument.Type.Kind == catalog.KindDecimal {
			s.arguments[i].Datum = ctx.ConvertStored(argument)
		}
	}
}

func newAggregateState(call *expression.Aggregate) aggregateState {
	state := aggregateState{accumulator: call.Function.NewAccumulator()}
	if call.IsDistinct || call.Function.RetainsValues {
		state.retained = new(retainedValues)
	}
	return state
}

// addRow adds the current row to the aggregate.
func (s *aggregateState) addRow(ctx *expression.Context, aggregation *Aggregation, scratch *aggregateScratch) (err error) {
	call := aggregation.Function
	var isCounted bool
	if scratch.arguments, isCounted, err = aggregation.evaluateArguments(ctx, scratch); !isCounted {
		return err
	}
	if aggregation.RoundsArgument || call.IsDistinct { // MySQL stores the distinct values in their type.
		scratch.roundArguments(ctx)
	}
	if call.IsDistinct {
		if isNew, err := s.addDistinctKey(ctx, call, scratch); !isNew || err != nil {
			return err
		}
	}
	if call.Function.RetainsValues {
		return s.retainRow(ctx, call, scratch)
	}
	s.accumulator.Add(&ctx.Environment.Context, scratch.arguments)
	return ctx.TakeError()
}

// addDistinctKey reports false if the arguments repeat earlier ones, or have gone to disk. It leaves their key in scratch.
func (s *aggregateState) addDistinctKey(ctx *expression.Context, call *expression.Aggregate, scratch *aggregateScratch) (isNew bool, err error) {
	r := s.retained
	scratch.key = scratch.key[:0]
	for _, argument := range scratch.arguments {
		if class := argument.Type.Class(); (call.Name == "sum" || call.Name == "avg") && !argument.IsNull() && (class == sqlvalue.ClassString || class == sqlvalue.ClassJSON) {
			// The accumulator reports the warnings of this conversion.
			ctx.Try(func(dryRun *sqlvalue.Context) {
				argument = sqlvalue.Value{Type: sqlvalue.TypeDouble, Datum: dryRun.ToDouble(argument)}
			})
		}
		if call.Name != "group_concat" {
			argument = sqlvalue.TrimMalformedSuffix(argument)
		}
		if ctx.CopiesInstants() {
			scratch.key = ctx.AppendSortKey(scratch.key, argument)
		} else {
			scratch.key = ctx.AppendKey(scratch.key, argument)
		}
	}
	if _, isSeen := r.seenKeys[string(scratch.key)]; isSeen || r.firstKey == string(scratch.key) || ctx.HasFailed() {
		return false, ctx.TakeError()
	}
	if size := len(scratch.key) + expression.EntryOverhead; call.Function.RetainsValues {
		err = r.memory.Grow(ctx, size)
	} else if r.overflow == nil {
		err = s.reserveDistinctKey(ctx, call, scratch, size)
	}
	switch {
	case err != nil:
		return false, err
	case r.overflow != nil:
		return false, r.overflow.add(ctx, r.overflowIndex, scratch.key, scratch.listArgumentData())
	case r.firstKey == "":
		r.firstKey = string(scratch.key)
		return true, nil
	case r.seenKeys == nil:
		r.seenKeys = map[string]struct{}{}
	}
	r.seenKeys[string(scratch.key)] = struct{}{}
	return true, nil
}

// reserveDistinctKey charges a key of size bytes, or attaches the aggregate to the overflow of scratch.
func (s *aggregateState) reserveDistinctKey(ctx *expression.Context, call *expression.Aggregate, scratch *aggregateScratch, size int) error {
	r, pool := s.retained, ctx.Memory.Pool
	if !scratch.overflow.isOpen() {
		if pool.SpillDirectory == "" || int64(scratch.distinctSize+size) <= pool.GetSpillThreshold() {
			if mustSpill, err := r.memory.GrowOrSpill(ctx, size); !mustSpill {
				r.scratch, scratch.distinctSize = scratch, scratch.distinctSize+size
				return err
			}
		}
		sort, err := newExternalSort(ctx)
		if err != nil {
			return err
		}
		scratch.overflow = &distinctOverflow{sort: sort}
	}
	r.overflow, r.overflowIndex = scratch.overflow, scratch.overflow.addAccumulator(newAccumulation(ctx, call, s.accumulator))
	return nil
}

func (s *aggregateState) retainRow(ctx *expression.Context, call *expression.Aggregate, scratch *aggregateScratch) (err error) {
	entry, memory := sortEntry{row: scratch.listArgumentData()}, &s.retained.memory
	if len(call.OrderBy) > 0 {
		if entry.key, err = Keys(call.OrderBy).appendKeyWithOptions(ctx, nil, keyOptions{ordersByInstant: ctx.CopiesInstants(), keepsMalformedSuffix: true}); err != nil {
			return err
		}
	} else if call.IsDistinct {
		entry.key = bytes.Clone(scratch.key)
	}
	if entry.key != nil {
		s.retained.deferred = append(s.retained.deferred, entry)
		// The accumulator copies the values again.
		return memory.Grow(ctx, entry.estimateSize()+expression.EstimateRowSize(entry.row))
	}
	s.accumulator.Add(&ctx.Environment.Context, scratch.arguments)
	// An accumulator grows by doubling, and copies its content into the result.
	size := 2 * expression.EstimateRowSize(entry.row)
	if sized, isSized := s.accumulator.(expression.Sizer); isSized {
		size = sized.Size() - memory.Size()
	}
	return cmp.Or(ctx.TakeError(), memory.Grow(ctx, size))
}

// finish returns the result of the aggregate.
func (s *aggregateState) finish(ctx *expression.Context, call *expression.Aggregate) (sqlvalue.Datum, error) {
	if s.retained != nil {
		defer s.release(ctx)
		if err := s.addRetainedRows(ctx, call); err != nil {
			return nil, err
		}
	}
	result := s.accumulator.GetResult(&ctx.Environment.Context)
	return result, ctx.TakeError()
}

// newAccumulation returns a function that adds the data of one row's arguments to accumulator.
func newAccumulation(ctx *expression.Context, call *expression.Aggregate, accumulator builtin.Accumulator) func(expression.Row) error {
	arguments := make([]sqlvalue.Value, len(call.Arguments))
	return func(data expression.Row) error {
		for i, datum := range data {
			arguments[i] = sqlvalue.Value{Type: call.Arguments[i].Type(), Datum: datum}
			// GROUP_CONCAT with DISTINCT or ORDER BY reads a BIT column as a number.
			if call.Name == "group_concat" && arguments[i].Type.Kind == catalog.KindBit {
				arguments[i].Type = sqlvalue.TypeUnsigned
			}
		}
		accumulator.Add(&ctx.Environment.Context, arguments)
		return ctx.TakeError()
	}
}

func (s *aggregateState) addRetainedRows(ctx *expression.Context, call *expression.Aggregate) (err error) {
	accumulate, deferred := newAccumulation(ctx, call, s.accumulator), s.retained.deferred
	slices.Reverse(deferred) // MySQL puts the later of two rows with equal keys first.
	slices.SortStableFunc(deferred, func(a, b sortEntry) int { return bytes.Compare(a.key, b.key) })
	for i := 0; i < len(deferred) && err == nil; i++ {
		err = accumulate(deferred[i].row)
	}
	if err == nil {
		err = s.retained.overflow.drain(ctx)
	}
	return err
}

func (s *aggregateState) release(ctx *expression.Context) {
	if s.retained != nil {
		if s.retained.scratch != nil {
			s.retained.scratch.distinctSize -= s.retained.memory.Size()
		}
		s.retained.memory.Release(ctx)
		s.retained.overflow.close(ctx)
		s.retained = nil
	}
}
