package randomdb

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/transload/transload/internal/base/generic"
)

// column is a column that statements assign.
type column struct {
	name     string
	dataType columnType
	nullable bool
}

// table has a column id of type key, which identifies rows unless the table has no unique key.
type table struct {
	name    string
	key     keyType
	columns []column
	// references are the foreign key columns. They are never altered.
	references []column
	indexes    []string
	// isParent tables cannot be dropped or replaced.
	isParent     bool
	canBeParent  bool
	hasPartition bool
}

func (w *Workload) newName(prefix string) string {
	if w.nameCount++; w.ignoresNameCase {
		prefix = strings.ToUpper(prefix)
	}
	return fmt.Sprintf("%s%d", prefix, w.nameCount)
}

func (w *Workload) selectByVersion(mysql8Text, mysql57Text string) string {
	if w.isMySQL57 {
		return mysql57Text
	}
	return mysql8Text
}

func (w *Workload) generateColumn(random *rand.Rand) (column, string) {
	added := column{name: w.newName("c"), dataType: selectRandom(random, columnTypes...), nullable: true}
	definition := added.name + " " + added.dataType.definition
	if added.dataType.indexable && random.IntN(2) == 0 {
		if added.nullable = random.IntN(2) == 0; !added.nullable {
			definition += " NOT NULL"
		}
		definition += " DEFAULT " + added.dataType.literal(random)
	}
	return added, definition
}

// generateTable returns a new table and its CREATE TABLE statement.
func (w *Workload) generateTable(random *rand.Rand) (*table, string) {
	created := &table{name: w.newName("t"), key: selectRandom(random, keyTypes...)}
	definitions := []string{"id " + created.key.definition + " NOT NULL", "counter INT NOT NULL DEFAULT 0"}
	var constraints []string
	for range 1 + random.IntN(6) {
		added, definition := w.generateColumn(random)
		created.columns, definitions = append(created.columns, added), append(definitions, definition)
		if added.dataType.indexable && random.IntN(4) == 0 {
			created.indexes = append(created.indexes, w.newName("i"))
			constraints = append(constraints, fmt.Sprintf("KEY %s (%s%s)", created.indexes[len(created.indexes)-1], added.name, selectRandom(random, "", " DESC")))
		}
	}
	definitions = append(definitions, selectRandom(random,
		generic.IfElse(w.isMariaDB, "note TEXT DEFAULT 'x'", "doubled BIGINT AS (counter * 2) VIRTUAL"), "doubled BIGINT AS (counter * 2) STORED",
		"updated_at TIMESTAMP(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6) ON UPDATE CURRENT_TIMESTAMP(6)",
		w.selectByVersion("hidden INT DEFAULT 5 INVISIBLE", "unchecked INT DEFAULT 5 CHECK (unchecked < 0)"),
		w.selectByVersion("derived INT DEFAULT (counter + 1)", "label CHAR(3) CHARACTER SET utf8mb4 DEFAULT 'a'")))

	key, options := "PRIMARY KEY (id)", ""
	switch shape := random.IntN(10); shape {
	case 0:
		key = "KEY (id)"
	case 1:
		created.hasPartition, options = true, " PARTITION BY KEY (id) PARTITIONS 3"
	case 2:
		key, created.canBeParent = "UNIQUE KEY (id)", true
	case 3:
		// The referenced key is a secondary index, which a minimal before image omits.
		key, created.canBeParent = "PRIMARY KEY (serial), UNIQUE KEY (id)", true
		definitions = append(definitions, "serial BIGINT NOT NULL AUTO_INCREMENT")
	default:
		created.canBeParent = true
	}
	var parents []*table
	for _, candidate := range append(w.tables[:len(w.tables):len(w.tables)], created) {
		if candidate.canBeParent {
			parents = append(parents, candidate)
		}
	}
	for range random.IntN(3) {
		if len(parents) == 0 || created.hasPartition {
			break
		}
		parent := selectRandom(random, parents...)
		parent.isParent = true
		reference := column{name: w.newName("r"), nullable: true, dataType: columnType{
			literal: func(random *rand.Rand) string { return parent.key.format(random, random.IntN(w.options.KeyCount)) },
		}}
		actions := selectRandom(random, "CASCADE ON UPDATE CASCADE", "SET NULL ON UPDATE CASCADE", "CASCADE ON UPDATE SET NULL")
		if parent != created && key == "PRIMARY KEY (id)" && random.IntN(3) == 0 {
			// A cascade then changes the child's primary key.
			reference.nullable, actions = false, "CASCADE ON UPDATE CASCADE"
			key = fmt.Sprintf("PRIMARY KEY (%s, id), UNIQUE KEY (id)", reference.name)
		}
		created.references = append(created.references, reference)
		definitions = append(definitions, reference.name+" "+parent.key.definition)
		constraints = append(constraints, fmt.Sprintf("FOREIGN KEY (%s) REFERENCES %s (id) ON DELETE %s", reference.name, parent.name, actions))
	}
	definitions = append(append(definitions, key), constraints...)
	return created, fmt.Sprintf("CREATE TABLE %s (%s)%s", created.name, strings.Join(definitions, ", "), options)
}
