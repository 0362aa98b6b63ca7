package randomdb

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// schemaChange is a list of statements, and the change to the model once all have succeeded.
type schemaChange struct {
	statements  []string
	updateModel func()
}

func (w *Workload) generateSchemaChange(random *rand.Rand) schemaChange {
	target := selectRandom(random, w.tables...)
	columnIndex := random.IntN(len(target.columns))
	existing := target.columns[columnIndex]
	alter := func(clause string, updateModel func()) schemaChange {
		return schemaChange{[]string{"ALTER TABLE " + target.name + " " + clause}, updateModel}
	}
	isIndependent := !target.isParent && len(target.references) == 0
	switch choice := random.IntN(13); {
	case choice == 0 && len(target.columns) > 1:
		return alter("DROP COLUMN "+existing.name, func() { target.columns = slices.Delete(target.columns, columnIndex, columnIndex+1) })
	case choice == 1 && existing.dataType.indexable:
		name := w.newName("i")
		return alter(fmt.Sprintf("ADD INDEX %s (%s, counter)", name, existing.name), func() { target.indexes = append(target.indexes, name) })
	case choice == 2 && len(target.indexes) > 0:
		return alter("DROP INDEX "+target.indexes[0], func() { target.indexes = target.indexes[1:] })
	case choice == 3 && existing.dataType.widened != "":
		return alter(fmt.Sprintf("MODIFY %s %s", existing.name, existing.dataType.widened), func() { target.columns[columnIndex].nullable = true })
	// MariaDB sometimes answers the rename of a JSON column with error 1054 for the column's implicit CHECK.
	case choice == 4 && !w.isMySQL57 && (!w.isMariaDB || existing.dataType.definition != jsonType.definition):
		name := w.newName("c")
		return alter(fmt.Sprintf("RENAME COLUMN %s TO %s", existing.name, name), func() { target.columns[columnIndex].name = name })
	case choice == 5:
		name := w.newName("t")
		return schemaChange{[]string{fmt.Sprintf("RENAME TABLE %s TO %s", target.name, name)}, func() { target.name = name }}
	case choice == 6 && !target.isParent:
		return schemaChange{[]string{"TRUNCATE TABLE " + target.name}, func() {}}
	case choice == 7 && len(w.tables) < 2*w.options.TableCount:
		created, statement := w.generateTable(random)
		return schemaChange{[]string{statement}, func() { w.tables = append(w.tables, created) }}
	case choice == 8 && !target.isParent && len(w.tables) > w.options.TableCount:
		return schemaChange{[]string{"DROP TABLE " + target.name}, func() {
			w.tables = slices.DeleteFunc(w.tables, func(candidate *table) bool { return candidate == target })
		}}
	case choice == 9 && !w.isMySQL57:
		return schemaChange{[]string{
			"DROP TABLE IF EXISTS selected",
			fmt.Sprintf("CREATE TABLE selected AS SELECT id, counter, %s FROM %s LIMIT 100", existing.name, target.name),
		}, func() {}}
	case choice == 10 && isIndependent:
		// The table swap of an online schema change tool.
		ghost, old := w.newName("ghost"), w.newName("old")
		columns := listNames(append(slices.Clone(target.columns), column{name: "id"}, column{name: "counter"}))
		return schemaChange{[]string{
			fmt.Sprintf("CREATE TABLE %s LIKE %s", ghost, target.name),
			fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s INT DEFAULT 3", ghost, w.newName("c")),
			fmt.Sprintf("INSERT INTO %s (%s) SELECT %[2]s FROM %s", ghost, columns, target.name),
			fmt.Sprintf("RENAME TABLE %s TO %s, %s TO %[1]s", target.name, old, ghost),
			"DROP TABLE " + old,
		}, func() {}}
	case choice == 11:
		return schemaChange{[]string{selectRandom(random, "ANALYZE TABLE ", "OPTIMIZE TABLE ") + target.name}, func() {}}
	case len(target.columns) < 12:
		added, definition := w.generateColumn(random)
		return alter("ADD COLUMN "+definition+selectRandom(random, "", " FIRST", " AFTER id"), func() { target.columns = append(target.columns, added) })
	default:
		return alter(fmt.Sprintf("COMMENT = '%d'", random.IntN(100)), func() {})
	}
}
