package mysqlcompat

import (
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// BuildIterator returns the iterator of a node whose stock executor is wrong, or nil for any other node. The stock executors
// identify rows by a 64-bit hash alone, use other collation weights than MySQL, and buffer without a limit.
//
// Within a subquery, go-mysql-server prefixes each row with the outer row, so a node's own columns are the last ones.
func BuildIterator(ctx *sql.Context, builder sql.NodeExecBuilder, node sql.Node, outer sql.Row) (sql.RowIter, error) {
	switch node := node.(type) {
	case *plan.Sort:
		return wrapChild(ctx, builder, node.Child, outer, func(child sql.RowIter) (sql.RowIter, error) {
			return newSortIterator(ctx, child, node.SortConditions, nil)
		})
	case *plan.TopN:
		return wrapChild(ctx, builder, node.Child, outer, func(child sql.RowIter) (sql.RowIter, error) {
			return newSortIterator(ctx, child, node.SortConditions, node.Limit)
		})
	case *plan.GroupBy:
		return wrapChild(ctx, builder, node.Child, outer, func(child sql.RowIter) (sql.RowIter, error) {
			return &groupIterator{child: child, node: node}, nil
		})
	case *plan.Distinct, *plan.OrderedDistinct:
		return wrapChild(ctx, builder, node.Children()[0], outer, func(child sql.RowIter) (sql.RowIter, error) {
			return newDistinctIterator(child, newDistinctKeyEncoder(ctx, node)), nil
		})
	case *plan.SetOp:
		return buildSetOperation(ctx, builder, node, outer)
	case *plan.RecursiveCte:
		return buildRecursion(ctx, builder, node, outer)
	case *plan.Project:
		return wrapChild(ctx, builder, node.Child, outer, func(child sql.RowIter) (sql.RowIter, error) {
			return &projectIterator{RowIter: child, projections: node.Projections}, nil
		})
	case *plan.Window:
		return buildWindow(ctx, builder, node, outer)
	case *coercion:
		return wrapChild(ctx, builder, node.Child, outer, func(child sql.RowIter) (sql.RowIter, error) {
			return &coercionIterator{RowIter: child, node: node, sources: node.Child.Schema(ctx)}, nil
		})
	case *plan.HashLookup:
		return buildHashLookup(ctx, builder, node, outer)
	case *buffered:
		return wrapChild(ctx, builder, node.Child, outer, func(child sql.RowIter) (sql.RowIter, error) {
			return &accountingIterator{child: child}, nil
		})
	}
	return nil, nil
}

func wrapChild(ctx *sql.Context, builder sql.NodeExecBuilder, node sql.Node, outer sql.Row,
	wrap func(child sql.RowIter) (sql.RowIter, error)) (sql.RowIter, error) {
	child, err := builder.Build(ctx, node, outer)
	if err != nil {
		return nil, err
	}
	iterator, err := wrap(child)
	if err != nil {
		return nil, errors.Join(err, child.Close(ctx))
	}
	return iterator, nil
}

// VisitRows calls visit for each remaining row of iterator. It does not close the iterator.
func VisitRows(ctx *sql.Context, iterator sql.RowIter, visit func(row sql.Row) error) error {
	for {
		row, err := iterator.Next(ctx)
		if err == io.EOF { //nolint:errorlint // sql.RowIter returns io.EOF itself.
			return nil
		}
		if err == nil {
			err = visit(row)
		}
		if err != nil {
			return err
		}
	}
}

// VisitNode executes node and calls visit for each of its rows.
func VisitNode(ctx *sql.Context, builder sql.NodeExecBuilder, node sql.Node, outer sql.Row, visit func(row sql.Row) error) error {
	iterator, err := builder.Build(ctx, node, outer)
	if err != nil {
		return err
	}
	err = VisitRows(ctx, iterator, visit)
	if closeErr := iterator.Close(ctx); err == nil {
		return closeErr
	}
	return err
}

// projectIterator keeps a negative zero, which the stock one turns into 0.
type projectIterator struct {
	sql.RowIter
	projections []sql.Expression
}

func (p *projectIterator) Next(ctx *sql.Context) (sql.Row, error) {
	input, err := p.RowIter.Next(ctx)
	if err != nil {
		return nil, err
	}
	output := make(sql.Row, len(p.projections))
	for i, projection := range p.projections {
		if output[i], err = projection.Eval(ctx, input); err != nil {
			return nil, err
		}
	}
	return output, nil
}

// buildHashLookup builds the whole table at the first probe. The join checks its condition on each row returned.
func buildHashLookup(ctx *sql.Context, builder sql.NodeExecBuilder, node *plan.HashLookup, probe sql.Row) (sql.RowIter, error) {
	if node.Lookup == nil {
		buckets := map[any][]sql.Row{}
		err := VisitNode(ctx, builder, node.Child, probe, func(row sql.Row) error {
			key, err := node.RightEntryKey.Eval(ctx, row)
			buckets[key] = append(buckets[key], row)
			return err
		})
		if err != nil {
			return nil, err
		}
		node.Lookup = &buckets
	}
	key, err := node.LeftProbeKey.Eval(ctx, probe)
	return sql.RowsToRowIter((*node.Lookup)[key]...), err
}

// buffered marks rows that the parent keeps in memory.
type buffered struct{ plan.UnaryNode }

func newBuffered(child sql.Node) sql.Node { return &buffered{plan.UnaryNode{Child: child}} }

func (b *buffered) String() string   { return b.Child.String() }
func (b *buffered) IsReadOnly() bool { return b.Child.IsReadOnly() }

func (b *buffered) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return newBuffered(children[0]), nil
}

func (b *buffered) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, b.Child)
}

type accountingIterator struct {
	child  sql.RowIter
	memory reservation
}

func (a *accountingIterator) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := a.child.Next(ctx)
	if err != nil {
		return nil, err
	}
	return row, a.memory.grow(ctx, EstimateRowSize(row))
}

func (a *accountingIterator) Close(ctx *sql.Context) error {
	a.memory.release(ctx)
	return a.child.Close(ctx)
}
