package executor

import (
	"bytes"
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// cachedPageCount covers the current row, its last peer, and the searches for both ends of its frame.
const cachedPageCount = 16

// flatten appends all that unflattenWindowRow needs, except the key.
func (r *windowRow) flatten(dst expression.Row) expression.Row {
	dst = append(dst, int64(r.partitionSize), sqlvalue.NewBoolean(r.isCounted), r.orderValue, int64(len(r.arguments)))
	for _, argument := range r.arguments {
		dst = append(dst, argument.Datum)
	}
	return append(dst, r.values...)
}

func unflattenWindowRow(call *plan.WindowCall, key []byte, flat expression.Row) *windowRow {
	const headerLength = 4
	row := &windowRow{key: key, partitionSize: int(flat[0].(int64)), isCounted: flat[1] == sqlvalue.NewBoolean(true), orderValue: flat[2],
		arguments: make([]sqlvalue.Value, flat[3].(int64))}
	for i := range row.arguments {
		row.arguments[i] = sqlvalue.Value{Type: call.Function.Arguments[i].Type(), Datum: flat[headerLength+i]}
	}
	row.values = flat[headerLength+len(row.arguments):]
	return row
}

// spillRows moves the buffered rows into an external sort for call. The first preparedCount rows have their key and operands.
func (r *windowRun) spillRows(ctx *expression.Context, call *plan.WindowCall, preparedCount int) (err error) {
	rows := r.rows
	r.rows = nil
	r.memory.Release(ctx)
	r.external, err = newExternalSort(ctx)
	for i := 0; i < len(rows) && err == nil; i++ {
		err, rows[i] = r.addSpilledRow(ctx, call, rows[i], i < preparedCount), nil
	}
	return err
}

func (r *windowRun) addSpilledRow(ctx *expression.Context, call *plan.WindowCall, row *windowRow, isPrepared bool) error {
	if !isPrepared {
		if _, err := r.prepareRow(ctx, call, row); err != nil {
			return err
		}
	}
	r.flatRow = row.flatten(r.flatRow[:0])
	return r.external.add(ctx, row.key, r.flatRow)
}

// computeSpilledCall computes the call at callIndex for the rows of external. It sorts them for the next call, or emits them after the last.
func (r *windowRun) computeSpilledCall(ctx *expression.Context, callIndex int, emit func() error) (err error) {
	sorted, call, partitionKeys := r.external, &r.Calls[callIndex], r.partitionKeys
	defer sorted.close(ctx)
	forwardRow := func(row *windowRow) error { return r.emitRow(ctx, row, emit) }
	if r.external = nil; callIndex+1 < len(r.Calls) {
		if r.external, err = newExternalSort(ctx); err != nil {
			return err
		}
		next := r.startCall(callIndex + 1)
		forwardRow = func(row *windowRow) error { return r.addSpilledRow(ctx, next, row, false) }
	}
	// Later frames still read row, so its result goes into a copy.
	var output windowRow
	addResult := func(row *windowRow, result sqlvalue.Datum) error {
		output.values = append(append(output.values[:0], row.values...), result)
		return forwardRow(&output)
	}
	current := &partitionBuffer{call: call}
	defer current.reset(ctx)
	usesLocalTimes := hasPeersByLocalTime(ctx, partitionKeys, call)
	var partitions keyRuns
	if err := sorted.visitRows(ctx, func(key []byte, flat expression.Row) (err error) {
		row := unflattenWindowRow(call, bytes.Clone(key), flat)
		if usesLocalTimes {
			ctx.RestoreRegisters(r.Saved, row.values)
			err = row.encodeKey(ctx, partitionKeys, call.OrderBy, false)
		}
		if err == nil && partitions.startsRun(row.key[:row.partitionSize]) {
			err = current.flush(ctx, addResult)
		}
		if err != nil {
			return err
		}
		return current.addRow(ctx, row, windowRowSize+len(key)+expression.EstimateRowSize(flat))
	}); err != nil {
		return err
	}
	return current.flush(ctx, addResult)
}

// partitionBuffer holds the sorted rows of one partition: the first ones in memory, and the others in a file whose keys are their indexes.
type partitionBuffer struct {
	call     *plan.WindowCall
	rowCount int
	rows     []*windowRow
	memory   expression.Reservation

	file    *rowFile
	codec   rowCodec
	flatRow expression.Row
	buffer  []byte
	// pages begins with the most recently used one.
	pages []decodedPage
}

type decodedPage struct {
	firstIndex int
	rows       []*windowRow
	memory     expression.Reservation
}

func (b *partitionBuffer) addRow(ctx *expression.Context, row *windowRow, size int) (err error) {
	if b.rowCount++; b.file == nil {
		if mustSpill, err := b.memory.GrowOrSpill(ctx, size); !mustSpill {
			b.rows = append(b.rows, row)
			return err
		}
		b.file = newRowFile(ctx)
	}
	b.flatRow = row.flatten(append(b.flatRow[:0], sqlvalue.ViewString(row.key)))
	if b.buffer, err = b.codec.appendRow(ctx, b.buffer[:0], b.flatRow); err != nil {
		return err
	}
	return b.file.appendRecord(ctx, uint64(b.rowCount-1), b.buffer)
}

// readRow returns a row of the file.
func (b *partitionBuffer) readRow(ctx *expression.Context, index int) (*windowRow, error) {
	cacheIndex := slices.IndexFunc(b.pages, func(page decodedPage) bool { return index >= page.firstIndex && index < page.firstIndex+len(page.rows) })
	if cacheIndex < 0 {
		if err := b.loadPage(ctx, b.file.findPage(uint64(index))); err != nil {
			return nil, err
		}
		cacheIndex = len(b.pages) - 1
	}
	page := b.pages[cacheIndex]
	copy(b.pages[1:], b.pages[:cacheIndex])
	b.pages[0] = page
	return page.rows[index-page.firstIndex], nil
}

// loadPage evicts the least recently used pages, and appends the page at pageIndex of the file.
func (b *partitionBuffer) loadPage(ctx *expression.Context, pageIndex int) (err error) {
	keptCount, cachedSize := 0, int64(0)
	for i := range b.pages {
		if cachedSize += int64(b.pages[i].memory.Size()); i+1 < cachedPageCount && cachedSize < ctx.Memory.Pool.GetSpillThreshold() {
			keptCount++
		} else {
			b.pages[i].memory.Release(ctx)
		}
	}
	b.pages = append(slices.Delete(b.pages, keptCount, len(b.pages)), decodedPage{})
	page := &b.pages[keptCount]
	b.buffer, err = b.file.readPage(b.buffer, pageIndex)
	for records := b.buffer; len(records) > 0 && err == nil; {
		index, encodedRow, remainder := splitRecord(records)
		var flat expression.Row
		if flat, err = b.codec.decodeRow(ctx, encodedRow); err == nil {
			page.firstIndex, records = int(index)-len(page.rows), remainder
			page.rows = append(page.rows, unflattenWindowRow(b.call, []byte(flat[0].(string)), flat[1:]))
			err = page.memory.Grow(ctx, windowRowSize+expression.EstimateRowSize(flat))
		}
	}
	return err
}

// flush passes each row with its result to addResult, and empties the buffer.
func (b *partitionBuffer) flush(ctx *expression.Context, addResult func(*windowRow, sqlvalue.Datum) error) error {
	defer b.reset(ctx)
	if b.file != nil {
		if err := b.file.finishWriting(ctx); err != nil {
			return err
		}
	}
	current := newPartition(ctx, b.call, b.rows)
	current.rowCount, current.overflow = b.rowCount, b
	return current.computeResults(addResult)
}

func (b *partitionBuffer) reset(ctx *expression.Context) {
	for i := range b.pages {
		b.pages[i].memory.Release(ctx)
	}
	b.memory.Release(ctx)
	b.codec.memory.Release(ctx)
	b.file.close(ctx)
	clear(b.rows)
	*b = partitionBuffer{call: b.call, rows: b.rows[:0]}
}
