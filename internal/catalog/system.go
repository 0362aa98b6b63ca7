package catalog

import (
	"slices"
	"strings"
)

// ListSystemDatabases returns the names of MySQL's own databases.
func ListSystemDatabases() []string {
	return []string{"mysql", "sys", "information_schema", "performance_schema"}
}

// IsSystemDatabase reports whether name is one of MySQL's own databases, which are never created or migrated.
// Only the names of the computed ones ignore case; the caller folds the others if its server does.
func IsSystemDatabase(name string) bool {
	return slices.Contains(ListSystemDatabases(), name) || strings.EqualFold(name, "information_schema") || strings.EqualFold(name, "performance_schema")
}
