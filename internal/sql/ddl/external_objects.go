package ddl

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// ExternalObject is a trigger or constraint that only the old source has.
type ExternalObject struct {
	// Kind is TRIGGER, FOREIGN KEY or CHECK.
	Kind string `json:"kind"`
	Name Name   `json:"name"`
}

// CheckExternalObjects refuses a statement that names a trigger of ExternalObjects, or whose change reuses the name of such a constraint.
func (l *SourceLimits) CheckExternalObjects(statement Classification, change *catalog.Change) error {
	if len(l.ExternalObjects) == 0 {
		return nil
	}
	var named []ExternalObject
	if statement.Object == catalog.ObjectTrigger {
		named = append(named, ExternalObject{"TRIGGER", statement.Targets[0]})
	}
	for _, table := range change.PutTables {
		for _, foreignKey := range table.ForeignKeys {
			named = append(named, ExternalObject{"FOREIGN KEY", Name{Database: table.Database, Name: foreignKey.Name}})
		}
		for _, check := range table.Checks {
			named = append(named, ExternalObject{"CHECK", Name{Database: table.Database, Name: check.Name}})
		}
	}
	for _, object := range named {
		if slices.ContainsFunc(l.ExternalObjects, func(external ExternalObject) bool {
			return external.Kind == object.Kind && external.Name.Database == object.Name.Database && strings.EqualFold(external.Name.Name, object.Name.Name)
		}) {
			return sqlerror.New(sqlerror.OptionPrevents, "%s %s belongs to a table that was not migrated, and the old source would execute this statement too; "+
				"run `transload migrate finish` first", object.Kind, catalog.QuoteQualifiedName(object.Name.Database, object.Name.Name))
		}
	}
	return nil
}
