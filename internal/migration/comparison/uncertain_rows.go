package comparison

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/replicarules"
)

// compareUncertainRows returns an error if the old source has computed other values for a row that replicarules has recorded.
// Both sides must have the same transactions, and accept no writes. It sends one query for each table with such rows.
func (c *Comparer) compareUncertainRows(ctx context.Context, current state.Record) (err error) {
	view := c.store.Machine.View()
	defer view.Close()
	if current.Reverse == nil || !replicarules.HasUncertainRows(view.State) {
		return nil
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	for _, table := range view.Catalog.AllTables() {
		if !current.IncludesTable(ddl.GetTableName(table)) {
			continue
		}
		if key, err := verify.CompareRowsByKey(ctx, conn, view, table, replicarules.ListUncertainKeys(view.State, table)); err != nil {
			return err
		} else if key != "" {
			return fmt.Errorf("the source has other generated values in row %s of %s, because a session with another sql_mode opened that table; "+
				"run FLUSH LOCAL TABLES on the source, then delete and insert the row on the cluster", key, table.QualifiedName())
		}
	}
	return nil
}
