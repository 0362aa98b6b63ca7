package stream

import (
	"cmp"
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/rowcodec"
)

// programText is the text of a view, trigger or routine. sql is empty if the source hides it.
type programText struct{ sql, defaultDatabase, sqlMode string }

func getProgramText(object *catalog.Object) programText {
	return programText{cmp.Or(object.Body, object.SQL), cmp.Or(object.DefaultDatabase, object.Database), object.SQLMode}
}

func (t programText) parseNames(nameCase catalog.NameCase) statementNames {
	return parseStatementNames(t.sql, t.defaultDatabase, lexer.ParseMode(t.sqlMode), nameCase)
}

// ListNames returns a superset of the tables that the text of object names.
func ListNames(object *catalog.Object, nameCase catalog.NameCase) []ddl.Name {
	return getProgramText(object).parseNames(nameCase).all
}

// programTexts has views and routines under their keys, and triggers under the key of their table's name.
type programTexts map[catalog.ObjectKey][]programText

// newProgramKey is equal for all spellings of a name. MySQL ignores the accents in that of a routine or event.
func newProgramKey(kind catalog.ObjectKind, database, name string) catalog.ObjectKey {
	const utf8mb4GeneralCI = 45
	key := catalog.NewObjectKey(kind, database, name)
	if kind != catalog.ObjectView && kind != catalog.ObjectTrigger {
		key.Name = string(rowcodec.GetTextSortKey(utf8mb4GeneralCI, []byte(name)))
	}
	return key
}

// listRespelledPrograms returns the programs that a statement names with other accents than the catalog has.
func listRespelledPrograms(classification ddl.Classification, schema *catalog.Catalog) (keys []catalog.ObjectKey) {
	if classification.NamesTables() {
		return nil
	}
	for _, name := range classification.Targets {
		exact, folded := catalog.NewObjectKey(classification.Object, name.Database, name.Name), newProgramKey(classification.Object, name.Database, name.Name)
		for _, object := range schema.AllObjects() {
			if object.Key() != exact && newProgramKey(object.Kind, object.Database, object.Name) == folded {
				keys = append(keys, object.Key())
			}
		}
	}
	return keys
}

func (p programTexts) add(kind catalog.ObjectKind, database, name string, text programText) {
	key := newProgramKey(kind, database, name)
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
		p.add(object.Kind, object.Database, cmp.Or(object.Table, object.Name), getProgramText(object))
	}
}

// expandNames adds the names in every program that a statement with names may run. isComplete is false if the text of one is hidden.
func (p programTexts) expandNames(names statementNames, nameCase catalog.NameCase) (expanded statementNames, isComplete bool) {
	type use struct {
		key       catalog.ObjectKey
		isWritten bool
	}
	queue, isVisited, isComplete := []statementNames{names}, map[use]bool{}, true
	visit := func(kind catalog.ObjectKind, used []ddl.Name, isWritten bool) {
		for _, name := range used {
			next := use{newProgramKey(kind, name.Database, name.Name), isWritten}
			if isVisited[next] {
				continue
			}
			for _, text := range p[next.key] {
				inner := text.parseNames(nameCase)
				if isWritten {
					inner.targets = inner.all
				}
				queue, isVisited[next], isComplete = append(queue, inner), true, isComplete && text.sql != ""
			}
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		expanded.all, expanded.targets = append(expanded.all, current.all...), append(expanded.targets, current.targets...)
		expanded.changesExistingRows = expanded.changesExistingRows || current.changesExistingRows
		expanded.usesKeyChecks = expanded.usesKeyChecks || current.usesKeyChecks
		visit(catalog.ObjectTrigger, current.targets, false)
		visit(catalog.ObjectView, current.targets, true)
		visit(catalog.ObjectView, current.all, false)
		visit(catalog.ObjectFunction, current.routines, false)
		visit(catalog.ObjectProcedure, current.routines, false)
	}
	return expanded, isComplete
}
