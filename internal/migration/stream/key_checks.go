package stream

import (
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
)

// checkKeyCheckFlag invalidates the children of row's table if the binlog cannot tell whether row has cascaded. A rows event has the
// foreign_key_checks of its first row, and a function or trigger can change that variable between the rows of one statement.
func (r *rowResolver) checkKeyCheckFlag(row *decodedRow) error {
	if row.event != nil {
		r.currentEvent = row.event
	}
	// The rows events of a cluster, which a replay reads, have exact flags.
	if row.event != nil || !row.before.exists() || (!row.needsCascade && !row.hasLoggedCascade) || r.tracksAutoIncrement {
		return nil
	}
	if r.mixedKeyCheckTables == nil {
		unmigrated, err := r.options.UnmigratedPrograms.listObjects(r.ctx, r.options, r.catalog)
		if err != nil {
			return err
		}
		r.mixedKeyCheckTables = listMixedKeyCheckTables(append(unmigrated, r.catalog.AllObjects()...), r.catalog.NameCase)
	}
	var hidden *binlog.TableMap
	if !r.mixedKeyCheckTables[ddl.GetTableName(row.table)] {
		if hidden = r.options.UnmigratedPrograms.findHiddenTriggerTable(r.currentEvent); hidden == nil {
			return nil
		}
	}
	var changed columnSet
	if row.after.exists() {
		before, beforeError := decodeImage(row.table, row.before)
		after, afterError := decodeImage(row.table, row.after)
		if err := errors.Join(beforeError, afterError); err != nil {
			return err
		}
		if changed = func(columnIndex int) bool {
			return row.before.partial != nil || !isIdentical(before[columnIndex], after[columnIndex])
		}; row.after.partial != nil {
			changed = row.after.partial.IsPresent
		}
	}
	for _, action := range r.listActions(row.table, changed) {
		switch {
		case r.getCoverage(action.Child) == CoverageNone:
		case hidden != nil:
			return newReplayFailure(action.Child, fmt.Errorf("a trigger on %s may have set foreign_key_checks; GRANT TRIGGER ON %s.* to the migration's account, "+
				"so that it can see the triggers", catalog.QuoteQualifiedName(hidden.Database, hidden.Name), catalog.QuoteIdentifier(hidden.Database)))
		default:
			return newReplayFailure(action.Child, errors.New("a function or trigger sets foreign_key_checks, so the binlog does not show which changes cascaded"))
		}
	}
	return r.checkUnknownChange(row.table, changed, nil)
}

// listMixedKeyCheckTables returns the tables that a function or trigger which uses foreign_key_checks may write, or belongs to.
func listMixedKeyCheckTables(objects []*catalog.Object, nameCase catalog.NameCase) map[ddl.Name]bool {
	tables, programs := map[ddl.Name]bool{}, programTexts{}
	if !slices.ContainsFunc(objects, programUsesKeyChecks) {
		return tables
	}
	programs.addObjects(objects)
	for _, object := range objects {
		if object.Kind != catalog.ObjectFunction && object.Kind != catalog.ObjectTrigger {
			continue
		}
		if names, _ := programs.expandNames(statement.GetProgramText(object).ParseNames(nameCase), nameCase); names.UsesKeyChecks {
			for _, name := range append(names.Targets, ddl.Name{Database: object.Database, Name: object.Table}) {
				tables[name] = true
			}
		}
	}
	return tables
}

func programUsesKeyChecks(object *catalog.Object) bool {
	return effects.UsesKeyChecks(statement.GetProgramText(object).Sql)
}
