package stream

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
)

// A function or trigger can make the rows events of its statement misleading:
//   - If it sets foreign_key_checks, the flag of an event is not the value that InnoDB had for each row.
//   - If it creates or drops a temporary table, MySQL 8 logs the rows of the statement even if that fails and is rolled back.

// unconfirmedRowFlags says in which of those ways a logged row may be misleading.
type unconfirmedRowFlags struct{ hasUncertainKeyChecks, mayBeRolledBack bool }

// programReach describes the statements that may run a program of one kind.
type programReach struct {
	// hasFunction means that any statement may. tables are those that such a trigger belongs to or may write.
	hasFunction bool
	tables      map[ddl.Name]bool
}

type programEffects struct{ keyCheckUse, temporaryTableUse programReach }

func (p *programReach) add(object *catalog.Object, names effects.Names) {
	if p.hasFunction = p.hasFunction || object.Kind == catalog.ObjectFunction; p.tables == nil {
		p.tables = map[ddl.Name]bool{}
	}
	for _, name := range append(names.Targets, ddl.Name{Database: object.Database, Name: object.Table}) {
		p.tables[name] = true
	}
}

// includes reports whether the statement of event may have run such a program.
func (p *programReach) includes(event *binlog.RowsEvent) bool {
	isReached := func(table *binlog.TableMap) bool {
		return p.tables[ddl.Name{Database: table.Database, Name: table.Name}]
	}
	return p.tables != nil && (p.hasFunction || isReached(event.Table) || slices.ContainsFunc(event.StatementTables, isReached))
}

// assessRow sets r.currentEvent and r.rowFlags.
func (r *rowResolver) assessRow(row *decodedRow) error {
	if row.event != nil {
		r.currentEvent = row.event
	}
	if r.unconfirmed == nil {
		return nil
	}
	programs, err := r.getProgramEffects()
	if err != nil {
		return err
	}
	event := r.currentEvent
	hasHiddenTrigger := r.options.UnmigratedPrograms.findHiddenTriggerTable(event) != nil
	r.rowFlags = unconfirmedRowFlags{
		// Few triggers set the variable, so one that cannot be seen leaves the first row of an event to the confirmation.
		hasUncertainKeyChecks: !event.HasLoggedCascades() && (programs.keyCheckUse.includes(event) || hasHiddenTrigger && row.event == nil),
		mayBeRolledBack: r.server.MayLogRolledBackRows && (hasHiddenTrigger || programs.temporaryTableUse.includes(event)) ||
			r.server.MayLogRolledBackBulkInserts && event.IsUncheckedInsert(),
	}
	return nil
}

func (r *rowResolver) getProgramEffects() (*programEffects, error) {
	if r.programEffects == nil {
		unmigrated, err := r.options.UnmigratedPrograms.listObjects(r.ctx, r.options, r.catalog)
		if err != nil {
			return nil, err
		}
		r.programEffects = findProgramEffects(append(unmigrated, r.catalog.AllObjects()...), r.catalog.NameCase)
	}
	return r.programEffects, nil
}

func findProgramEffects(objects []*catalog.Object, nameCase catalog.NameCase) *programEffects {
	found, programs := &programEffects{}, programTexts{}
	if !slices.ContainsFunc(objects, mayMisleadStream) {
		return found
	}
	programs.addObjects(objects)
	for _, object := range objects {
		if object.Kind != catalog.ObjectFunction && object.Kind != catalog.ObjectTrigger {
			continue
		}
		names, _ := programs.expandNames(statement.GetProgramText(object).ParseNames(nameCase), nameCase)
		if names.UsesKeyChecks {
			found.keyCheckUse.add(object, names)
		}
		if slices.ContainsFunc(names.All, func(name ddl.Name) bool { return strings.EqualFold(name.Name, "TEMPORARY") }) {
			found.temporaryTableUse.add(object, names)
		}
	}
	return found
}

// mayMisleadStream is false if the text of object has neither effect itself.
func mayMisleadStream(object *catalog.Object) bool {
	text := statement.GetProgramText(object).Sql
	return effects.UsesKeyChecks(text) || strings.Contains(strings.ToLower(text), "temporary")
}
