package stream

import (
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

func newDivergence(table *catalog.Table, cause string) *statement.Invalidation {
	return &statement.Invalidation{Tables: []ddl.Name{ddl.GetTableName(table)}, Cause: cause, MayCascade: true, IsBlocked: true, IsDivergence: true}
}

func newReplayFailure(table *catalog.Table, cause error) *statement.Invalidation {
	return &statement.Invalidation{Tables: []ddl.Name{ddl.GetTableName(table)}, Cause: fmt.Sprintf("table %s: %v", table.QualifiedName(), cause), MayCascade: true}
}

// requireInvalidation returns invalid as an error, unless its tables are already invalid.
func (r *resolver) requireInvalidation(invalid *statement.Invalidation) error {
	var transaction logentry.Transaction
	if err := invalid.AddToTransaction(&transaction, r.epoch.State().Catalog, r.options.Selection); err != nil || transaction.Catalog == nil {
		return err
	}
	return invalid
}

// commitInvalidation runs before the transaction id commits, so no state has that GTID and the outdated rows.
func (r *resolver) commitInvalidation(ctx context.Context, id gtid.GTID, invalid statement.Invalidation) error {
	if r.options.replay != nil {
		return fmt.Errorf("it cannot be replayed: %s", invalid.Cause)
	}
	if err := r.drain(ctx); err != nil {
		return err
	}
	// A dump may lack rows, and the defaults that its databases had. No client has read such a table yet.
	// Unconfirmed rows may be the stream's own error.
	if invalid.IsDivergence && (r.options.Filter != nil && r.options.Filter.IsFollowingDump() || slices.ContainsFunc(invalid.Tables, r.hasUnconfirmedRows)) {
		invalid.IsBlocked = false
	}
	if id != (gtid.GTID{}) {
		invalid.Cause = fmt.Sprintf("transaction %s: %s", id, invalid.Cause)
	}
	var transaction logentry.Transaction
	if err := invalid.AddToTransaction(&transaction, r.epoch.State().Catalog, r.options.Selection); err != nil {
		return err
	}
	if transaction.Catalog != nil {
		if err := r.epoch.Commit(ctx, &transaction); err != nil {
			return err
		}
		r.options.Logger.Warn("tables must be copied again", "table_count", len(transaction.Catalog.PutTables), "cause", invalid.Cause)
		failpoint.Trigger("recopy-after-invalidation")
	}
	return r.resetPending(ctx)
}
