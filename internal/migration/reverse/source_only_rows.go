package reverse

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
)

// A rebuild replaces tables on the source. If anything suggests that one has rows which the cluster never had, only `migrate resend` of that table may do so.

// errSourceMayHaveOwnRows is the reason for which a rejected transaction is not skipped.
var errSourceMayHaveOwnRows = errors.New("the source may have rows that the cluster lacks")

// checkRebuildLosesNoRows returns errSourceMayHaveOwnRows unless the objects keys of rejected may become stale.
func (r *rebuilder) checkRebuildLosesNoRows(ctx context.Context, current state.Record, rejected *rejection, keys []catalog.ObjectKey) error {
	s, stale := r.stream, current.Reverse.Stale
	schema := s.store.Machine.State().Catalog
	// replacedKeys will be overwritten in any case.
	replacedKeys := slices.Clone(stale.Keys)
	if current.HasStaleObjects() {
		if err := s.extendChangeLog(ctx, current, &s.rebuilds.log, stale.GTIDNumber, rejected.id.Number-1); err != nil {
			return err
		}
		replacedKeys = append(replacedKeys, listAffectedObjects(schema, s.rebuilds.log.changes, stale.Keys)...)
	}
	staleCount := len(replacedKeys)
	for _, id := range current.Reverse.ResentTableIDs {
		if table := schema.TableByID(id); table != nil {
			replacedKeys = append(replacedKeys, newTableKey(ddl.GetTableName(table)))
		}
	}
	differing, err := s.config.ListDifferingTables(&current)
	if err != nil {
		return err
	}
	// Any difference would refuse a rollback after the rebuild, and later statements may tie that table to keys.
	differing = slices.DeleteFunc(slices.Clone(differing), func(name ddl.Name) bool {
		return len(replacedKeys) > 0 && (slices.Contains(replacedKeys, newTableKey(name)) || !slices.Contains(keys, newTableKey(name)))
	})
	if len(differing) > 0 {
		return newOwnRowsError("a comparison has found a difference", differing)
	}
	var names source.TableNames
	for _, key := range keys {
		// A resend passes a conflict with an idempotent applier, which needs no rebuild.
		if index := slices.Index(replacedKeys, key); index >= 0 && (index < staleCount || !rejected.isConflict) {
			return nil
		}
		if schema.Table(key.Database, key.Name) == nil {
			continue // No resend can name it, and the rebuild saves it.
		}
		kind, err := recreation{session: r.session}.readKind(ctx, key)
		if err != nil {
			return err
		} else if kind == ddl.ObjectTable {
			names = append(names, ddl.Name{Database: key.Database, Name: key.Name})
		}
	}
	switch {
	case len(names) == 0:
	case rejected.isExistingTable:
		return newOwnRowsError("it has a table that the cluster did not create", names)
	case rejected.isConflict && !slices.ContainsFunc(names, func(name ddl.Name) bool {
		return mayCauseConflict(schema.Table(name.Database, name.Name), rejected, current.HasStaleObjects())
	}):
		return newOwnRowsError("no definition explains the missing or duplicate row", names)
	}
	return nil
}

// mayCauseConflict reports whether the source can reject a row of table without a write of its own.
func mayCauseConflict(table *catalog.Table, rejected *rejection, hasSkippedChanges bool) bool {
	if hasSkippedChanges && table.Version > 1 {
		return true
	}
	return !rejected.isPrimaryKeyDuplicate && ddl.FindRowDependencies(table).HasExpressions
}

func newOwnRowsError(cause string, names source.TableNames) error {
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = catalog.QuoteQualifiedName(name.Database, name.Name)
	}
	return fmt.Errorf("%w, because %s; save those rows, and then overwrite %s with `transload migrate resend --tables`", errSourceMayHaveOwnRows, cause, strings.Join(quoted, ", "))
}
