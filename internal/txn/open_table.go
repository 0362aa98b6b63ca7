package txn

import (
	"context"

	"github.com/transload/transload/internal/catalog"
)

// OpenTableForWrite takes the locks and makes the checks that the first write of table would.
func (t *Transaction) OpenTableForWrite(ctx context.Context, table *catalog.Table) error {
	if table.IsTemporary() {
		return nil
	}
	_, err := t.openTable(ctx, table, LockExclusive)
	return t.handleError(err)
}
