package engine

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// CheckChildrenFunc refuses to remove the key that row of parent has for foreignKey, if a row on the old source may reference it.
type CheckChildrenFunc func(ctx context.Context, state *statemachine.State, foreignKey []ddl.ExternalReference, parent *catalog.Table, row rowcodec.Row, isDelete bool) error

func (h writeHost) CheckExternalChildren(ctx *expression.Context, table *catalog.Table, before, after rowcodec.Row) error {
	check := h.session.engine.config.CheckExternalChildren
	rules, hasRules := h.session.locks.ReplicaRules.(*replicarules.Rules)
	if check == nil || !hasRules {
		return nil
	}
	limits, err := rules.GetSourceLimits()
	if err != nil || limits == nil {
		return err
	}
	for _, foreignKey := range limits.ListExternalForeignKeys(ddl.GetTableName(table)) {
		var columnNames []string
		for _, reference := range foreignKey {
			columnNames = append(columnNames, reference.Column)
		}
		state := replicaHost{h.session}.GetState()
		if stored := state.Catalog.Table(table.Database, table.Name); stored == nil || stored.ID != table.ID { // A temporary table hides it.
			return nil
		}
		if columns, isFound := table.FindColumns(columnNames); isFound && dml.RemovesKey(before, after, columns) {
			if err := check(ctx, state, foreignKey, table, before, after == nil); err != nil {
				return err
			}
		}
	}
	return nil
}
