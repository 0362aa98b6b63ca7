package engine

import (
	"context"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Keys that lack the weights of U+FFFF stay in use, so a table that follows a source cannot wait for its cutover: a standby may never have one.

// SetFollowedKeyRebuilds precedes UpdateComputedKeys. With isEnabled, RebuildDeferredWeights also rebuilds keys on expressions.
// That is for a standby whose primary has rebuilt its own, because a comparison would report the stale values.
func (e *Engine) SetFollowedKeyRebuilds(isEnabled bool) {
	var rebuilds *sync.Map
	if isEnabled {
		rebuilds = &sync.Map{}
	}
	e.followedKeyRebuilds.Store(rebuilds)
}

func (e *Engine) requestFollowedKeyRebuild(table *catalog.Table) {
	if rebuilds := e.followedKeyRebuilds.Load(); rebuilds != nil {
		if _, isRequested := rebuilds.LoadOrStore(table.ID, true); !isRequested {
			e.deferredWeights.Store(table.ID, true)
		}
	}
}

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
		err := e.rebuildFollowedTable(ctx, epoch, table)
		if ctx.Err() != nil {
			return
		}
		if e.deferredWeights.Delete(table.ID); err != nil {
			e.config.Logger.Error("the keys of an earlier release could not be rebuilt; run `transload migrate recopy`", "table", table.QualifiedName(), "error_number", toSQLError(err).Number)
		}
	}
}

func (e *Engine) rebuildFollowedTable(ctx context.Context, epoch *commit.Epoch, table *catalog.Table) error {
	if rebuilds := e.followedKeyRebuilds.Load(); rebuilds != nil {
		if _, isRequested := rebuilds.Load(table.ID); isRequested {
			isRebuilt, err := e.recomputeKeys(ctx, epoch, table, true)
			if isRebuilt && err == nil {
				e.config.Logger.Info("rebuilt the indexes that held values of an earlier release", "table", table.QualifiedName())
			}
			return err
		}
	}
	s := e.NewSession(SessionOptions{})
	defer s.Close()
	return epoch.RunWithAuthority(ctx, []string{table.Database}, func(ctx context.Context) error {
		_, err := schemachange.RecomputeWeights(ctx, epoch, s.newKeyRebuildRequest(), table)
		return err
	})
}
