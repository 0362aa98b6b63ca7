package mysqlcompat

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// aggregateBufferSize approximates the memory of one aggregate of one group.
const aggregateBufferSize = 96

// group is one output row. Aggregates have a buffer; the other columns keep the values of the group's first row.
type group struct {
	row     sql.Row
	buffers []sql.AggregationBuffer
}

// groupIterator aggregates by hash and returns the groups in the order in which they first appeared.
type groupIterator struct {
	child     sql.RowIter
	node      *plan.GroupBy
	groups    []*group
	isGrouped bool
	memory    reservation
}

func (g *groupIterator) Next(ctx *sql.Context) (_ sql.Row, err error) {
	if !g.isGrouped {
		g.isGrouped = true
		if err := g.collect(ctx); err != nil {
			return nil, err
		}
	}
	if len(g.groups) == 0 {
		return nil, io.EOF
	}
	current := g.groups[0]
	g.groups = g.groups[1:]
	for i, buffer := range current.buffers {
		if buffer != nil {
			if current.row[i], err = buffer.Eval(ctx); err != nil {
				return nil, err
			}
			buffer.Dispose(ctx)
		}
	}
	return current.row, nil
}

func (g *groupIterator) collect(ctx *sql.Context) error {
	encoder := newKeyEncoder(ctx, g.node.GroupByExprs)
	groupsByKey := map[string]*group{}
	var key, previousKey []byte
	var current *group
	err := VisitRows(ctx, g.child, func(row sql.Row) (err error) {
		if key, err = encoder.appendKey(ctx, key[:0], row); err != nil {
			return err
		}
		if current == nil || string(key) != string(previousKey) {
			if current = groupsByKey[string(key)]; current == nil {
				if current, err = g.addGroup(ctx, row, len(key)); err != nil {
					return err
				}
				groupsByKey[string(key)] = current
			}
			key, previousKey = previousKey, key
		}
		for _, buffer := range current.buffers {
			if buffer != nil && err == nil {
				err = buffer.Update(ctx, row)
			}
		}
		return err
	})
	if err == nil && current == nil && len(g.node.GroupByExprs) == 0 {
		_, err = g.addGroup(ctx, nil, 0)
	}
	return err
}

// addGroup accepts a nil row for the one group of an empty input.
func (g *groupIterator) addGroup(ctx *sql.Context, row sql.Row, keySize int) (_ *group, err error) {
	columnCount := len(g.node.SelectDeps)
	added := &group{row: make(sql.Row, columnCount), buffers: make([]sql.AggregationBuffer, columnCount)}
	for i, column := range g.node.SelectDeps {
		if aggregate, ok := column.(sql.Aggregation); ok {
			added.buffers[i], err = aggregate.NewBuffer(ctx)
		} else if row != nil {
			added.row[i], err = column.Eval(ctx, row)
		}
		if err != nil {
			return nil, err
		}
	}
	g.groups = append(g.groups, added)
	return added, g.memory.grow(ctx, keySize+EstimateRowSize(added.row)+aggregateBufferSize*columnCount)
}

func (g *groupIterator) Close(ctx *sql.Context) error {
	g.memory.release(ctx)
	return g.child.Close(ctx)
}
