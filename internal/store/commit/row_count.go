package commit

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
)

// CountRows includes every transaction that was submitted before the call.
func (e *Epoch) CountRows(ctx context.Context, table *catalog.Table) (count int64, err error) {
	if err := e.Barrier(ctx); err != nil {
		return 0, err
	}
	view := e.Machine().View()
	defer view.Close()
	iterator, err := view.NewIterator(rowcodec.IndexBounds(table.Primary.ID))
	if err != nil {
		return 0, err
	}
	for iterator.Next() {
		count++
	}
	return count, iterator.Close()
}

// NewRowLimitError refuses a change after which the old source would need more than limit rows in table.
func NewRowLimitError(table *catalog.Table, limit int64) error {
	return sqlerror.New(sqlerror.TableFull, "The table '%s' is full: the old source, which follows the cluster, can hold %d rows in it", table.Name, limit)
}
