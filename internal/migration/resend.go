package migration

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/state"
)

// Resend replaces the rows of some tables on the old source with the cluster's, and their definitions if those differ. It returns once the source has them.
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
		for _, name := range names.FoldNames(schema.NameCase) {
			table := schema.Table(name.Database, name.Name)
			if table == nil || table.IsInvalid() || !current.IncludesTable(name) {
				return fmt.Errorf("%s is not a migrated table", catalog.QuoteQualifiedName(name.Database, name.Name))
			}
			event.TableIDs, tables = append(event.TableIDs, table.ID), append(tables, table)
		}
		defer c.reverse.AllowOverwrite(tables)()
		defer c.reverse.AllowRebuilds()()
		if err := c.reverse.MarkChangedDefinitions(ctx, current, tables); err != nil {
			return err
		}
		if err := c.store.CommitEvent(nil, event); err != nil {
			return err
		}
		return c.reverse.WaitForResync(ctx)
	})
}
