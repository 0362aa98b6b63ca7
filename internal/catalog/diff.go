package catalog

import "slices"

// Diff returns the one change that turns from into to, which must descend from it by Apply.
func Diff(from, to *Catalog) *Change {
	change := &Change{BaseVersion: from.Version, LastID: to.LastID}
	for _, database := range from.Databases() {
		if to.databases[database.Name] == nil {
			change.DropDatabases = append(change.DropDatabases, database.Name)
		}
	}
	change.PutDatabases = slices.DeleteFunc(to.Databases(), func(database *Database) bool { return from.databases[database.Name] == database })
	for id := range from.tables {
		if to.tables[id] == nil {
			change.DropTables = append(change.DropTables, id)
		}
	}
	slices.Sort(change.DropTables)
	for id, table := range to.tables {
		if from.tables[id] != table {
			change.PutTables = append(change.PutTables, table)
		}
	}
	slices.SortFunc(change.PutTables, compareTables)
	for _, object := range from.AllObjects() {
		if to.objects[object.Key()] == nil {
			change.DropObjects = append(change.DropObjects, object.Key())
		}
	}
	change.PutObjects = slices.DeleteFunc(to.AllObjects(), func(object *Object) bool { return from.objects[object.Key()] == object })
	return change
}
