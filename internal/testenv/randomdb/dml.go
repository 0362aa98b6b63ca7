package randomdb

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

func listNames(columns []column) string {
	names := make([]string, len(columns))
	for index, listed := range columns {
		names[index] = listed.name
	}
	return strings.Join(names, ", ")
}

func (c column) generateValue(random *rand.Rand) string {
	if c.nullable && random.IntN(6) == 0 {
		return "NULL"
	}
	return c.dataType.literal(random)
}

// generateInsert returns the part of an INSERT from the table name on. It omits some columns.
func (t *table) generateInsert(random *rand.Rand, keyNumbers ...int) string {
	columns := slices.DeleteFunc(slices.Clone(t.columns), func(column) bool { return random.IntN(4) == 0 })
	columns = append(columns, t.references...)
	rows := make([]string, len(keyNumbers))
	for index, number := range keyNumbers {
		values := make([]string, 0, len(columns)+1)
		for _, assigned := range columns {
			values = append(values, assigned.generateValue(random))
		}
		rows[index] = "(" + strings.Join(append(values, t.key.format(random, number)), ", ") + ")"
	}
	return fmt.Sprintf("%s (%s) VALUES %s", t.name, listNames(append(columns, column{name: "id"})), strings.Join(rows, ", "))
}

func (t *table) generateAssignment(random *rand.Rand) string {
	assigned := selectRandom(random, slices.Concat(t.columns, t.references)...)
	value := assigned.generateValue(random)
	if assigned.dataType.definition == jsonType.definition && random.IntN(4) > 0 {
		value = fmt.Sprintf(selectRandom(random,
			"JSON_SET(%s, '$.a', %d)", "JSON_REPLACE(%s, '$.bb[1]', 'v%d', '$.bb[2].c', 1.25)", "JSON_REMOVE(%s, '$.bb[%d]')",
			"JSON_SET(%s, '$.new%d', JSON_ARRAY(1, JSON_OBJECT()), '$.bb[9]', 0)", "JSON_REMOVE(JSON_SET(%s, '$.a', 'w%d'), '$.new1')",
		), assigned.name, random.IntN(3))
	}
	return fmt.Sprintf("%s = %s, counter = counter + 1", assigned.name, value)
}

func (w *Workload) generateStatement(random *rand.Rand) string {
	target := selectRandom(random, w.tables...)
	number := func() int { return random.IntN(w.options.KeyCount) }
	key := func() string { return target.key.format(random, number()) }
	switch choice := random.IntN(20); {
	case choice < 6:
		return "INSERT IGNORE INTO " + target.generateInsert(random, number(), number(), number())
	case choice < 7:
		// One row twice: in a table without a key these are exact duplicates.
		insert := target.generateInsert(random, number())
		return "INSERT IGNORE INTO " + insert + ", " + insert[strings.Index(insert, " VALUES ")+len(" VALUES "):]
	case choice < 8:
		return "REPLACE INTO " + target.generateInsert(random, number())
	case choice < 10:
		return "INSERT INTO " + target.generateInsert(random, number()) + " ON DUPLICATE KEY UPDATE counter = counter + 1"
	case choice < 15:
		return fmt.Sprintf("UPDATE %s SET %s WHERE id IN (%s, %s) LIMIT 2", target.name, target.generateAssignment(random), key(), key())
	case choice < 16:
		return fmt.Sprintf("UPDATE %s SET counter = counter + 1 WHERE id > %s ORDER BY id LIMIT 20", target.name, key())
	case choice < 19:
		return fmt.Sprintf("UPDATE %s SET id = %s WHERE id = %s LIMIT 1", target.name, key(), key())
	default:
		return fmt.Sprintf("DELETE FROM %s WHERE id IN (%s, %s) LIMIT 2", target.name, key(), key())
	}
}

// generateTransaction returns the statements of one transaction, after the session's settings.
func (w *Workload) generateTransaction(random *rand.Rand) []string {
	rowImage := selectRandom(random, "FULL", "FULL", "MINIMAL", "NOBLOB")
	if w.isMariaDB { // Any other has the table copied again.
		rowImage = "FULL"
	}
	statements := []string{fmt.Sprintf(
		"SET binlog_row_image = %s, /*!80000 binlog_transaction_compression = %s, binlog_row_value_options = '%s', */ foreign_key_checks = %d, time_zone = '%s'",
		rowImage, selectRandom(random, "OFF", "OFF", "ON"), selectRandom(random, "", "PARTIAL_JSON"),
		min(random.IntN(20), 1), selectRandom(random, "+00:00", "+05:30", "-08:00"))}
	if w.isCluster {
		statements[0] = "SET " + statements[0][strings.Index(statements[0], "foreign_key_checks"):]
	}
	var body []string
	for range 1 + random.IntN(4) {
		body = append(body, w.generateStatement(random))
	}
	switch kind := random.IntN(20); {
	case kind == 0 && !w.isCluster:
		xid := fmt.Sprintf("'%x'", random.Uint64())
		end := selectRandom(random,
			[]string{"XA PREPARE " + xid, "XA COMMIT " + xid}, []string{"XA PREPARE " + xid, "XA ROLLBACK " + xid}, []string{"XA COMMIT " + xid + " ONE PHASE"})
		return slices.Concat(statements, []string{"XA START " + xid}, body, []string{"XA END " + xid}, end)
	case kind == 1:
		return slices.Concat(statements, []string{"BEGIN"}, body,
			[]string{"SAVEPOINT s", w.generateStatement(random), "ROLLBACK TO s", w.generateStatement(random), "COMMIT"})
	case kind == 2:
		return slices.Concat(statements, []string{"BEGIN"}, body, []string{"ROLLBACK"})
	default:
		return slices.Concat(statements, []string{"BEGIN"}, body, []string{"COMMIT"})
	}
}
