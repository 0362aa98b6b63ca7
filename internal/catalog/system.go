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
func IsSystemDatabase(name string) bool {
	return slices.Contains(ListSystemDatabases(), strings.ToLower(name))
}
