package engine

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Keys that lack the weights of U+FFFF stay in use, so a table that follows a source cannot wait for its cutover: a standby may never have one.

// ListDeferredWeights returns the followed tables of state in which UpdateComputedKeys has found such keys.
func (e *Engine) ListDeferredWeights(state *statemachine.State) (tables []*catalog.Table) {
	for id := range e.deferredWeights.Range {
		if table := state.Catalog.TableByID(id.(uint32)); table != nil && table.Recopy == nil && state.AccessPolicy.GetMode(table.Database) == logentry.AccessFollowing {
			tables = append(tables, table)
		}
	}
	return tables
}

// RebuildDeferredWeights rewrites the tables of ListDeferredWeights. The stream must be stopped. A failure is logged, and left to the next leader or the cutover.
func (e *Engine) RebuildDeferredWeights(ctx context.Context, epoch *commit.Epoch) {
	for _, table := range e.ListDeferredWeights(epoch.State()) {
		s := e.NewSession(SessionOptions{})
		err := epoch.RunWithAuthority(ctx, []string{table.Database}, func(ctx context.Context) error {
			_, err := schemachange.RecomputeWeights(ctx, epoch, s.newKeyRebuildRequest(), table)
			return err
		})
		if s.Close(); ctx.Err() != nil {
			return
		}
		if e.deferredWeights.Delete(table.ID); err != nil {
			e.config.Logger.Error("the keys with U+FFFF could not be rebuilt; run `transload migrate recopy`", "table", table.QualifiedName(), "error_number", toSQLError(err).Number)
		}
	}
}
