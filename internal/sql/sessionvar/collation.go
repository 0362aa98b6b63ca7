package sessionvar

import (
	"math"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// GetDependentVariable returns the variable that changes together with a character set or collation, and its new value.
func GetDependentVariable(name string, value any) (dependentVariable, dependentValue string) {
	text, _ := value.(string)
	switch prefix, subject, _ := strings.Cut(strings.Replace(name, "character_set", "charset", 1), "_"); {
	case subject != "connection" && subject != "server" && subject != "database":
	case prefix == "charset":
		collation, _ := catalog.LookupDefaultCollation(text)
		return "collation_" + subject, collation.Name()
	case prefix == "collation":
		collation, _ := catalog.LookupCollation(text)
		return "character_set_" + subject, collation.CharsetName()
	}
	return "", ""
}

func acceptsCollationID(definition *sysvar.Definition) bool {
	return strings.HasPrefix(definition.Name, "character_set_") || strings.Contains(definition.Name, "collation_")
}

// ResolveCollationID returns the assignment by name that is equivalent to one of a collation's ID, as mysqlbinlog writes it, to a
// character set or collation variable. It returns any other assignment unchanged.
func ResolveCollationID(definition *sysvar.Definition, value sqlvalue.Value) (*sysvar.Definition, sqlvalue.Value) {
	id, isNumber := expression.ToUnsigned(value.Datum)
	collation := catalog.Collation(id)
	if !acceptsCollationID(definition) || !isNumber || value.Type.Class() != sqlvalue.ClassInteger || id > math.MaxUint16 || !collation.IsSupported() {
		return definition, value
	}
	name := collation.Name()
	if strings.HasPrefix(definition.Name, "character_set_") {
		if dependentVariable, _ := GetDependentVariable(definition.Name, collation.CharsetName()); dependentVariable != "" {
			definition = sysvar.Lookup(dependentVariable)
		} else {
			name = collation.CharsetName()
		}
	}
	return definition, sqlvalue.Value{Datum: name, Type: expression.GetTextType(catalog.CollationDefault, sqlvalue.CoercibilityLiteral)}
}
