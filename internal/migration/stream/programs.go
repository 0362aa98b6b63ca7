package stream

import (
	"cmp"
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
)

// programTexts has views and routines under their keys, and triggers under the key of their table's name.
type programTexts map[catalog.ObjectKey][]statement.ProgramText

func (p programTexts) add(kind catalog.ObjectKind, database, name string, text statement.ProgramText) {
	key := statement.NewProgramKey(kind, database, name)
	p[key] = append(p[key], text)
}

// readPrograms returns the programs of schema, which are those at the stream's position, and the current ones of all databases of the source.
func readPrograms(ctx context.Context, config source.Config, schema *catalog.Catalog) (programTexts, error) {
	objects, err := readSourcePrograms(ctx, config, triggersQuery, viewsQuery, routinesQuery)
	if err != nil {
		return nil, err
	}
	programs := programTexts{}
	programs.addObjects(append(objects, schema.AllObjects()...))
	return programs, nil
}

// The queries of readSourcePrograms.
const (
	triggersQuery = "SELECT 'TRIGGER', EVENT_OBJECT_SCHEMA, TRIGGER_NAME, ACTION_STATEMENT, SQL_MODE, EVENT_OBJECT_TABLE FROM information_schema.TRIGGERS"
	viewsQuery    = "SELECT 'VIEW', TABLE_SCHEMA, TABLE_NAME, VIEW_DEFINITION, '', '' FROM information_schema.VIEWS"
	routinesQuery = "SELECT ROUTINE_TYPE, ROUTINE_SCHEMA, ROUTINE_NAME, ROUTINE_DEFINITION, SQL_MODE, '' FROM information_schema.ROUTINES"
)

// readSourcePrograms returns the names and bodies of the programs that the account can see.
func readSourcePrograms(ctx context.Context, config source.Config, queries ...string) (objects []*catalog.Object, err error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	for _, query := range queries {
		rows, err := conn.Query(ctx, query)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			objects = append(objects, &catalog.Object{Kind: catalog.ObjectKind(row[0]), Database: row[1], Name: row[2], Body: row[3], SQLMode: row[4], Table: row[5]})
		}
	}
	return objects, nil
}

func (p programTexts) addObjects(objects []*catalog.Object) {
	for _, object := range objects {
		p.add(object.Kind, object.Database, cmp.Or(object.Table, object.Name), statement.GetProgramText(object))
	}
}

// expandNames adds the names in every program that a statement with names may run. isComplete is false if the text of one is hidden.
func (p programTexts) expandNames(names effects.Names, nameCase catalog.NameCase) (expanded effects.Names, isComplete bool) {
	type use struct {
		key       catalog.ObjectKey
		isWritten bool
	}
	queue, isVisited, isComplete := []effects.Names{names}, map[use]bool{}, true
	visit := func(kind catalog.ObjectKind, used []ddl.Name, isWritten bool) {
		for _, name := range used {
			next := use{statement.NewProgramKey(kind, name.Database, name.Name), isWritten}
			if isVisited[next] {
				continue
			}
			for _, text := range p[next.key] {
				inner := text.ParseNames(nameCase)
				if isWritten {
					inner.Targets = inner.All
				}
				queue, isVisited[next], isComplete = append(queue, inner), true, isComplete && text.Sql != ""
			}
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		expanded.All, expanded.Targets = append(expanded.All, current.All...), append(expanded.Targets, current.Targets...)
		expanded.ChangesExistingRows = expanded.ChangesExistingRows || current.ChangesExistingRows
		expanded.UsesKeyChecks = expanded.UsesKeyChecks || current.UsesKeyChecks
		visit(catalog.ObjectTrigger, current.Targets, false)
		visit(catalog.ObjectView, current.Targets, true)
		visit(catalog.ObjectView, current.All, false)
		visit(catalog.ObjectFunction, current.Routines, false)
		visit(catalog.ObjectProcedure, current.Routines, false)
	}
	return expanded, isComplete
}
