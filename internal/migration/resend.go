package migration

import (
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// Resend replaces the rows of some or all tables that differ on the old source with the cluster's, and their definitions if those differ. It returns once the source has them.
// It is never automatic, because the source's rows may be the only correct copy.
func (m *Manager) Resend(ctx context.Context, request RecopyRequest) (Status, error) {
	names, err := request.parseTableNames()
	if err != nil {
		return m.Status(), err
	}
	return m.runAndGetStatus(ctx, func(ctx context.Context, c *leaderController) error {
		current, err := c.store.Read()
		if err != nil {
			return err
		}
		var tables []*catalog.Table
		schema, event := c.machine.State().Catalog, state.ResendRequested{}
		names := names.FoldNames(schema.NameCase)
		if request.IncludesAll {
			names = slices.DeleteFunc(comparison.ListTableNames(schema.AllTables()), func(name ddl.Name) bool {
				return !current.IncludesTable(name) || schema.Table(name.Database, name.Name).IsInvalid()
			})
		}
		for _, name := range names {
			table := schema.Table(name.Database, name.Name)
			if table == nil || table.IsInvalid() || !current.IncludesTable(name) {
				return fmt.Errorf("%s is not a migrated table", catalog.QuoteQualifiedName(name.Database, name.Name))
			}
			event.TableIDs, tables = append(event.TableIDs, table.ID), append(tables, table)
		}
		defer c.reverse.AllowOverwrite(tables)()
		defer c.reverse.AllowRebuilds()()
		switch {
		case request.IncludesAll && !c.epoch.SupportsFeature(logentry.FeatureResynchronization):
			err = errResynchronizationUnsupported
		case request.IncludesAll:
			err = c.reverse.SkipGap(ctx, current, event.TableIDs)
		default:
			if err = c.reverse.MarkChangedDefinitions(ctx, current, tables); err == nil {
				err = c.store.CommitEvent(nil, event)
			}
		}
		if err != nil {
			return err
		}
		return c.reverse.WaitForResync(ctx)
	})
}
