package executor

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// aggregateStateSize approximates the memory of one aggregate of one group.
const aggregateStateSize = 128

// Group computes Aggregates for the rows with equal Keys. The columns Saved, which include Keys, get the values of a group's first row.
type Group struct {
	Input      Operator
	Keys       Keys
	Aggregates []Aggregation
	// Saved is read above the group. Read adds the columns that Aggregates read.
	Saved, Read expression.ColumnSet
	// IsAdjacent says that Input emits the rows of each group consecutively.
	IsAdjacent bool
	// MySQLSorts says that MySQL groups by sorting, because it cannot keep the aggregates in a temporary table.
	MySQLSorts bool
}

// group is one output row.
type group struct {
	firstRow expression.Row
	states   []aggregateState
}

// start begins a group with the current registers. It reuses the memory of current.
func (g *Group) start(ctx *expression.Context, current *group) {
	current.firstRow, current.states = ctx.AppendRegisters(current.firstRow[:0], g.Saved), slices.Grow(current.states[:0], len(g.Aggregates))
	for i := range g.Aggregates {
		current.states = append(current.states, newAggregateState(g.Aggregates[i].Function))
	}
}

func (g *Group) addRow(ctx *expression.Context, current *group, scratch *aggregateScratch) (err error) {
	for i := 0; i < len(g.Aggregates) && err == nil; i++ {
		err = current.states[i].addRow(ctx, &g.Aggregates[i], scratch)
	}
	return err
}

// finish sets the registers to the result of a group, and calls emit.
func (g *Group) finish(ctx *expression.Context, current *group, emit func() error) (err error) {
	ctx.RestoreRegisters(g.Saved, current.firstRow)
	for i, aggregation := range g.Aggregates {
		if ctx.Registers[aggregation.Column.ID], err = current.states[i].finish(ctx, aggregation.Function); err != nil {
			return err
		}
	}
	return emit()
}

func (g *group) release(ctx *expression.Context) {
	for i := range g.states {
		g.states[i].release(ctx)
	}
}

// Run implements Operator.
func (g *Group) Run(ctx *expression.Context, emit func() error) error {
	if slices.ContainsFunc(g.Aggregates, func(a Aggregation) bool { return a.RowHash != nil }) {
		// An outer query may still need its own row.
		state := getState(ctx)
		defer func(outer rowcodec.Row) { state.DirectRow = outer }(state.DirectRow)
	}
	switch {
	case g.IsAdjacent || len(g.Keys) == 0:
		return g.runAdjacent(ctx, g.Input.Run, false, emit)
	case g.MySQLSorts && g.Keys.dependOnInstants(ctx):
		// The two occurrences of a local time form one group only if no other time lies between them.
		return g.runAdjacent(ctx, (&Sort{Input: g.Input, Keys: g.Keys, Saved: g.Read}).Run, false, emit)
	}
	return g.runHashed(ctx, emit)
}

// runAdjacent emits each group as soon as the next one starts.
func (g *Group) runAdjacent(ctx *expression.Context, runInput func(*expression.Context, func() error) error, comparesInstants bool, emit func() error) error {
	var run struct {
		current group
		scratch aggregateScratch
		keys    keyRuns
		key     []byte
		nextRow expression.Row
	}
	defer run.current.release(ctx)
	err := runInput(ctx, func() (err error) {
		if len(g.Keys) == 0 && run.keys.hasPrevious {
			return g.addRow(ctx, &run.current, &run.scratch)
		}
		if run.key, err = g.Keys.appendKey(ctx, run.key[:0], comparesInstants); err != nil {
			return err
		}
		if hasGroup := run.keys.hasPrevious; run.keys.startsRun(run.key) {
			if hasGroup {
				run.nextRow = ctx.AppendRegisters(run.nextRow[:0], g.Saved)
				if err := g.finish(ctx, &run.current, emit); err != nil {
					return err
				}
				ctx.RestoreRegisters(g.Saved, run.nextRow)
			}
			g.start(ctx, &run.current)
		}
		return g.addRow(ctx, &run.current, &run.scratch)
	})
	if err != nil || !run.keys.hasPrevious && len(g.Keys) > 0 {
		return err
	}
	if !run.keys.hasPrevious {
		g.start(ctx, &run.current)
		clear(run.current.firstRow)
	}
	return g.finish(ctx, &run.current, emit)
}

// hashedGroups holds groups in the order in which they first appeared. Once the memory is exhausted, the rows of further groups are
// sorted on disk, and those groups come last.
type hashedGroups struct {
	*Group
	byKey    map[string]*group
	groups   []*group
	key      []byte
	scratch  aggregateScratch
	memory   expression.Reservation
	overflow rowSorter

	groupSlab slab[group]
	keySlab   slab[byte]
	rowSlab   slab[sqlvalue.Datum]
	stateSlab slab[aggregateState]
}

func (g *Group) runHashed(ctx *expression.Context, emit func() error) error {
	h := &hashedGroups{Group: g, byKey: map[string]*group{}, overflow: rowSorter{saved: g.Read, limit: noSortLimit}}
	defer func() {
		for i := range h.groups {
			h.groups[i].release(ctx)
		}
		h.memory.Release(ctx)
		h.overflow.close(ctx)
	}()
	err := g.Input.Run(ctx, func() error { return h.addCurrentRow(ctx) })
	for i := 0; i < len(h.groups) && err == nil; i++ {
		err = g.finish(ctx, h.groups[i], emit)
	}
	if err != nil || h.overflow.external == nil {
		return err
	}
	h.byKey, h.groups = nil, nil
	h.memory.Release(ctx)
	return g.runAdjacent(ctx, h.overflow.emitRows, ctx.CopiesInstants(), emit)
}

func (h *hashedGroups) addCurrentRow(ctx *expression.Context) (err error) {
	if h.key, err = h.Keys.appendKey(ctx, h.key[:0], ctx.CopiesInstants()); err != nil {
		return err
	}
	current := h.byKey[string(h.key)]
	if current == nil && h.overflow.external == nil {
		if current, err = h.addGroup(ctx); err != nil {
			return err
		}
	}
	if current == nil {
		return h.overflow.add(ctx, h.key)
	}
	return h.addRow(ctx, current, &h.scratch)
}

// addGroup returns nil if it has begun to spill instead.
func (h *hashedGroups) addGroup(ctx *expression.Context) (*group, error) {
	added := &h.groupSlab.take(1)[:1][0]
	added.firstRow, added.states = h.rowSlab.take(len(h.Saved)), h.stateSlab.take(len(h.Aggregates))
	h.start(ctx, added)
	size := len(h.key) + 2*expression.EntryOverhead + expression.EstimateRowSize(added.firstRow) + aggregateStateSize*len(added.states)
	mustSpill, err := h.memory.GrowOrSpill(ctx, size)
	if mustSpill {
		return nil, h.overflow.spill(ctx)
	}
	for i := 0; i < len(added.firstRow) && ctx.DiscardsInstants(); i++ { // MySQL evaluates the select list before it stores the group.
		added.firstRow[i] = sqlvalue.MarkSortedByLocalTime(added.firstRow[i])
	}
	h.byKey[sqlvalue.ViewString(append(h.keySlab.take(len(h.key)), h.key...))], h.groups = added, append(h.groups, added)
	return added, err
}
