package executor

import (
	"bytes"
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
	rows []*windowRow
	// peerGroupCount counts the groups of peers so far.
	peerGroupCount uint64
	// accumulator holds the rows from frameStart up to frameEnd.
	accumulator          builtin.Accumulator
	frameStart, frameEnd int
}

func (p *partition) findPeers() {
	for start, end := 0, 0; start < len(p.rows); start = end {
		for end < len(p.rows) && bytes.Equal(p.rows[end].key, p.rows[start].key) {
			end++
		}
		for _, row := range p.rows[start:end] {
			row.peerStart, row.peerEnd = start, end
		}
	}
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
	row, size := p.rows[index], len(p.rows)
	switch p.Name {
	case "row_number":
		return uint64(index + 1)
	case "rank":
		return uint64(row.peerStart + 1)
	case "dense_rank":
		if row.peerStart == index {
			p.peerGroupCount++
		}
		return p.peerGroupCount
	case "percent_rank":
		return float64(row.peerStart) / float64(max(size-1, 1))
	case "cume_dist":
		return float64(row.peerEnd) / float64(size)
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
	return p.Coerce(p.rows[index].arguments[0], p.Type)
}

// accumulate moves the previous frame if the accumulator allows it, and otherwise starts again.
func (p *partition) accumulate(start, end int) sqlvalue.Datum {
	if remover, canRemove := p.accumulator.(builtin.Remover); canRemove && start <= p.frameEnd {
		for ; p.frameStart < start; p.frameStart++ {
			if row := p.rows[p.frameStart]; row.isCounted {
				remover.Remove(&p.Context, row.arguments)
			}
		}
	}
	if p.accumulator == nil || start != p.frameStart || end < p.frameEnd {
		p.accumulator, p.frameStart, p.frameEnd = p.Function.NewAccumulator(), start, start
	}
	for ; p.frameEnd < end; p.frameEnd++ {
		if row := p.rows[p.frameEnd]; row.isCounted {
			p.accumulator.Add(&p.Context, row.arguments)
		}
	}
	return p.accumulator.GetResult(&p.Context)
}

// findFrame returns the half-open range of the rows in the frame of the row at index.
func (p *partition) findFrame(index int) (start, end int) {
	if end = len(p.rows); p.call.Frame.End != nil {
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
		return min(max(index, 0), len(p.rows))
	}
	row := p.rows[index]
	var current sqlvalue.Datum
	if offset.Sign != 0 {
		current = row.orderValue
	}
	switch {
	case current != nil:
	case isEnd:
		return row.peerEnd
	default:
		return row.peerStart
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
	return sort.Search(len(p.rows), func(i int) bool {
		order := -1 // NULL sorts first.
		if value := p.rows[i].orderValue; value != nil {
			order, err = offset.Comparator.Compare(p.ctx, value, limit)
			p.FailWith(err)
		}
		return order*direction > 0 || order == 0 && !isEnd
	})
}
