package statement

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/lexer"
)

var errUsesInvalidTable = sqlerror.NewUnsupported("DDL that depends on a table that must be copied again")

// findAffectedObjects returns what a statement changes, or nil if no copy can replace it.
func findAffectedObjects(classification ddl.Classification, schema *catalog.Catalog) *Invalidation {
	if classification.Action == ddl.ActionNone || classification.Object == ddl.ObjectDatabase {
		return nil
	}
	// The catalog will lack new foreign keys, or have them under another name, so the stream could not see a cascade through them.
	invalid := &Invalidation{Programs: listRespelledPrograms(classification, schema), MayCascade: len(classification.References) > 0 ||
		classification.Action == ddl.ActionRename || (len(classification.Targets) > 1 && classification.Action == ddl.ActionAlter && !classification.IsExchange)}
	for _, name := range classification.Targets {
		if !classification.NamesTables() {
			invalid.Programs = append(invalid.Programs, catalog.NewObjectKey(classification.Object, name.Database, name.Name))
			continue
		}
		invalid.Tables = append(invalid.Tables, name)
		// A new name also changes the foreign keys that reference the table.
		if len(classification.Targets) > 1 || classification.RenamesColumns {
			for _, reference := range ListReferences(schema, name) {
				invalid.Tables = append(invalid.Tables, ddl.GetTableName(reference.Child))
			}
		}
	}
	// The triggers of a table are created together, in their firing order.
	if classification.Object == catalog.ObjectTrigger {
		for _, name := range classification.References {
			for _, trigger := range schema.Triggers(&catalog.Table{Database: name.Database, Name: name.Name}) {
				invalid.Programs = append(invalid.Programs, trigger.Key())
			}
		}
	}
	return invalid
}

// FindNamedObjects is findAffectedObjects for DDL that does not parse. It returns a superset.
func FindNamedObjects(statement *binlog.Statement, mode lexer.Mode, schema *catalog.Catalog) *Invalidation {
	classification := ddl.Classification{Action: ddl.ActionAlter}
	for cursor := lexer.NewCursor(statement.SQL, mode); !cursor.IsAtEnd(); {
		if classification.Object == "" {
			kind := cursor.AcceptAny("TABLE", "INDEX", "VIEW", "FUNCTION", "PROCEDURE", "DATABASE", "SCHEMA", "TRIGGER", "EVENT")
			if classification.Object = catalog.ObjectKind(kind); kind == "" {
				cursor.Advance()
			}
			continue
		}
		followsKeyword := slices.ContainsFunc([]string{string(classification.Object), "EXISTS"}, cursor.Previous.Is) ||
			(classification.Object == ddl.ObjectTable && slices.ContainsFunc([]string{"RENAME", "TO", "AS"}, cursor.Previous.Is)) ||
			(classification.Object == ddl.ObjectIndex && cursor.Previous.Is("ON"))
		if name, isName := effects.AdvanceName(&cursor, statement.Database, mode); isName && followsKeyword {
			classification.Targets = append(classification.Targets, name.FoldCase(schema.NameCase))
		}
	}
	if !classification.NamesTables() && !slices.Contains([]catalog.ObjectKind{catalog.ObjectFunction, catalog.ObjectProcedure, catalog.ObjectEvent}, classification.Object) {
		return nil
	}
	if cursor := lexer.NewCursor(statement.SQL, mode); !cursor.IsAt("CREATE", "ALTER") {
		return nil // The other verbs take lists of names.
	}
	classification.RenamesColumns = true
	invalid := findAffectedObjects(classification, schema)
	invalid.MayCascade = len(invalid.Tables) > 0
	return invalid
}

// usesInvalidTable reports whether the result of a statement depends on a definition that may not be the source's.
func usesInvalidTable(statement *Classified, mode lexer.Mode, schema *catalog.Catalog) bool {
	var names []ddl.Name
	switch classification := statement.Classification; {
	case classification.IsLike:
		names = classification.References
	case classification.Object == catalog.ObjectView:
		names = effects.ParseNames(classification.Select, statement.Database, mode, schema.NameCase).All
	case classification.Object == ddl.ObjectIndex || (classification.Object == ddl.ObjectTable && classification.Action == ddl.ActionAlter):
		names = classification.Targets
	}
	return slices.ContainsFunc(names, func(name ddl.Name) bool {
		table := schema.Table(name.Database, name.Name)
		return table != nil && table.IsInvalid()
	})
}
