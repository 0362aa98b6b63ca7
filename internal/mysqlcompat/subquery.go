package mysqlcompat

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// subqueryRoot is the root of an analyzed subquery expression. go-mysql-server would copy the plan below it for each outer row,
// and would buffer all rows of a scalar subquery before it counts them.
type subqueryRoot struct {
	plan.UnaryNode
	schema sql.Schema
	// prefixed is Child, with outer in front of each of its rows. A plan is never evaluated within its own evaluation.
	prefixed sql.Node
	outer    sql.Row
}

func addSubqueryRoot(ctx *sql.Context, query sql.Node) sql.Node {
	if _, hasRoot := query.(*subqueryRoot); hasRoot {
		return query
	}
	return &subqueryRoot{UnaryNode: plan.UnaryNode{Child: query}, schema: query.Schema(ctx)}
}

func (*subqueryRoot) Opaque() bool                     { return true }
func (r *subqueryRoot) String() string                 { return r.Child.String() }
func (r *subqueryRoot) IsReadOnly() bool               { return r.Child.IsReadOnly() }
func (r *subqueryRoot) Schema(*sql.Context) sql.Schema { return r.schema }

func (*subqueryRoot) WithChildren(ctx *sql.Context, children ...sql.Node) (sql.Node, error) {
	return addSubqueryRoot(ctx, children[0]), nil
}

func (r *subqueryRoot) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, r.Child)
}

func (r *subqueryRoot) build(ctx *sql.Context, outer sql.Row) (_ *subqueryIterator, err error) {
	if r.prefixed == nil || len(r.outer) != len(outer) {
		r.outer = make(sql.Row, len(outer))
		if r.prefixed, _, err = transform.Node(ctx, r.Child, plan.PrependRowInPlan(r.outer, false)); err != nil {
			return nil, err
		}
	}
	copy(r.outer, outer)
	child, err := GetState(ctx).Builder.Build(ctx, r.prefixed, r.outer)
	return &subqueryIterator{child: child, root: r}, err
}

// visitValues calls visit with the value of each row, which is a []any for several columns. visit may return io.EOF to stop.
func (r *subqueryRoot) visitValues(ctx *sql.Context, outer sql.Row, visit func(value any) error) error {
	iterator, err := r.build(ctx, outer)
	if err != nil {
		return err
	}
	err = VisitRows(ctx, iterator.child, func(row sql.Row) error {
		if len(r.schema) == 1 {
			return visit(row[len(outer)])
		}
		return visit([]any(slices.Clone(row[len(outer):])))
	})
	if closeErr := iterator.Close(ctx); err == nil || err == io.EOF { //nolint:errorlint // visit returns io.EOF itself.
		return closeErr
	}
	return err
}

// subqueryIterator serves EXISTS, which reads one row, and a scalar subquery, which may not have a second one.
type subqueryIterator struct {
	child  sql.RowIter
	root   *subqueryRoot
	hasRow bool
}

func (i *subqueryIterator) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := i.child.Next(ctx)
	if err == nil && i.hasRow {
		return nil, sql.ErrExpectedSingleRow.New()
	}
	i.hasRow = true
	return row, err
}

func (i *subqueryIterator) Close(ctx *sql.Context) error {
	defer clear(i.root.outer)
	return i.child.Close(ctx)
}
