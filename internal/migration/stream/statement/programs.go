package statement

import (
	"cmp"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/rowcodec"
)

// ProgramText is the text of a view, trigger or routine. sql is empty if the source hides it.
type ProgramText struct{ Sql, DefaultDatabase, sqlMode string }

// GetProgramText returns the text of a view or stored program.
func GetProgramText(object *catalog.Object) ProgramText {
	return ProgramText{cmp.Or(object.Body, object.SQL), cmp.Or(object.DefaultDatabase, object.Database), object.SQLMode}
}

// ListNames returns a superset of the tables that the text of object names.
func ListNames(object *catalog.Object, nameCase catalog.NameCase) []ddl.Name {
	return GetProgramText(object).ParseNames(nameCase).All
}

// NewProgramKey is equal for all spellings of a name. MySQL ignores the accents in that of a routine or event.
func NewProgramKey(kind catalog.ObjectKind, database, name string) catalog.ObjectKey {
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
		exact, folded := catalog.NewObjectKey(classification.Object, name.Database, name.Name), NewProgramKey(classification.Object, name.Database, name.Name)
		for _, object := range schema.AllObjects() {
			if object.Key() != exact && NewProgramKey(object.Kind, object.Database, object.Name) == folded {
				keys = append(keys, object.Key())
			}
		}
	}
	return keys
}

// ParseNames is effects.ParseNames for t.
func (t ProgramText) ParseNames(nameCase catalog.NameCase) effects.Names {
	return effects.ParseNames(t.Sql, t.DefaultDatabase, lexer.ParseMode(t.sqlMode), nameCase)
}
