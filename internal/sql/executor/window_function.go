package executor

import (
	"bytes"
	"cmp"
	"sort"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// partition computes one function for the sorted rows of one partition, in order.
type partition struct {
	*expression.State
	*expression.Aggregate
	ctx  *expression.Context
	call *plan.WindowCall
	// rows has the first of rowCount rows, and overflow the others.
	rows     []*windowRow
	overflow *partitionBuffer
	rowCount int
	// The peers of the current row are those from peerStart up to peerEnd.
	peerStart, peerEnd int
	// rangeStart and rangeEnd are the last boundaries found by value.
	rangeStart, rangeEnd int
	// peerGroupCount counts the groups of peers so far.
	peerGroupCount uint64
	// accumulator holds the rows from frameStart up to frameEnd.
	accumulator          builtin.Accumulator
	frameStart, frameEnd int
}

func newPartition(ctx *expression.Context, call *plan.WindowCall, rows []*windowRow) partition {
	return partition{ctx: ctx, State: ctx.State, Aggregate: call.Function, call: call, rows: rows, rowCount: len(rows)}
}

func (p *partition) getRow(index int) *windowRow {
	if index < len(p.rows) {
		return p.rows[index]
	}
	return p.readSpilledRow(index)
}

// readSpilledRow records a failure in the state, and then returns a row of NULL arguments.
func (p *partition) readSpilledRow(index int) *windowRow {
	err := p.TakeError()
	var row *windowRow
	if err == nil {
		row, err = p.overflow.readRow(p.ctx, index)
	}
	if p.FailWith(err); err != nil {
		row = &windowRow{}
		for _, argument := range p.Arguments {
			row.arguments = append(row.arguments, sqlvalue.Value{Type: argument.Type()})
		}
	}
	return row
}

// computeResults passes each row with its result to addResult.
func (p *partition) computeResults(addResult func(*windowRow, sqlvalue.Datum) error) (err error) {
	for index := 0; index < p.rowCount && err == nil; index++ {
		row := p.getRow(index)
		if index == p.peerEnd {
			p.peerStart, p.peerEnd = index, index+1
			for p.peerEnd < p.rowCount && bytes.Equal(p.getRow(p.peerEnd).key, row.key) && !p.HasFailed() {
				p.peerEnd++
				p.FailWith(p.ctx.CheckProgress())
			}
		}
		result := p.compute(index)
		if p.RoundsResult {
			result = p.ConvertStored(sqlvalue.Value{Type: p.Type, Datum: result})
		}
		if err = p.TakeError(); err == nil {
			err = cmp.Or(addResult(row, result), p.ctx.CheckProgress())
		}
	}
	return err
}

// getCount returns an argument that must be an integer of at least minimum.
func (p *partition) getCount(v sqlvalue.Value, minimum uint64) int {
	count, isValid := expression.ToUnsigned(v.Datum)
	if !isValid || count < minimum {
		p.Fail(sqlerror.WrongArguments, "Incorrect arguments to %s", p.Name)
	}
	return int(min(max(count, minimum), 1<<40))
}

func (p *partition) compute(index int) sqlvalue.Datum {
	row, size := p.getRow(index), p.rowCount
	switch p.Name {
	case "row_number":
		return uint64(index + 1)
	case "rank":
		return uint64(p.peerStart + 1)
	case "dense_rank":
		if p.peerStart == index {
			p.peerGroupCount++
		}
		return p.peerGroupCount
	case "percent_rank":
		return float64(p.peerStart) / float64(max(size-1, 1))
	case "cume_dist":
		return float64(p.peerEnd) / float64(size)
	case "ntile":
		// The first size%count buckets have one more row.
		count := p.getCount(row.arguments[0], 1)
		bucketSize, largeCount := size/count, size%count
		if index < largeCount*(bucketSize+1) {
			return uint64(index/(bucketSize+1) + 1)
		}
		return uint64((index-largeCount)/bucketSize + 1)
	case "lag", "lead":
		offset := 1
		if len(row.arguments) > 1 {
			offset = p.getCount(row.arguments[1], 0)
		}
		if p.Name == "lag" {
			offset = -offset
		}
		if target := index + offset; len(row.arguments) < 3 || target >= 0 && target < size {
			return p.getValueAt(target, 0, size)
		}
		return p.Coerce(row.arguments[2], p.Type)
	}
	switch start, end := p.findFrame(index); p.Name {
	case "first_value":
		return p.getValueAt(start, start, end)
	case "last_value":
		return p.getValueAt(end-1, start, end)
	case "nth_value":
		return p.getValueAt(start+p.getCount(row.arguments[1], 1)-1, start, end)
	default:
		return p.accumulate(start, end)
	}
}

func (p *partition) getValueAt(index, start, end int) sqlvalue.Datum {
	if index < start || index >= end {
		return nil
	}
	return p.Coerce(p.getRow(index).arguments[0], p.Type)
}

// accumulate moves the previous frame if the accumulator allows it, and otherwise starts again.
func (p *partition) accumulate(start, end int) sqlvalue.Datum {
	if remover, canRemove := p.accumulator.(builtin.Remover); canRemove && start <= p.frameEnd {
		for ; p.frameStart < start; p.frameStart++ {
			if row := p.getRow(p.frameStart); row.isCounted {
				remover.Remove(&p.Context, row.arguments)
			}
		}
	}
	if p.accumulator == nil || start != p.frameStart || end < p.frameEnd {
		p.accumulator, p.frameStart, p.frameEnd = p.Function.NewAccumulator(), start, start
	}
	for ; p.frameEnd < end; p.frameEnd++ {
		if row := p.getRow(p.frameEnd); row.isCounted {
			p.accumulator.Add(&p.Context, row.arguments)
		}
	}
	return p.accumulator.GetResult(&p.Context)
}

// findFrame returns the half-open range of the rows in the frame of the row at index.
func (p *partition) findFrame(index int) (start, end int) {
	if end = p.rowCount; p.call.Frame.End != nil {
		end = p.findBoundary(index, p.call.Frame.End, true)
	}
	if p.call.Frame.Start != nil {
		start = p.findBoundary(index, p.call.Frame.Start, false)
	}
	return start, end
}

// findBoundary returns the first row of a frame, or the one after its last.
func (p *partition) findBoundary(index int, offset *expression.FrameBound, isEnd bool) int {
	if !p.call.Frame.IsRange {
		if index += offset.Sign * offset.RowCount; isEnd {
			index++
		}
		return min(max(index, 0), p.rowCount)
	}
	row := p.getRow(index)
	var current sqlvalue.Datum
	if offset.Sign != 0 {
		current = row.orderValue
	}
	switch {
	case current != nil:
	case isEnd:
		return p.peerEnd
	default:
		return p.peerStart
	}
	limit, err := offset.ComputeLimit(p.ctx, current)
	if p.FailWith(err); limit == nil {
		p.Reject("a RANGE frame whose boundary is not a valid date")
		return index
	}
	direction := 1
	if p.call.OrderBy[0].IsDescending {
		direction = -1
	}
	previous := &p.rangeStart
	if isEnd {
		previous = &p.rangeEnd
	}
	*previous = searchFrom(*previous, p.rowCount, func(i int) bool {
		order := -1 // NULL sorts first.
		if value := p.getRow(i).orderValue; value != nil {
			order, err = offset.Comparator.Compare(p.ctx, value, limit)
			p.FailWith(err)
		}
		return order*direction > 0 || order == 0 && !isEnd
	})
	return *previous
}

// searchFrom is sort.Search that tests only indexes near start if the result is at or shortly after start.
func searchFrom(start, count int, isReached func(index int) bool) int {
	if start > 0 && isReached(start-1) {
		return sort.Search(start, isReached)
	}
	length := 1
	for start+length <= count && !isReached(start+length-1) {
		start, length = start+length, 2*length
	}
	return start + sort.Search(min(length-1, count-start), func(offset int) bool { return isReached(start + offset) })
}
