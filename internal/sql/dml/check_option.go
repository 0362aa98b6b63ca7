package dml

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
)

// checkedWrite is INSERT or UPDATE on a view with CHECK OPTION or, if view is nil, on selected partitions.
type checkedWrite struct {
	Statement
	view      *catalog.Object
	condition *RowExpression
}

// Execute implements Statement.
func (c *checkedWrite) Execute(ctx *expression.Context, writer *Writer) (Outcome, error) {
	if c.view == nil {
		writer.partitionCheck = c.condition
	} else {
		writer.checkOption = c
	}
	return c.Statement.Execute(ctx, writer)
}

func (c *checkedWrite) checkRow(ctx *expression.Context, row rowcodec.Row) error {
	isTrue, _, err := c.condition.test(ctx, row)
	if err == nil && !isTrue {
		return sqlerror.New(sqlerror.ViewCheckFailed, "CHECK OPTION failed '%s.%s'", c.view.Database, c.view.Name)
	}
	return err
}

// checkPartition requires that row has a partition, and that this is one of those that the statement selects.
func (w *Writer) checkPartition(ctx *expression.Context, rules *Rules, row rowcodec.Row) error {
	if err := rules.checkPartition(ctx, row); err != nil || w.partitionCheck == nil {
		return err
	}
	isTrue, _, err := w.partitionCheck.test(ctx, row)
	if err == nil && !isTrue {
		return sqlerror.New(sqlerror.RowDoesNotMatchGivenPartitionSet, "Found a row not matching the given partition set")
	}
	return err
}

// viewReplacement is REPLACE on a view whose rows pass filter.
type viewReplacement struct {
	Statement
	filter *RowExpression
}

// Execute implements Statement.
func (r *viewReplacement) Execute(ctx *expression.Context, writer *Writer) (Outcome, error) {
	writer.viewFilter = r.filter
	return r.Statement.Execute(ctx, writer)
}

// checkReplacedRow rejects the deletion of a row that the view of a REPLACE does not show.
func (w *Writer) checkReplacedRow(ctx *expression.Context, row rowcodec.Row) error {
	if w.viewFilter == nil {
		return nil
	}
	isTrue, _, err := w.viewFilter.test(ctx, row)
	if err == nil && !isTrue {
		return sqlerror.New(sqlerror.ReplaceInaccessibleRows, "REPLACE cannot be executed as it requires deleting rows that are not in the view")
	}
	return err
}
